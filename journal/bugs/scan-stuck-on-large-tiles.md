# On a slow link, a scan of the log gained nothing over large tiles

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** Over eight tiles of 8 MB, at 10 or 20 Mbit/s, every resend of a saved change exited 3 with "0 of 2138 entries are read". One tile alone took 7 s or less of the 15.

**Cause.** A stretch asked for 16 tiles at once, and the read began the stretch again every 2 s at another replica. All shared the link, so no tile finished.
A refusal for too many large requests then discarded the tiles that had come.

**Fix.** A stretch fetches its first tile alone, and then about 4 MiB at once, going by the sizes so far. It keeps what came before any failure.
Another attempt waits while tiles arrive at 128 KiB/s or more (`linkTurn`). With five replicas at 20 Mbit/s a try now gains four tiles, and at 10 Mbit/s two.

**Cost.** One more round trip for each stretch. A replica that sends a tile steadily and never ends it delays a stretch by half of the call's time, and no longer by 2 s.
A tile that needs more than about two thirds of the timeout alone may need a longer one.

**A fix that failed.** With no bound on the wait, such a replica failed the whole call.

**Also.** Nothing removed the files under `searches/` in the client's memory. A search now removes those that have not advanced for 30 days.

**Test.** `TestALargeTileThatIsArrivingHasTheLinkToItself`, `TestASearchKeepsWhatItReadBeforeATileThatWasRefused`, `TestAReplicaThatSendsATileWithoutEndDoesNotHoldASearch`, `TestOldSearchesDoNotPileUpInTheMemory`.
