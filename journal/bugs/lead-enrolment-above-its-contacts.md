# The leader saved an enrolment whose threshold nobody could meet

**Found by** a model following up earlier testers' leads.

**How it showed.** An enrolment through the API, with one contact and a transfer threshold of 16, was saved.

**Cause.** Only `cadastre enrol` made the check.

**Fix.** `Admit` makes it too, with the same function.

**Test.** `TestNoHolderIsEnrolledLockedOut` in `rules`.
