# A replica with a damaged epoch record never got it from the mirrors

**Found by** a model acting as tester of the record of requests, in a random run with worn disks. 0.13.0 shows it too.

**How it showed.** After two upkeeps, one bit flipped in a replica's copy of the latest record. With its peers down it answered no read, though every mirror was up. A registry's only replica exited at each start.

**Cause.** Its sound checkpoint no longer verified. It then asked the mirrors for theirs, but judged those by the same short chain.

**Fix.** If its own checkpoint names a later epoch than its records reach, it takes the records from the mirrors, and stores them once that checkpoint verifies under them. So it enters no epoch that it had not been in.

**Cost.** None. If the checkpoint is damaged too, it still needs a peer, a seed or a newer trust file.

**Test.** `TestDamagedRecordIsMendedFromAMirror`, seen failing with one replica and with three. The tester's script passes both ways.
