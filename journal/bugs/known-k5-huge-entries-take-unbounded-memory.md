# One chunk of huge entries took several times its size in memory

**Found by** a model reproducing known issues.

**How it showed.** 24,576 witnessed junk entries of 64 KiB, which are 1.5 GiB, took a recovery past 5 GiB. A full chunk is 4 GiB.

**Cause.** Each source's copy, each reader and the replay's scan held the chunk whole, and a patient read has no limit on bytes.

**Fix.** One huge chunk is in memory at a time, once.

1. A patient read of over 128 MiB returns only leaf hashes, and all stitching works on those.
2. The proven entries are read again, checked against those hashes, and shared by all of a pool's readers. A copy that changes
   between the two reads is passed over.
3. The replay takes the chunk in pieces of 16 MiB, each of which passes every stage before the next is scanned.
4. The collector runs when the heap has grown by a fifth. Without that, the first three steps gave 2.9 to 3.0 GiB, with 1.9 in use.

A recovery over a full chunk of 4 GiB of random junk peaked at 5.5 and 6.3 GiB in two trials. The finder's entries are all equal, so sharing them by
content would have passed its script and fixed nothing. A limit on the patient read would only turn the crash into a refusal that no
second run gets past, since the entries are witnessed. The cost is reading a huge chunk twice.

**What is left.** A bound of a tile would need the seed's tail and every `stitch.Reader` to stream, and was not tried. Workers are
still sent a huge chunk whole, and nodes read one whole to seal it. Feeding 4 GiB to empty mirrors outlasts the wait
for the opening checkpoint: `recover` exited 2 three times, and the fourth run completed.

So the log key alone can make a recovery need about 6 GiB, and a smaller machine cannot finish it. `TestKnownIssueAHugeChunkIsHeldWhole` shows the cause.

Forgeries that leave claims took memory each, until [their tables went to disk](known-k5-each-forgery-takes-memory.md).

**Test.** `TestAHugeChunkIsHeldOnceHoweverManyCopiesAndReaders`, `TestHugeCopiesGiveWhatSmallOnesDo`,
`TestAHugeCopyThatChangesAfterItWasHashedGivesNothingFalse`, `TestAHugeChunkIsNeverCopiedWholeAndItsDocumentsAreToldOnce`.
`TestTheFastReplayAgreesWithThePlainRules` also replays each history in small pieces.
