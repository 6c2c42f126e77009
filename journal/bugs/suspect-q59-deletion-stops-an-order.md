# A holder's key stopped an order to edit an assignment, by deleting it

**Found by** a model acting as tester of the stated limits.

**How it showed.** The order was refused: "the record does not exist there".

**Cause.** An edit of an assignment needs a live cell, also as an order.

**Fix.** `record edit` drafts a merge if the change may become an order: it has a trustee's key or no key, and the trustees are the holder's last resort. The record must exist at the drafting, so a mistyped range creates nothing.

**Test.** `TestADeletionDoesNotStopAnOrderToEdit`.

**Cost.** A member's own draft with no key is a merge too. It reads "create … (keeps any other field)", and must be sent before later drafts for that record. If a recovery voids the record's creation, the record stays, with only the fields that the member signed. An order that 0.12.0 drafted can still be stopped, as can any before version 5 of the rules.

**Rejected.** Having `change sign` turn the edit into a merge: a trustee would sign another change than `change show` printed, and copies that older programs signed would not join.
