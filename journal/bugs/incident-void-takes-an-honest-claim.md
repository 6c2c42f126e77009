# Every claim that a clerk approved fell with the clerk's appointment

**Found by** a model acting as tester of the handling of an incident.

**How it showed.** The registrar's first key was ruled stolen from before it appointed a clerk. `--irregular void` put each holder whose claim the clerk had approved back into custody. It is [the same bug](engine-void-takes-an-honest-claim.md).

**Cause.** The list of what each kind depends on had the holder for `breaks-custody`, and not the pool's contacts, which the condition also reads.

**Fix.** The list of dependencies, `verdict.Doubts`, is gone. A change is [voided unasked](../doubt.md) only if the seal before it is true, and it is irregular without the ruling too.

**Test.** `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved`, and the random `TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState`.

**Cost.** See [the design](../doubt.md#what-it-costs).
