# One anonymous request stopped all writes for minutes

**Found by** a model acting as tester of the rules.

**How it showed.** A reader copied an old `pool add 20.0.0.0/8` from the log and posted it 2,000 times in one request. With 30,000
allocations in that block, every other write ended unknown for 150 s. A member could do the same with edits of a record named `0.0.0.0/0`.

**Cause.** Admission decoded every holding in a change's range under the leader's lock, and again to place the blame. The loop
ignored its deadline, and a change cost its sender the same whatever it read.

**Fix.** `rules.AdmitWithin` counts reads, and tries a change within 64 of them, then 512, and so on. A miss among the holdings that
it has seen refuses the change. Stopping at the first miss is not enough, since a member can put the miss after all of its own holdings.
So a change that needs more than 64 reads waits for a turn outside the lock, turns take at most a quarter of the time, and the sender's
address is charged afterwards. Orders need no turn, or a holder could keep one out. Admission of a transfer or an assignment reads only the records at its two ends.

Two kindred costs are bounded too. A change's signatures are checked four at a time, and none after a bad one, and those past
the fourth are charged unless it is saved. The walk over a recovery's verdicts for a change that is sent again obeys its deadline, and has its own slot.
That walk is still as long as the list.

It costs a wide change a second try, and a refusal as busy if it gets no turn in 2 s. One wide change still holds the lock for as long as it takes.

**Test.** `TestARefusalReadsLittlePastTheFirstMiss`, `TestAWideChangeIsNeverJudgedOnPartOfItsRange`, `TestAssignmentsWithinAChangesRangeAreNotRead`,
`TestWideChangesWaitForATurnAndHoldUpNoOtherWrite`, `TestALongRequestStopsWhenItsTimeIsUp`, `TestASenderPaysForWhatItsRefusedChangeCost`, `TestABadSignatureIsFoundAtAnyPlace`.
