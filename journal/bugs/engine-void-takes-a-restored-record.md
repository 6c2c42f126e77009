# `--irregular void` undid the record that a robbed holder wrote again

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** A forged sale dropped a record of 18 KiB. The holder got its numbers back, and saved 18 KiB of other fields. Without the sale the two merge, so the change was `too-large`, and was voided unasked.

**Cause.** The list of what each kind depends on forgot that a transfer drops a record.

**Fix.** The list of dependencies, `verdict.Doubts`, is gone. A change is [voided unasked](../doubt.md) only if the seal before it is true, and it is irregular without the ruling too.

**Test.** `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved`, and the random `TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState`.

**Cost.** See [the design](../doubt.md#what-it-costs).
