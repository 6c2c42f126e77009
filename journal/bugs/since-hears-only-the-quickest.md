# A ruling's `since` went by the quickest witnesses

**Found by** a model acting as tester of the latest fixes to nodes and audits.

**How it showed.** 12 near witnesses were away at `since`, and 21 others were 300 ms off. The time became entry 0, and honest changes were voided.

**Cause.** `timeline.resolve` stopped soon after 19 replies, and a witness with nothing earlier replies first.

**Fix.** It hears every witness that is up. One that stalls now costs a ruling with `since` the limit of each request, for up to eight rounds.

**Test.** `TestATimeIsResolvedByWitnessesThatAreSlowerThanThoseWhoCannot`.
