# Mirrors that answered late were taken to hold nothing

**Found by** a model acting as tester of the changes to recovery. No release has it.

**How it showed.** Three sound mirrors answered in 0.7 s. `recover` warned that only its own copy held the log, and put that in the seed. That is up to 256 chunks, written and delivered while writes are stopped.

**Cause.** The own copy proved the head, so nothing waited for the mirrors. The [search for what only that copy holds](incident-own-copy-hides-lost-entries.md) asked just the sources that were open.

**Fix.** If it finds anything, the recovery waits for the other sources and searches again, both before the fence and after the opening.

**Test.** `TestWhatALateNodeHoldsIsNotPutInTheSeed`, seen failing.

**Cost.** If no prompt source holds some chunk, slow or hung ones can delay the fence by about a minute.
