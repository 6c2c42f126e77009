# One witness dated a checkpoint in the year 292277026596

**Found by** a model acting as tester of the cosigners.

**How it showed.** A cosignature with the timestamp 2^63-1 set the checkpoint's time, and broke every JSON reply that held
it.

**Cause.** `time.Unix` overflows there. The result sorts before all other times, and prints as the far future.

**Fix.** A cosignature's time is clamped to the start of the year 9999. Refusing the line would have invalidated saved
checkpoints.

**Test.** `TestOneWitnessCannotDateACheckpointInTheFarFuture`.
