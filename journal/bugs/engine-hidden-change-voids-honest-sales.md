# After a hidden change to the pool, `--irregular void` undid what honest staff had approved

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** An intruder logged the removal of a registrar's key, and kept it from the replicas with a false seal. That key then approved an enrolment and two sales. The recovery called them `unapproved`, and voided them unasked.

**Cause.** Doubt came only from skipped changes and lost entries. The decision was made before any seal was looked at.

**Fix.** The list of dependencies, `verdict.Doubts`, is gone. A change is [voided unasked](../doubt.md) only if the seal before it is true, and it is irregular without the ruling too. The seals among the irregular changes are checked for that, since a true last seal can follow false ones.

**Test.** `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved`, and the random `TestVoidTakesNothingThatAnHonestLeaderAdmittedOnAnyState`.

**Cost.** See [the design](../doubt.md#what-it-costs).
