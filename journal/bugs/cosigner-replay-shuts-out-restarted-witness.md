# Replaying a public checkpoint kept a restarted cosigner from cosigning

**Found by** a model acting as tester of the cosigners.

**How it showed.** A stranger posted a restarted node's own last checkpoint back to it, and the leader's two proofs never
met.

**Cause.** The first proof was remembered in one place, which any request overwrote. A mirror's pending checkpoints were
shared in the same way, so a stranger could keep a dead leader's alive or push out the live one's.

**Fix.** Requests with a term have their own place for each. That alone is not enough, because a term's
signature was checked only when its number rose, so anyone could claim the present term. It is checked on every request.

**Test.** `TestReplaysDoNotKeepARestartedGateFromItsLeader`, `TestReplaysBelowTheFloorDoNotDisplaceASenderWithNoTerm`,
`TestStrangerCannotKeepADeadLeadersCheckpointPending`, `TestStrangerCannotCrowdOutTheLeadersPendingCheckpoint`.
