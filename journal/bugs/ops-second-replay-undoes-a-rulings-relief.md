# One forged sale made a recovery replay the costly changes that its ruling voids

**Found by** a model acting as tester of the fixes to the monitor and audit.

**How it showed.** A ruling voided 3,000 wide sales over 10,000 scattered blocks. The replay took 1 s. With one `not-held` sale added, a second replay held up the record for over 58 s, with writes fenced.

**Cause.** [An earlier fix](ops-ruling-calls-true-seal-false.md) replayed the log without the ruling to judge the last seal, if any change might have relied on a false one. The intruder chooses both that and the cost.

**Fix.** Release 0.5.0 dropped the second replay, and so never compared the last seal under a ruling. It missed a false one, and showed a properly signed forgery as only in doubt.

Now the replay is back, where it can hold nothing up. A recovery makes it after the seed is ready, beside the documents, and again after a kill. It gets 10 s, and 100 µs of one core for each entry, which covers an honest log's signatures.
Past that it is abandoned, the findings keep `last_seal_skipped`, and nobody is accused. That gap cannot be closed: the state that the replicas should have had depends on every voided change, and the intruder chooses their cost.
It gains the intruder nothing either, since ending the log with a true seal hides false ones from this comparison anyway. `audit --scan` has no limit.

**Test.** `TestADraftRulingMakesNoSealTrueOrFalse` in `internal/recovery` again demands the exact answer with unchecked seals, and now also of a recovery, and of one that is stopped as the replay begins. `TestAReplayWithoutTheRulingThatCostsTooMuchAccusesNobody`.

The time limit has since become a [count](../counted-allowance.md), and the last seal is compared from the replay that looks for revived forgeries.
