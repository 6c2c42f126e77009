# Ended AS sets filled their AS number for good

**Found by** a model acting as tester of suspected bugs.

**How it showed.** After 390 ended names, a live set of one member took no edit.

**Cause.** Each ending stayed as a field of the AS number's record.

**Fix.** Under [version 7](../rules-7.md) an ended set leaves a head that counts towards no limit, and expires.

**Test.** `TestEndedSetsTakeNoRoom`, seen failing under version 6. The script exits 0.

**Cost.** It holds once the trustees adopt version 7, and members' programs must be upgraded to read or change sets.
