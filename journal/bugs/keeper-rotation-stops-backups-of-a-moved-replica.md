# Rotating the log key stopped backups from a replica at an unsigned address

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With the old trust file, `backup --from URL` exited 1. No release has this.

**Cause.** The node proved the new log key, and the proof was judged by the trust file's last record.

**Fix.** The source is opened again under the records that it has proven.

**Test.** `TestAnOldTrustFileBacksUpANodeThatProvesALaterLogKey`.

**Cost.** None.
