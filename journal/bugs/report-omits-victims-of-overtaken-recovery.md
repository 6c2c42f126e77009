# The report left out the victims of a recovery that another overtook

**Found by** a model acting as tester of the fixes to the client.

**How it showed.** A recovery was signed and never took effect. The report of the next one did not list the victim under "Whom to write to", though `notices` wrote to it.

**Cause.** The report skipped every verdict that an earlier record had, whether or not that record opened an epoch.

**Fix.** A recovery, and a trustee's check of it, work out what holders have been told as `notices` does, from the fence's answers, and put it in the findings as `untold_from`.
After a flood the counts can still be too low, if some earlier verdicts were told and others not. A plain audit has no answers to a fence, and does not set it.

**Test.** `TestVictimsOfAnOvertakenRecoveryAreListed`, and `TestVictimsOfARecoveryThatWasOvertakenGetTheirNotices` with real programs.
