# A contact's `change withdraw` of an order did not say that the order still stood

**Found by** a model acting as tester of the clients, from reading. A model acting as fixer showed it on real processes.

**How it showed.** The command printed "Saved" and exited 0. The order was then submitted, and took the numbers.

**Cause.** By the rules only an order withdraws an order. The command never looked at who had signed the transfer, and its help said that one contact is enough.

**Fix.** It says that the order still stands, and how many trustees must sign. The withdrawal is still sent, since it stops any copy that lacks the trustees' signatures.
Nothing is said of a draft that the trustees have yet to sign.

**Test.** `TestMembersDoTheirDailyWork` (`together/transfer`).
