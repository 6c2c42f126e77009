# Replicas that streamed junk took nearly all of a call that read the log

**Found by** a model acting as fixer, from a tester's lead.

**How it showed.** In a test with four replicas that sent tiles without end, the honest one was asked after 15 s of a call's 16.

**Cause.** Each attempt could keep the link for half of the time that was left, so the halves added up.

**Fix.** All attempts at a stretch share one such half. After it, every attempt that waits goes ahead.

**Cost.** On a slow link, a tile that needs over half of the timeout then shares the link with all of those, where it shared it with one at first. It takes a longer `--timeout` sooner.

**Test.** `TestReplicasThatSendJunkTakeHalfOfACallTogether`.
