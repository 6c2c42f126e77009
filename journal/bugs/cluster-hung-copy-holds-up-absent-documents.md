# Hung copies were waited out for documents that had been sought in vain

**Found** by models acting as testers of [the feed of a new mirror](fenced-hung-site-starves-a-new-mirror.md).

**How it showed.** After the replicas restarted beside two hung nodes, an empty mirror was fed only after 34 s. By reading, a member's request for a document that a recovery had left nowhere also waited out a hung peer, and kept a turn at the disk.

**Cause.** Only a complete archive counted an excused document as sought, and no archive is complete just after a start. A single request never asked whether it was.

**Fix.** The file `filling` already says, across restarts, up to which entry the copies were heard out. The feed goes by that. A request for such a document gives each peer a second, and then one more.

**Cost.** A peer on a thin link that alone has such a document may be too slow for a request. A leader that was seeded or restored, and has yet to hear the copies out, still waits for hung ones, replaced mirrors included: they may have the only copy.

**Tests.** `TestACompleteArchiveAsksNoPeerAgainForAnExcusedDocument`, `TestAHungPeerDoesNotHoldUpTheAnswerThatADocumentIsGone`. The scene of 34 s was not run again on the real programs.
