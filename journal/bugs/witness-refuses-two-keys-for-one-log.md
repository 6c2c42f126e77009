# A witness refused two keys for one log, and took settings that the specs forbid

**Found by** a model reading the witness against C2SP's tags of October 2026.

**How it showed.** A log that changes its key could not be given both: "listed twice". An origin of over 255 bytes was taken. With `name`, a registry's
witness signed other logs as a second cosigner, with the same key.

**Cause.** Each log had one key, and the last two rules came with tlog-cosignature v1.1.0.

**Fix.** A log has a list of keys and one history. A bad line in the name of any of them is a 403. The other two are refused at the start.
Origins with spaces are still taken, since Go's checksum database has one.

**Test.** `TestLogThatChangesItsKeyKeepsOneHistory` and `TestSettingsThatTlogCosignatureForbidsAreRefused` in `internal/witness`.
