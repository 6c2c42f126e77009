# Replicas on old disks never caught up from mirrors that took over 500 ms

**Found by** a model acting as tester of recorded runs under load.

**How it showed.** With every node up, nothing was saved, and leaders said that no copy proved the log saved.

**Cause.** `newestAtMirrors` gave each mirror a fixed 500 ms.

**Fix.** It asks them at once, with [a limit that doubles](record-slow-witnesses-block-a-restart.md), and stops soon after a quorum has answered.

**Test.** `TestSlowCosignersAreHeardAtALaterTry`.
