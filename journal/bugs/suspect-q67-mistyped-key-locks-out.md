# One mistyped digit in a key's rotation locked a holder out for good

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** About 1 in 16 mistyped keys is a usable point. It was added, the old key was removed, and the holder had no last resort.

**Cause.** The test for a lockout counted keys that had never shown a signature.

**Fix.** A change that takes a manager away, or raises the manage threshold, is sent only if enough of the managers who stay have signed it, or one of the holder's latest changes. That covers `remove`, `revoke`, `add --replace` and `threshold`, drafted or not. An order is exempt, since another can correct it.

**Test.** `TestAHolderIsNotLeftToAKeyThatHasNeverSigned`.

**Cost.** Such a change may need one more signature. The leader does not check this, so other programs must do so themselves.
