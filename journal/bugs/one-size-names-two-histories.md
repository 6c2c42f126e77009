# Agreeing to lose one history lost any other of its size

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A lying mirror showed junk as long as a saved round. The trustees gave up the junk. The honest mirror returned, and `trustee check --give-up 14` passed the loss of its round too.

**Cause.** `in_doubt` and `--give-up` matched sizes alone, which the intruder chooses.

**Fix.** A size does not cover a history if the ruling or record names another root of that size, and not its own. A record now lists among its abandoned branches every round in doubt that it gives up, also one from a disk.

**What stays.** A [history with a hole](short-source-turns-a-hole-into-a-branch.md), and a copy that ends in one, are still agreed to by size.

**Test.** `TestAgreeingToLoseOneHistoryLosesNoOtherOfItsSize`, seen failing.
