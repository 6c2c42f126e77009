# Enrolments were not listed for review

**Found by** a model acting as tester of 0.14.0.

**How it showed.** After a thief enrolled a holder with the registrar's key, the audit said that 0 changes stand on the registrar's word. The trustees' manual says that the report lists enrolments.

**Cause.** The replay listed the changes whose first party is the pool. An enrolment's only party is the new holder.

**Fix.** It lists every enrolment that stands. `replay.Logic` is raised, so that saved progress with the shorter list is not built on.

**Test.** `TestAnEnrolmentIsListedForReview`.
