# `explain` listed a stolen key among what stands

**Found by** a model acting as tester of a pilot beside the old database.

**How it showed.** After a recovery, `explain holder:` showed the thief's key as a contact.

**Cause.** It read the state at the head, from before the record removes stolen keys.

**Fix.** It leaves out each key that the ruling calls stolen.

**Test.** `TestADisputeUndoesWhatItsOwnConfirmationBringsBack`.

**Cost.** None.
