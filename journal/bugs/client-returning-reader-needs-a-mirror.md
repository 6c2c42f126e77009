# A newly seeded replica cannot serve a returning client while no other copy answers

**Found by** a model acting as tester of the client.

**How it showed.** After a recovery, with the mirrors down, every lookup of a client that remembered an old checkpoint failed. A newcomer got answers.

**Cause.** The consistency proof needs hashes inside a chunk, and a seed has one hash for each chunk.

**Fix.** None: this is open, and no seed of bounded size can fix it while the client checks for forks. The lookups work again once any copy answers, or the replica has the chunk.

Say that the client's checkpoint ends at entry *m*, inside a chunk. To tie it to the chunk's hash, a verifier needs the hash of each right sibling on the path from *m* to the
top of the chunk. Those cover entries that were logged after the client's last call, so the client cannot have kept them. They cannot be derived from the chunk's hash
without inverting SHA-256, and the trigger puts every copy out of reach. So they can only come from the seed. A client may remember any checkpoint, and the seed's writer cannot
know which. Every round ends in one, so the seed would need about a hash for each entry: 19 GB for 600 million, to be written while writes are stopped.

That rules out Merkle paths. Counting rules out every other proof too, be it an accumulator, a filter or a succinct argument. Take a log of *R* rounds, each of which could have had any of 2^*k* contents,
say edits that later ones overwrite. Suppose that a replica with only the seed satisfies a client that remembers any true checkpoint, and none that remembers a false one. Then anyone can read the log out of the seed: play both
sides for each possible first round, keep the one that passes, and go on to the second. So the seed has about *kR* bits at least, for any *k* small enough to try. It grows with the rounds whatever the state's size,
and at *k* = 32 it is 1.5 GB for six years. The argument does not hold for a client that takes someone's word, or asks a party that has the log.

| Considered | Why not |
|---|---|
| The client keeps the hashes up to the end of its chunk | They do not exist yet when it last calls. |
| The seed keeps the leaf hashes of its last few chunks | It would pass the tester's script, whose log has one chunk, and fail for any member who stayed away longer. |
| The client checks only its whole chunks, or trusts the record, or checks later | The promise is that it goes without a proof only if the record gives something up. Its newest entries are the ones that a faulty recovery would drop, and a replica could withhold the proof for ever. |
| The trustees sign a digest of all old checkpoints, and the replica proves that the client's is among them | That proof is again a path of siblings, which the seed must hold for every round: 12 GB at two rounds a second for six years. A filter with a few bits for each can be fooled by a log key that tries many roots. |
| The same filter under a salt that is chosen after the fence, so that no root can be tried against it | It comes near that bound: 4 bytes a round. But every trustee would compute the root of every round in its replay, and the seed is still 1.5 GB. |
| The replica fetches the old hashes before it serves | It is the same outage, and newcomers would then get no answer either. |
| The witnesses vouch that their checkpoints are consistent | Forks are checked for because a quorum of them may lie, and they keep old checkpoints only hourly. |

So two promises meet: that reads need only one replica, and that a client proves each step. The client keeps the second, since a refusal is no wrong answer.
The case is narrow. A recovery ends only when a quorum of mirrors cosigns, so all of them must go out of reach after that, and before the replica has fetched the client's chunk. It fetches the newest first.

A second model went over this argument after release 0.5.0, added the rows on a digest and on fetching first, and found no gap. It wrote no code.

**The same for `history`.** Such a replica refuses that too, since the entries that it lacks may name the numbers. A seed that could answer every history would hold every entry.
A page that left them out would be a wrong answer. The manual called this a limit until 0.20.0.

**Test.** `TestKnownIssueASeedAloneLinksNoOldCheckpoint`, `TestKnownIssueANewReplicaThatReachesNoMirrorGivesNoHistory`, and `TestASeedLinksAnOldCheckpointTrulyOnceACopyIsInReach`. It was a limit until 0.18.0, and is a known issue again, since it breaks P4.
