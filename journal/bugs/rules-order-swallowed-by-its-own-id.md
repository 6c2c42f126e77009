# A contact used up an order's ID, and the order was called saved

**Found by** a model acting as tester of the rules.

**How it showed.** A contact submitted a drafted order with its own key, and then undid it. The order came back `saved` with no effect. After a restart it was logged a second time.

**Cause.** The leader matched changes by ID, which does not cover the signatures, and looked only among recent ones.

**Fix.** Partial. Such an order is refused with the reason, and is never logged twice. It still has no effect, so the trustees must draft it again, or use
`contact replace`, which no contact can sign. [One ID, other signatures](../same-id.md) says why.

**Test.** `TestOrderIsNotCalledSavedWhereAContactsCopyWasLogged`. `TestKnownIssueContactUsesUpAnOrdersID` shows what is left.
