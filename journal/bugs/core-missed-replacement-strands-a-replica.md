# A replica that missed a replacement never rejoined while the new replica led

**Found by** a model acting as tester of the core.

**How it showed.** A replica was cut off during `operator replace`. Once the links healed it stayed a candidate, and refused every write, for as long as the new replica led. After two missed replacements and the death of the other two old replicas, three live replicas could not write.

**Cause.** Replacements came only with Raft's log, which only the leader sends, and the replica refused that leader's key.

**Fix.** A replica with no leader asks each peer that it knows, once a second, for the replacements that it has applied. It ignores a peer whose log is behind its own, since that one's may be from a lost history. Peers of 0.5.0 do not answer this.

In the second case the replica hears only keys that it does not know, so a replacement has to prove itself. The leader signs each one with its own key. A new replica puts its list in its TLS certificate, and shows that to any peer that does not take its calls. The peer takes a replacement only if its signer has a place once the earlier ones are made. That trusts nobody new: the same signer could have sent it the log. The log key would not do as the signer, since a replaced replica has it too. The list travels in the certificate so that strangers still fail at the handshake. A replica takes a snapshot after each replacement, since a start knows only those in its snapshot.

**Cost.** A replica that got its place by a replacement makes one small call a second to each peer. Release 0.5.0 signs no replacement, and drops signatures from its snapshots, so one that passed through it can still need an old peer or a restart with the new `--peer` list.

**Test.** In `internal/replica/consensus`: `TestNodeThatMissedAReplacementFollowsTheNewReplica`, `TestNodeThatMissedReplacementsNeedsNoOldPeer`, `TestNodeThatMissedTheReplacementOfAllOthersFollowsThem`, `TestNewReplicasThatRestartStillIntroduceThemselves`, `TestPapersThatNoPresentReplicaSignedLetNobodyIn` and `TestReplacementsOfALostHistoryAreNotTaken`.
