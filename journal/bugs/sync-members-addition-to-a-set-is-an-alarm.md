# `reconcile` raised an alarm at every run once a member had added to its AS set

**Found by** a model acting as tester of imports, exports and `reconcile`.

**How it showed.** A member claimed its holder and added a customer to its imported set. Each later run on the unchanged dump exited 4. No release has this.

**Cause.** Under version 7 any difference in members was an alarm. The manual exempts what a member has written and the dump merely lacks.

**Fix.** Once a member has written a set, the alarm is only for a member that the dump has and the set lacks.

**Test.** `TestAMembersSetRaisesAnAlarmOnlyIfTheDumpContradictsIt`, seen failing.

**Cost.** A dump that drops an imported member from such a set raises no alarm, as with the fields of a record.
