# Voiding one enrolment undid a custodian's appointment for up to 900 other holders

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** The custodian was replaced before the recovery. The ruling voided one enrolment, and the order that named that holder fell, with every claim, route and assignment that rested on it.

**Cause.** A bind-keys fails whole if one holder is absent, and `Appoint` packed unrelated holders into one.

**Fix.** Only imported holders, which no ruling can remove, share an order. Each enrolled one has its own, and `holder bind` refuses to list one with others. The orders after the first are now sent together.

**Test.** `TestAnAppointmentStandsForTheOthersIfOneEnrolmentIsVoided` and `TestAnEnrolledHolderIsBoundInAnOrderOfItsOwn`.

**Cost.** One entry for each enrolled holder. Past 20,000 orders, `custodian bind` must be run twice.

**Left.** Orders that are logged already still fall whole. That needs rules which judge a bind-keys holder by holder.

**Later,** [version 8](../rules-8.md) made such an order invalid, whichever program drafts it: `TestNoOrderTiesAHolderToAnothersEnrolment`. One that is logged already keeps its verdict.
