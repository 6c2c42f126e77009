# Replicas that were restored from before a recovery served the theft as healthy

**Found by** a model acting as tester of the operator's tools.

**How it showed.** All replicas were started from a backup of the robbed registry. `/healthz` gave 200, and RDAP named the thief. They also passed the lead round 50 times a second.

**Cause.** Only a peer's checkpoint told a replica of a recovery. Its survey cut the chain before the recovery's record, and so found nothing lacking.

**Fix.** A starting replica answers 503, and says why in its log and status, if its trust file has a later recovery, or if a cosigner has cosigned in the recovered registry. One that started with too few witnesses in reach stops serving when they show that. The elections ended with [another fix](round-rotation-needs-retired-key.md).

**Tests.** `TestDiskFromBeforeARecoveryAnswersNoRead` in `internal/replica`.

**Cost.** An old replica that is restarted between a recovery's opening and its seed no longer serves. One that has run since before the recovery still does, with the fence's warning.

**Not taken.** Going by a record at the cosigners alone. It may be of an attempt that never opened, and reads must go on then.
