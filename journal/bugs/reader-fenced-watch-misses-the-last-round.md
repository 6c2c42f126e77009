# In a fenced epoch, `watch --once` exited 0 and left out a saved sale

**Found by** a model acting as tester of the clients and readers.

**How it showed.** The replicas stopped just after a sale was saved, and the trustees fenced the epoch. The seller's watch printed nothing and succeeded, so there was nothing to dispute.

**Cause.** Mirrors show only the cosigned note that a leader gives them, which is a round late, or any number under an intruder. At a fence the watch dropped its test of age, and nothing took its place.

**Fix.** At a fence the watch puts the last checkpoint together from the cosigners' own signatures, with the code that a follower had for that (`cosigners.LastRetained`).
`--once` succeeds only if a quorum of witnesses have cosigned nothing beyond what it has read. That quorum shares an honest witness with any that saved a round.
To fail whenever one witness shows a longer tree would let a single liar, or a round that the fence cut short, fail every watch.

**Test.** `TestAFencedWatchReadsTheLastRoundOrFails`.

**Cost.** In a fenced epoch `--once` must reach a quorum of witnesses. It also fails until the recovery if the last round has too few cosignatures to be read, and too many to be ruled out. A running watch asks less and less often, down to once in five minutes.
