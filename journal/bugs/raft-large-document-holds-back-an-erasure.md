# A document that did not fit kept erased data in a Raft log

**Found** by a model acting as tester of the fixes to replicas, on the real programs. No release has it.

**How it showed.** A follower with 3 MB free got a document of 2 MB. Personal data that was stored and erased after that was in its `raft/wal` 100 s later. On 0.13.0 it left within 30 s.

**Cause.** Since [a skipped round gives its documents](wal-catch-up-drops-the-last-copy-of-a-document.md), the replica waited for room for that one, and so never compacted. With 1 MB free it did not count as full either.

**Fix.** With mirrors it does not wait, and the archive fetches the document later. Without them it waits, but a replica that has no room to apply a command counts as full.

**Cost.** With no mirrors such a replica still applies nothing until it gets room or deletes its log. It serves what it catches up with. Counting it as full [stopped writes, and was replaced](snap-cramped-replica-deletes-its-log-and-cannot-rejoin.md).

**Test.** `TestADocumentThatDoesNotFitKeepsNoErasedDataInARaftLog`, on a tmpfs, seen failing both ways.
