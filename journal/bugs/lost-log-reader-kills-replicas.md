# Replicas whose log's reader had gone all died at the next election

**Found by** a model acting as tester of the core.

**How it showed.** Standard error was a pipe, and its reader had exited. A replica that is well logs nothing, so all went on. When the leader was restarted, the other four logged that, and died of SIGPIPE. Release 0.6.0 did the same.

**Cause.** Go ends a program whose write to standard error finds a closed pipe, unless it ignores that signal.

**Fix.** Replicas, mirrors, witnesses and workers ignore it. Lines that nobody can read are lost.

**Test.** `TestANodeOutlivesTheReaderOfItsLog`.
