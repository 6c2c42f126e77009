# One chunk of huge entries takes several times its size in memory

**Found by** a model reproducing known issues.

**How it showed.** 24,576 witnessed junk entries of 64 KiB, which are 1.5 GiB, took a recovery past 5 GiB. A full chunk is 4 GiB.

**Cause.** Reading, proving and replaying all take a chunk of 65,536 entries whole, and a patient read has no limit on bytes.

**Fix.** Open, and not attempted. A limit on the patient read would only turn the crash into a refusal that no second run gets past,
since the entries are witnessed. The design, untried:

1. When a read meets `segment.ErrLimit`, read the chunk a tile at a time, at most 16 MiB, and keep only the leaf hashes, 2 MiB in all.
   Stitch and prove the chunk from those.
2. Deliver it to the replay in runs of tiles, each read again and checked against its proven hashes.
3. Write the seed's tail and repaired chunks from such runs. `logstore.Skeleton.Tail` and `Seed.Repaired` hold whole chunks.

Each step alone leaves the peak at one chunk or more, and the second changes what the replay and its workers take as a batch.

**Test.** None in the project: showing it takes 6 GiB.
