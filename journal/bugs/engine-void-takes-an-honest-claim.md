# `--irregular void` undid a member's honest claim

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** A ruling voided the appointment of a registrar's key that had approved a claim. The claim became `breaks-custody`, and was voided unasked, with all that the member had saved since.

**Cause.** The list of what each kind depends on had the holder for `breaks-custody`, and not the pool's contacts, which the condition also reads.

**Fix.** The list of dependencies, `verdict.Doubts`, is gone. A change is [voided unasked](../doubt.md) only if the seal before it is true, and it is irregular without the ruling too.

**Test.** `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved`, and the random `TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState`.

**Cost.** See [the design](../doubt.md#what-it-costs).
