# A recovery took a key that had been the registrar's during an intrusion

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A key that the registrar had gained by `contact add`, and lost in one recovery, was accepted by the next.

**Cause.** The audited pool was searched for live contacts only.

**Fix.** A removed contact counts too, in `recover` and `trustee check`. That takes the audited state, so it comes after the fence and
before the record: the command is run again with another key. A key that only a quarantined change tried to add is not in the state,
and [needed a fix of its own](recovery-takes-a-key-that-the-intruder-gave-the-registrar.md).

**Test.** `TestAFormerRegistrarsKeyDoesNotComeBack`.
