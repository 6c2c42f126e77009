# Lying witnesses got a lapsed sale certified with no decision

**Found by** a model acting as tester of the fixes to the audit and recovery. Release 0.4.0 had it too.

**How it showed.** Five of seven witnesses cosigned a sale after its expiry, in the last round. During the recovery two of those said that they retained nothing, and a third was down or slow. The sale was certified with only a warning.

**Cause.** The [earlier fix](ops-undated-sale-is-certified.md) refused only if too few witnesses had answered. It counted empty answers, and those of witnesses that had missed the round.

**Fix.** The recovery is also refused with `no-quorum` if a credible number of witnesses show a checkpoint from before the transfer, and too few show one from after it. Such witnesses did not join since, so more answers could date it.
The audit still does not wait long for a slow witness, so the refusal can recur until the trustees decide.

**Test.** `TestARecoveryDoesNotCertifyASaleAfterWhichTooFewWitnessesShowACheckpoint` in `internal/recovery`, [since replaced](../tests-gone-since-0.11.md).
