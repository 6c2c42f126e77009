# With a stalled log, a node did not exit after a failed fsync

**Found by** a model acting as tester of the fixes to nodes.

**How it showed.** Standard error was a full pipe, and then fsyncs failed. The node ran on and passed `/healthz`, so no supervisor restarted it.

**Cause.** Two last messages went straight to standard error, past [the log's queue](hung-disk-holds-the-log-and-the-lead.md): that of a failed fsync, and the error with which a node's command ends.

**Fix.** A failed fsync ends the process after 2 s, whether or not its line is written. Meanwhile no other fsync returns, since one may succeed though the data is lost. A node's last error goes through the queue. Other commands still wait for their reader, which may be a pager.

**Not covered.** Under `--json` the last error also goes to standard output, with no time limit. That was [fixed later](cluster-failed-node-waits-for-its-json.md).

**Test.** `TestAStalledLogDoesNotKeepAProcessAliveAfterAFailedFsync` and `TestANodeThatFailsExitsThoughNobodyReadsItsLog`.
