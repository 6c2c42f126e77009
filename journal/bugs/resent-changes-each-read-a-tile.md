# After a stall in an overload, each resent change costs a tile's read

**Found by** a profile of five replicas that were offered 32,000 updates a second, while the mirrors were frozen for 2.5 s.

**How it showed.** A client asks the next replica after 3 s, so thousands of saved changes came again at once. Reading them from the log took 17% of the replicas' time, and the collector another 38%.

**Cause.** A receipt shows the logged entry if its signatures differ from those sent. To compare them the replica read the entry, and in a sealed chunk that decodes and hashes its whole tile, for each request anew.

**Fix.** The entry's leaf hash, which the proof needs the tile's hashes for anyway, shows that the two are the same. This is only for the last 131,072 entries, whose hashes fit the cache. An older one is read and charged as before.

**Gain.** In the same profile, settling requests fell from 24% to 8%. The saved rate [did not measurably rise](../overload.md#whose-fault-the-unknown-updates-were).

**Test.** `TestARecentChangeThatIsSentAgainUnalteredIsNotReadFromTheLog`.
