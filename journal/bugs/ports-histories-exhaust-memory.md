# Searches of history over large changes took gigabytes

**Found by** a model acting as tester of the ports' turns and limits.

**How it showed.** After 4,100 valid changes of 32 KB, 100 connections of one address asked for a history. A replica with 32 cores grew by over 1.5 GiB. Release 0.11.0 has it too.

**Cause.** Each search read a whole block, of up to 128 MiB, into a pooled buffer, and each address may run one on most cores. The [turns at large blocks](stress-cold-hashes-exhaust-memory.md) covered only reads of a part of a sealed one.

**Fix.** A search reads under a limit of 8 MiB, which is checked before decoding. For a larger block it waits for one of two turns, and uses a buffer that is not pooled. It waits outside the log's lock, so writes do not.

**Tests.** `TestFewSearchesHoldALargeBlockAtOnce` in `internal/server/logindex`, and `TestAStrictReadDecodesNoBlockOverItsLimit` in `internal/archive/segment`.

**Cost.** All addresses share the two turns, so a flood slows others' searches through such a block.
