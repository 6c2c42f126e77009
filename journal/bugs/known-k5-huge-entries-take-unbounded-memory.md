# One chunk of huge entries took several times its size in memory

**Found by** a model reproducing known issues.

**How it showed.** 24,576 witnessed junk entries of 64 KiB, which are 1.5 GiB, took a recovery past 5 GiB. A full chunk is 4 GiB.

**Cause.** Each source's copy, each reader and the replay's scan held the chunk whole, and a patient read has no limit on bytes.

**First fix.** One huge chunk was in memory at a time, once.

1. A patient read of over 128 MiB returns only leaf hashes, and all stitching works on those.
2. The proven entries are read again, checked against those hashes, and shared by all of a pool's readers. A copy that changes
   between the two reads is passed over.
3. The replay takes the chunk in pieces of 16 MiB, each of which passes every stage before the next is scanned.
4. The collector runs when the heap has grown by a fifth. Without that, the first three steps gave 2.9 to 3.0 GiB, with 1.9 in use.

A recovery over a full chunk of 4 GiB of random junk peaked at 5.5 and 6.3 GiB in two trials. The finder's entries are all equal, so sharing them by
content would have passed its script and fixed nothing. A limit on the patient read would only turn the crash into a refusal that no
second run gets past, since the entries are witnessed. The cost is reading a huge chunk twice.

That left the log key able to make a recovery need about 6 GiB. Workers were still sent a huge chunk whole, and nodes read one whole to seal it.

**Fix.** Only the leaf hashes are kept, and the entries are read again a block at a time: in audits, seeds, nodes and backups. Workers leave such a chunk to the coordinator.
The monitor took up to a million new entries at once, whatever their size. Past 128 MiB it now starts an audit.
The reading of an open round had the same mistake, and now stops at 256 MiB, past which its file could not be read back.
[Huge chunks](../huge-chunks.md) has the design, its costs and the figures. Feeding it to empty mirrors was [another bug](feeding-mirrors-outlasts-recover.md).

Forgeries that leave claims took memory each, until [their tables went to disk](known-k5-each-forgery-takes-memory.md).

**Test.** `TestOneEntryOfAHugeChunkTakesLittleMemory`, `TestAHugeChunkIsNeverHeldWhole`, `TestANodeNeverHoldsAHugeChunkWhole`,
`TestAHugeChunkIsLeftToTheCoordinator`, `TestTheMonitorLeavesHugeEntriesToAnAudit`, `TestHugeEntriesAreNotAllTakenForAnOpenRound`,

`TestAChunkThatIsWrittenBeforeItsWordsAreKnownReadsBack`, `TestAHugeCopyThatChangesLeavesAnErrorAndNoHole`, `TestHugeCopiesGiveWhatSmallOnesDo`,
`TestAHugeCopyThatChangesAfterItWasHashedGivesNothingFalse`, `TestAHugeChunkIsNeverCopiedWholeAndItsDocumentsAreToldOnce`.
`TestTheFastReplayAgreesWithThePlainRules` also replays each history in small pieces.
