# A replayed copy made the buyer in an honest late sale a suspect

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** A sale was saved late, in a stalled round. An intruder logged it again, and the leads named its buyer. No release had this bug.

**Cause.** `later-copy` hid every other doubt, and [the leads follow that one](verdicts-second-copy-hides-a-thief-from-leads.md).

**Fix.** The doubts that suggest innocence come first. The warning about copies is now [a refusal of its own](verdicts-named-void-takes-the-signed-copy.md).

**Test.** `TestACopyOfAChangeThatMayBeHonestMakesNoLeadOfIt`, seen failing.

**Cost.** None.
