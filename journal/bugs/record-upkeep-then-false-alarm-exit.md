# An honest replica exited with the alarm for a hostile leader

**Found by** a model acting as tester of the recorded history.

**How it showed.** Its disk was full for a few seconds during an upkeep that changed a trustee. Once there was room, it blamed the leader for a wrong
seal.

**Cause.** A new incarnation applied the dropped round again, under the chain of the line's tip, which was in the next epoch.

**Fix.** A round is checked under the chain of the state that it starts from, and a record's round under the chain that ends with that record.

**Test.** `TestDroppedRoundThatIsAppliedAgainAfterAnUpkeepRaisesNoAlarm` in `internal/replica`.
