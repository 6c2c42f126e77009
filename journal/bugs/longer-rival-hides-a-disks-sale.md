# A longer rival round hid the saved sale on a mirror's disk

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A sale was saved, and then flushed from the witnesses. Its honest mirror was down, with its disk as a `--source`. Two mirrors held a longer rival that no witness saw. The only ruling on offer kept the rival, and passed three checks.

**Cause.** `weighRisk` looked only at copies longer than the shortest option. The rival had replaced the vouched head among the options, so it was the shortest.

**Fix.** Copies are measured against the vouched head, `Option.Base`.

**Test.** `TestALongerRivalDoesNotHideTheRoundOnADisk`, seen failing.
