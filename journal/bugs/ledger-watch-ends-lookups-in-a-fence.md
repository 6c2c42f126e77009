# In a fenced epoch, one watch made every later lookup fail

**Found** on 0.12.0 by a model acting as tester of the core under load and faults.

**How it showed.** The witnesses cosigned the last round before a fence, and the leader missed their replies. After a `watch`, or a
read at a follower, every replica told that client "this replica has reached only checkpoint …", until the next epoch opened.

**Cause.** Watches and followers put that round's note together from the cosigners, and the client remembers it. Replicas asked
only for whole notes, and fenced witnesses sign nothing again.

**Fix.** A replica that has an open round in an epoch that it knows to be fenced puts the note together too (`lastRound`, in
internal/replica/catchup_loop.go). It takes only a round of its own line, which it has already checked, so an intruder's last round
cannot stop it. Peers that lack the round get it from that replica.

**Cost.** Lookups can still fail until the replica asks: 4 to 5 s after its last checkpoint, and then at pauses that grow to 10 s.
While an open round has no such note, those questions go on until the next epoch.

**Not covered.** A replica that restarts with no leader. That [showed, and was fixed](fenced-restarted-minority-lacks-the-last-round.md).

**Test.** `TestFencedReplicasServeARoundWhoseCosignaturesNoLeaderGot`.
