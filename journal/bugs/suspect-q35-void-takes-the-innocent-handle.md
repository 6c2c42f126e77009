# `--irregular void` gave an honest member's handle to the intruder

**Found by** a model acting as tester of the issues that the project had only suspected.

**How it showed.** An intruder enrolled a handle, and hid that behind a false seal. The true owner enrolled it and bought a block. The recovery voided both unasked.

**Cause.** As in [the hidden change to the pool](engine-hidden-change-voids-honest-sales.md): a false seal raised no doubt. The manual only warned of it.

**Fix.** The list of dependencies, `verdict.Doubts`, is gone. A change is [voided unasked](../doubt.md) only if the seal before it is true, and it is irregular without the ruling too.

**Test.** `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved`, and the random `TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState`.

**Cost.** See [the design](../doubt.md#what-it-costs).
