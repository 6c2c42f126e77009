# A refused appointment took a member's holder back into custody, and no audit listed it

**Found by** a model attacking the design of version 7 of the rules.

**How it showed.** A holder was claimed while the trustees signed an appointment. The leader refused the order, the intruder logged it, and the recovered holder lacked its member's key.

**Cause.** Only admission asked whether an order gives custody, and every such order was regular.

**Fix.** A replay asks the same function, and an audit lists the order as `takes-custody`, for the trustees to decide. No stretch voids that kind, so no verdict or root changes.

**Test.** `TestAnOrderThatGivesTheCustodianAMembersHolderIsListed`, seen failing.

**Cost.** A new kind in the findings and in saved remarks. A replay compares each added contact's signers with the trustees.
