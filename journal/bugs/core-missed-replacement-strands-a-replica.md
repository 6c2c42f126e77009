# A replica that missed a replacement never rejoined while the new replica led

**Found by** a model acting as tester of the core.

**How it showed.** A replica was cut off during `operator replace`. Once the links healed it stayed a candidate, and refused every write, for as long as the new replica led. After two missed replacements and the death of the other two old replicas, three live replicas could not write.

**Cause.** Replacements came only with Raft's log, which only the leader sends, and the replica refused that leader's key.

**Fix.** A replica with no leader asks each peer that it knows, once a second, for the replacements that it has applied. It ignores a peer whose log is behind its own, since that one's may be from a lost history. Peers of 0.5.0 do not answer this.

The second case is open, and was not attempted. That replica hears only keys that it does not know, so a replacement would have to prove itself, by a signature that the new replica shows in its TLS handshake. That is a new protocol on the listener that keeps strangers out. The log key would not do as the signer, since a replaced replica has it too. A restart with the new `--peer` list ends the outage.

**Test.** `TestNodeThatMissedAReplacementFollowsTheNewReplica` and `TestReplacementsOfALostHistoryAreNotTaken` in `internal/replica/consensus`. `TestKnownIssueNodeThatMissedReplacementsNeedsAnOldPeer` is expected to fail.
