# One witness's slow clock made every idle replica say `stalled`

**Found by** a model acting as tester (`core-slow-witness-clock-makes-replicas-say-stalled`).

**How it showed.** The quorum came to need a witness whose clock was an hour slow. Writes worked, and a script that waited for `ok` waited.

**Cause.** A renewed note with an earlier time is rightly not shown to readers, but it was not counted as a sign of life either.

**Fix.** Each witness's time is held only against its own: see [health](../replica-health.md). A replica's status also says whether it takes writes, so `status` need not guess from the checkpoint's age. `cadastre follow` still says that it is shown no fresh checkpoint, which is true.

**Test.** `TestEveryReportOfWritesAgreesWithAProbe`, and the scenario `slow-clock.txt`.

**Cost.** Until the next change, such replicas keep asking the cosigners for a fence.
