# After the mirrors moved to TLS, a replica with an empty disk could not start

**Found by** a model acting as tester of the core.

**How it showed.** It exited with "too few mirrors can be sent documents", and named the founding's `http://` URLs, which an upkeep had replaced.

**Cause.** The check used the disk's epochs alone.

**Fix.** It uses the newest epoch of the disk and the trust file together.

**Test.** `TestEmptyReplicaStartsThoughTheFoundingsMirrorWasPlain` in `internal/replica`.
