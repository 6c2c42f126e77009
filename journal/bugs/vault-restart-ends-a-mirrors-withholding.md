# A restart made a mirror serve erased data that it had withheld

**Found by** a model acting as tester of the fixes to erasures, backups and audits.

**How it showed.** Two restored mirrors withheld a document on retired trustees' statement, which only the third showed. Restarted while that one was down, they served it.

**Cause.** Such a statement was kept only in memory.

**Fix.** The mirror stores those of its lines that match an erasure in its log, each once, so retired keys cannot fill the disk. They only withhold, and no peer is shown them.

**Test.** `TestRetiredTrusteesStatementWithholdsOnOnePeersWordAndErasesOnAQuorums` now has that restart, seen failing.

**Cost.** Small files that are never deleted.
