# One slow witness was waited for at every `since` of a ruling

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Ten stolen keys, each with a time, and one witness that answered after 9 s held a fenced recovery for 92 s. 0.6.0 took 7.

**Cause.** A `since` waits for every witness, so that the quickest cannot make it early. The keys were taken one after another.

**Fix.** Up to 16 are resolved at once. The wait itself stays, since haste here voids honest changes.

**Test.** `TestARulingsDatesWaitForASlowWitnessTogether`, seen failing. The tester's script passes.
