# A holder's earlier confirmation outweighed its accepted dispute

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** A holder confirmed a sale, and later disowned it and its key. With both files accepted, the sale stood in one run and fell in the next.

**Cause.** The sale was not voided, since it fell with the key, and the same step then excepted it. No release has this.

**Fix.** A disowned change that an accepted file confirms is voided by name.

**Test.** `TestAHoldersDisputeOutweighsItsConfirmation`. This fix was incomplete, and [has been replaced](trader-corrected-answer-still-keeps-a-theft.md).

**Cost.** One more line of the ruling for each such change.
