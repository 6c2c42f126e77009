# A document that only the directories hold reaches no replica of `--deliver` (open)

**Found by** the model that fixed [its sibling](incident-late-documents-reach-no-delivered-replica.md), by reading. A model acting as tester of that fix showed it on the real programs, and on 0.13.0.

**How it showed.** The mirrors had lost a document, and the one directory source had it. `recover --deliver` said "0 restored, 0 missing" and exited 0. The replica, which could not see that directory, never became complete.

**Cause.** Nodes are asked only for documents that no directory has, and a directory that the seed lists [counts as in reach](../reach-of-new-nodes.md).

**The way out.** Mount the directory on a replica, at the same path. Nothing is lost while the sources are kept until each replica logs `the archive is complete`, as the manual demands.

**No fix was tried.** To count no directory as in reach of a delivered seed is a few lines. But each such recovery would then download every document from the mirrors, beside five replicas that do the same, and with no mirrors would send them all.
That could not be measured at full size in the time left. The mirrors could instead prove by tokens what they hold, but tokens are made only from downloads.

**Test.** `TestKnownIssueADeliveredReplicaLacksWhatOnlyTheDirectoriesHold` is expected to fail.
