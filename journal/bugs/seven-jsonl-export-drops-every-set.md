# Under version 7 the JSON export had no AS sets

**Found by** a model acting as tester of version 7 of the rules. No release had it.

**How it showed.** At the adoption, `export --since` removed the records that had held the sets, and it never named a set again. A downstream copy lost them all, with status 0.

**Cause.** The differences were of holders, holdings and records. Sets had moved to a layer of their own.

**Fix.** A line of the type `sets` has all the sets of one AS number. A line for each set could not remove one that only a forged state had, since neither of the replayed states has its name.

**Test.** `TestADownstreamCopyKeepsItsSetsThroughTheAdoptionAndARecovery`.

**Cost.** A reader must learn the new type before the adoption. An edit of one set writes all those of its AS number again.
