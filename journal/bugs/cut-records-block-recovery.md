# Large records that were cut many times ran a recovery out of memory

**Found by** a model acting as tester of the last fixes to the audit.

**How it showed.** A ruling voided 120 records of 32 KB and 2,000 sales of single addresses inside them. After the fence, `recover` died in the replay without the ruling, which needed 7.6 GB.

**Cause.** [That replay's allowance](last-seal-replay-has-no-memory-bound.md) counted ranges in outcomes. A sale's cuts are put off until the state is built, where each piece gets a copy of the fields. Nothing counted that, and nothing could stop it.

**Fix.** `memory.Within` watches the heap, whatever fills it, and ends the replay once it holds half of the room that was left. The replay now stops between records while it makes the cuts. Two steps cannot be stopped, so they are refused beforehand: making one record of over 32 MiB, and building a state whose records of over 64 KiB take a sixteenth of the memory.

The watch alone was tried first. With 200 sales the records fitted, and the build then took the process to 2.5 GiB, of 2 that it was allowed.

**Cost.** One more collection before that replay, and others near the limit. An honest replay that needs over half of the room is given up too, so a small machine may list untried changes where a large one does not.

**Since then** a [count](../counted-allowance.md) has replaced the watch on the heap and the limit on the build, since both depended on the machine. The watch's test passed without it. The fix also missed [an edit](small-edit-blocks-recovery.md) and [a short tail](tail-record-blocks-recovery.md).

**Test.** `TestAReplayKeepsItsVerdictsAndStopsCuttingRecordsAtItsAllowance` and `TestOneRecordOfManyLargePiecesStopsAReplayBeforeItIsMade` in `internal/replay`.
