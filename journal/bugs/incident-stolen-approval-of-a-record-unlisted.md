# A route or a fact that a stolen key approved was listed nowhere

**Found by** a model acting as tester of the handling of an incident.

**How it showed.** A stolen registrar's key approved a holding's new status, and a stolen second key a route. Both stood under the ruling, and neither was in `review`.

**Cause.** The replay made that remark for no record change, since none needed an approval before version 5 of the rules.

**Fix.** Every change that stands with a discounted signer gets it, in the shards too.

**Test.** `TestARecordThatAStolenKeyApprovedIsListedForReview`, and the random `TestWhatNeededAnIntruderFallsOrIsListedUnderAnyRuling`.

**Cost.** One remark for each such change.
