# A trustee who sat late, or missed a sitting, got false dates

**Found by** a model acting as tester, as `pilot-late-sitter-misdates-entries`.

**How it showed.** The trustee dated every entry between two sittings at the later one's base. Its screen called a timely sale lapsed, and said that `recover` would refuse the draft.

**Cause.** The witnesses' rows from the new base on were appended to the kept ones, which ended earlier. The file then claimed to cover the gap between them.

**Fix.** Kept rows that end before the start are dropped, so a file always covers all from the entry that its header names. Filling the gap would cost more than a cold check does. No file shows whether it has a gap, so the header's version is now 2, and older files are fetched again.

**Test.** `TestALaterStartLeavesNoGapAmongTheRows` in `internal/incident/dating/snapshots`.

**Cost.** The first audit in each directory fetches the witnesses' rows again. A monitor's files lose the rows that witnesses have thinned since, as they did whenever they grew long.
