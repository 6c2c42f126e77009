# A stopping leader abandoned a change whose round took over 2 s

**Found by** a model acting as tester of disks and processes.

**How it showed.** The leader exited, and the connection closed with no reply. `operator pause` also succeeded while an earlier transfer was still to be saved.

**Cause.** Both waited a fixed 2 s, while a write may wait 8 s.

**Fix.** A stopping leader waits as long as a write may, so with a round open in an outage it takes 8 s to stop. A pause waits for the transfers before it, and fails if one is still unsaved.

**Test.** `TestStoppingLeaderWaitsForASlowRoundAsLongAsItsWriters`, `TestPauseDoesNotSucceedBeforeEarlierTransfersAreSaved`.
