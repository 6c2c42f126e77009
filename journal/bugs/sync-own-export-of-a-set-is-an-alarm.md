# `reconcile` raised an alarm at an AS set as the registry exports it

**Found by** a model acting as tester of imports, exports and `reconcile`.

**How it showed.** A claimed holder's set included an imported one by its full name. The export wrote the short name, and that counted as a difference.

**Cause.** Members were compared as stored.

**Fix.** For an alarm, both lists are compared by the names that an export gives.

**Test.** `TestAMembersSetRaisesAnAlarmOnlyIfTheDumpContradictsIt`, seen failing.

**Cost.** None. A custodial set still takes the dump's spelling.
