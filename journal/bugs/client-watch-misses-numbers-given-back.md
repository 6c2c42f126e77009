# A running watch did not follow the numbers that a recovery gave back

**Found by** a model acting as tester of recent fixes to the clients, by reading.

**How it showed.** A watch began after a sale, and a recovery undid that sale. A forged allocation of those numbers was then not printed.

**Cause.** The watch listed the holder's numbers once, at its start, and added only those of the transfers that it read.

**Fix.** On learning of a recovery it lists them again, before it reads on, and adds the holdings that date from before its first entry. The verdicts would not do,
since a sale on a branch that was given up has none. If no replica of the new epoch answers, it reads on and asks at each turn, and then names the entries to watch again.

**Test.** `TestARunningWatchFollowsNumbersThatARecoveryGivesBack` in `client/watch`.
