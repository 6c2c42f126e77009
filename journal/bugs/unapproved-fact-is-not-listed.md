# A change to the registry's facts without the registrar was in no audit

**Found by** a model that reviewed the check on facts. It was a known issue of 0.9.0.

**How it showed.** With the log key and one edit key, an intruder changed a holder's name or a holding's country, status or date. The audit found nothing, and a recovery kept the change.
A sale that too few of the registrar's keys signed went the same way, and so did an enrolment against the registry's terms. A holding's record with no facts, laid over one with facts, took its place in exports.

**Cause.** Only the leader made these checks. A replay could not, since honest leaders had logged such changes under the same version of the rules.

**Fix.** Under version 5 they are irregular: `unapproved-fact`, `false-claim` and `breaks-policy`. Exports put records with facts first. [The design](../counting-keys-in-a-replay.md) has the options.

**Test.** `TestWhatTheLogKeyAndOneEditKeyForgeIsListedAndVoided` in `internal/e2e/irregular`, `TestAChangeWithTooFewKeysIsIrregularOnlyUnderTheNewestRules` in `internal/replay`,
and `TestARecordWithoutFactsHidesNoneOfThoseBelowIt` in `internal/exporter`.
