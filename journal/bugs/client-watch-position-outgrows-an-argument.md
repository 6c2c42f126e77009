# A watch printed a position that no command could be given

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** With 900 stolen and as many held IPv6 ranges the position had 144 KB, and Linux takes 128 KiB for one argument.

**Cause.** Each list was limited by itself, in ranges and not in bytes.

**Fix.** The stolen ranges get the room that the rest leaves of 127 KiB. Neighbours are joined until they fit, which flags more and misses nothing.

**Test.** `TestAPositionFitsInAnArgument` in `client/watch`.
