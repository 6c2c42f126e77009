# A buyer's confirmation excepted the seller's stolen key

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** A buyer made the seller's stolen key its own contact, and confirmed its purchase. The trustees accepted that file and the seller's dispute, and the sale stood.

**Cause.** A confirmation excepted every signer that was a contact of its holder. No release has this.

**Fix.** It excepts no key that the pool or another party to the change has too. The pool still speaks for the registrars.

**Test.** `TestAConfirmationExceptsNoOtherPartysKey`, seen failing.

**Cost.** If both parties really share a stolen key, their sale falls with a caution until the trustees give `--except`.
