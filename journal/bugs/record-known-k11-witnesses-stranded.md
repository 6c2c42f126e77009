# Witnesses that signed a lost round cosign nothing more in that epoch (open)

**Found by** a model reproducing known issues.

**How it showed.** Three replicas showed a round to 3 of 16 witnesses. Two died and the third lost its disk. The rest went on while those witnesses
were out of reach, and they never cosigned again.

**Cause.** A witness never leaves a branch within an epoch.

**Fix.** None yet; an upkeep brings them back. Letting a witness leave its branch would break its one promise, and fork evidence would accuse it.

The new leader cannot prevent it. To the replicas and cosigners that it reaches, this run is the same as one in which no round was sealed and the same
nodes are down, and there it must go on. Only the old leader can, by showing no witness a round before a quorum of mirrors holds it, as it does for
stock witnesses. That adds the mirrors' upload to every write, moves the risk to a mirror that signs alone, and conflicts with the first round after a
leap, which goes to the witnesses first. It has not been tried.

**Test.** `TestKnownIssueWitnessThatSignedALostRoundIsStranded` in `internal/replica`. It is skipped when it fails.
