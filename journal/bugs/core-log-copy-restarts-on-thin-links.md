# On thin links, one replica that could not call out stopped writes for 83 s

**Found by** a model acting as tester of recent fixes to the core.

**How it showed.** All replicas restarted on links of 10 Mbit/s, with Raft logs of 24 MiB. The last leader had 1 KB more than the others, and could not call out.

**Cause.** The fix of [pause-lost-though-two-holders-answer](pause-lost-though-two-holders-answer.md) copied the whole log, under a limit
of 4, 8, 16 and 32 s. Each try started from nothing.

**Fix.** The caller says which indexes it has of each term, and the holder sends what follows the last entry that both have. That rests on what
each of Raft's appends rests on. Without such an entry the whole log comes, as before. Comparing entries by hash was considered, but replicas
compact at different times, and one that has compacted would fetch all that it had dropped.

Only silence ends a copy. That alone would let one slow holder keep a node from voting, so the next holder is asked beside it after one wait,
and the node gives up once another replica has a copy. It still supports no log behind the longest, so a pause is as safe as before.

**Test.** `TestCopyLeavesOutWhatBothLogsHave`, `TestCopyThatKeepsArrivingIsNotStartedAgain` and `TestCopyFollowsTheLastEntryThatBothLogsHave` in
`internal/replica/consensus`. `TestSlowCopyGivesWayToAnotherHolder` and `TestSlowCopyGivesWayToANodeThatHasItsCopy` keep what the old limit gave.
