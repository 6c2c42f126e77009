# Details that their own key and the trustees signed ranked as an order, and were not marked as one

**Found by** a model acting as tester, which wrote a replay from the documents.

**How it showed.** Such a change prevailed over a later write, and `lookup` showed no order.

**Cause.** Rank asks whether the trustees signed. The write's flag is set by the check of authority, which the contact's own signature skips.

**Fix.** The leader refuses the change as `half-order`. Either set of signatures is still taken by itself, so a contact cannot block an order this way.
Changing what it does would change the roots of saved logs, so the documents state it exactly.

**Test.** `TestDetailsSignedByTheirOwnKeyAndTheTrusteesAreRefused`.
