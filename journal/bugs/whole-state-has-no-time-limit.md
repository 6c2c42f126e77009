# A peer that hung while it sent a whole state held a replica for ever

**Found by** a model, by reading.

**How it showed.** It was not seen in use. A replica that fetched from a peer of 0.7.0 or 0.8.0 would have stayed behind until it was restarted.

**Cause.** That one call had no time limit.

**Fix.** It ends after 30 s of silence, or once it is that far behind 16 KiB a second.

**Tests.** `TestAPeerThatFallsSilentInAWholeStateIsGivenUp` in `internal/replica`.
