# A confirmed pause was lost when two replicas returned to three that had lost their disks

**Found by** a model that ran the suite on a busy machine, where `TestNodesWithLongerOldLogsRejoinThoseThatWentOnWithoutThem` failed once. Another model then showed it on the real programs.

**How it showed.** The term leapt a few times, through restarts of only three replicas. Then three lost their disks, went on alone, saved changes and
confirmed a pause. The other two returned, and their Raft log won. In all four runs, two of them on 0.6.0, three replicas then showed the pause and two did not.
In the two runs that ended with one of those two leading, a transfer was saved. No saved change was lost, and writes went on. Without the earlier leaps, all five kept the pause.
A replacement is also kept only in the Raft log, but was not tried.

**Cause.** Replicas with empty disks leapt from term 0, by a random amount, and so could land below the term of the absent.

**Fix.** A cosigner's status gives the term that it has heard. A leap starts from the highest that more witnesses report than may lie, if that is
above the replicas' own. The field is not signed, so that earlier releases can check the rest. It counts up to 2^61, so that false ones cannot use up the terms.

The leap can still land too low while too few witnesses are upgraded, or if too few of those that answer have heard the absent replicas' term. That is no worse than before.
Leaping from the clock was considered and not built: it leaves too few bits for the random part that keeps two groups' terms apart.

**Test.** `TestReplicasThatLostTheirDisksLeapPastTheTermOfTheAbsent` in `internal/replica`, `TestOldLogsOfALeaptTermGiveWayToThoseThatWentOnFromEmptyDisks` in
`internal/replica/consensus`, and `TestLiarsAndTheLogKeyCannotUseUpTheTerms` in `internal/witness/gate`.
