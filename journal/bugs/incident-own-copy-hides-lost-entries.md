# A recovery exited 0 while only its own directory had some saved entries

**Found by** a model acting as tester of incidents.

**How it showed.** After an audit, one old block was zeroed at every mirror. The next audit and the recovery said nothing, and a replica on another machine never completed its archive.

**Cause.** A chunk in the own copy was sought nowhere else, and the seed only named the path of that copy.

**Fix.** `Log.OnlyKept` asks a node for one entry of each tile, which an honest node serves only after checking the tile. If none passes, it reads the sources. An audit reports the damage. A recovery asks before its fence, and its seed carries those chunks. It asks again once writes have resumed, and adds what it finds to the seed, or exits 6 if that was delivered.

**Left.** A lying node could pass by keeping one entry in 256, until [a later fix](own-copy-rests-on-one-nodes-word.md). The script known-k18-resumed-recovery-misses-damage wants the recovery refused, and so still fails: the entries are now handed on instead. `TestEntriesThatEverySourceLostAfterAnAuditReachAReplicaAndAVerifier` has its scene.

**A wrong guess.** One tile of each block would not do. Blocks have no checksum, so a flipped bit can spoil a single tile.

**Test.** `TestWhatOnlyTheOwnCopyHoldsIsReportedAndIsInTheSeedFromTheStart` and `TestWhatTheSourcesLoseAtTheFenceIsAddedToTheSeed`, both seen failing.

**Cost.** One small request for each 256 kept entries, in each plain audit and twice in a recovery, and the mirror hashes them. That is 2.3 million requests at full size, which was not measured. It [held up the fence](intent-one-slow-mirror-holds-up-the-fence.md), so only the last pass now asks about all.
