# A contact used up an order's ID, and the order was called saved

**Found by** a model acting as tester of the rules.

**How it showed.** A contact submitted a drafted order with its own key, and then undid it. The order came back `saved` with no effect. After a restart it was logged a second time.

**Cause.** The leader matched changes by ID, which does not cover the signatures, and looked only among recent ones.

**Fix.** The leader takes an order for the same change only as a copy that the trustees signed. So the order is logged after the contact's copy, once, and prevails.
The rules always took it, so no version changes. The first fix only refused the order with a reason, and a contact could repeat the trick with each new draft.
[One ID, other signatures](../same-id.md) has the options.

**Test.** `TestAContactsCopyOfAnOrderDoesNotUseItUp`, `TestAnOrderAndItsCopyInOneRequestAreLoggedOnceEach`, `TestACopyOfALoggedOrderIsNotLogged`, `TestOrderIsNotCalledSavedWhereOnlyAContactsCopyIs`.
