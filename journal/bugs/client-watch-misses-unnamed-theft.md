# A resumed watch printed nothing for a forged allocation of the holder's numbers

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** Between two runs an intruder logged a transfer of the holder's block from the pool, and sealed a state to match. The next run printed no event.

**Cause.** The watch took the holder's numbers from the present state, which the intruder wrote.

**Fix.** The position lists the numbers after a `+`, and they count whatever the registry shows.
Still open: it lists only the first 1,000 ranges, since joining them would flag neighbours. Past a recovery the listed numbers are watched for that run but no longer count as held,
since it may have undone purchases. A watch that ran through a recovery lists none.

**Test.** `TestAResumedWatchSeesATheftThatDoesNotNameTheHolder`; `TestKnownIssueAPositionListsOnlyTheFirstOfVeryManyRanges`.
