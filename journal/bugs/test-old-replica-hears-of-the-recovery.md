# Two tests of unread documents raced the old replica's news of the recovery

**Found by** a run under load, in which `TestRecoveryIsNotOverWhileADocumentIsUnread` failed once.

**How it showed.** A recovery that was to end with a document unread completed. A pause of 8 s between the test's two runs
brings that about with no load.

**Cause.** The test left the old replica running, and took it that nobody could read documents there. But a mirror gives
replicas the records that they lack every 5 s. From then on the old replica rightly admits the new log key, which `recover`
has tried as a spare since 83b1fbaf. The recovery was right to complete, since it had the document.

**Fix.** The test, and `TestDocumentsThatALaterRunFindsReachAReplicaThatCannotSeeTheSeed`, stop the replica and serve its
archive through the real handler, which admits no key. Their checks are unchanged.

**A wrong guess.** A proxy that refused documents was not enough. After the pause the recovery still completed, and the new
replica had the document. The new mirror, which the old replica also admits by then, had presumably fetched it.
