# Voiding a stripped copy by its index voided the fully signed sale

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** An intruder logged a sale without the registrar's signature, and the whole sale was saved later. The ruling voided the first, and both fell with no word.

**Cause.** A void takes every later entry with that ID, which does not cover the signatures. That is a rule of validity, and stays.

**Fix.** An audit and a recovery refuse such a ruling unless it names the later copy too. The refusal gives the two ways to spare it.

**Test.** `TestVoidingAStrippedCopyTakesTheSignedOneOnlyIfThatIsNamedToo`, seen failing.

**Cost.** An intruder who logs a voided change again, with another signature, makes the trustees name one more entry. A trustee's check does not repeat this refusal.
