# One bad mirror kept a recovery from asking the replicas

**Found by** a model acting as tester of the last fixes to the nodes.

**How it showed.** The fence fell while a witnessed round was at the replicas and one mirror. That mirror served the round's last tile and withheld an earlier one. `recover` was refused on every run, with writes stopped, until it was given `--skip-mirror`.

**Cause.** The replicas were asked only if no head could be proven. The mirror's last tile proved it, so the gap was met only in the replay.

**Fix.** After a fence, a replay that lacks entries beyond the last saved checkpoint asks the replicas too, keeps what they give in `open-round`, and runs again. That costs up to 10 seconds before such a refusal, or a second replay if they have the entries.

**Test.** `TestAMirrorThatServesOnlyTheEndOfARoundDoesNotKeepTheReplicasUnasked` in `internal/recovery`.
