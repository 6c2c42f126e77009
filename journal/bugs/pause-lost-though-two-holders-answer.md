# A confirmed pause was lost, although two replicas that held it answered

**Found by** a model acting as tester of the fixes to consensus.

**How it showed.** Two replicas missed a pause, one of its three holders lost its disk, and the other two could not call out for 25 s. The pause
vanished, and a transfer was saved. Release 0.4.0 kept it.

**Cause.** The fix of [replica-one-replica-blocks-four](replica-one-replica-blocks-four.md) left the holders of the longest log out of the survey after
three waits, and went on by the witnesses' word. Witnesses know nothing of a pause or a replacement.

**Fix.** Nobody is left out. After one wait in vain, a node copies the longest log from a holder, which it can call since the holder answered the
survey. That is safe because each start already allows for any earlier log on its disk. The holder serves the log from memory, with the writes that
are still open, so a hung disk does not matter. It is also quicker: one wait of 2 s, and no leap.

Leaving holders out only if their extra entries are all rounds was considered. An uncommitted pause would then have blocked the rest for good.

**Test.** `TestCommandThatNoWitnessSawOutlastsHoldersThatCannotCallOut` and `TestLogForOthersToCopyHasWhatAHungDiskHasNotStored` in
`internal/replica/consensus`.
