# A member's object that the importer left out raised an alarm

**Found by** a model acting as tester of `reconcile`.

**How it showed.** Under `--accept-loss`, a claimed holder's imported route, domain or set was reported as missing from a dump that had it.

**Cause.** An earlier fix stopped such objects from counting as refused by not keeping them at all.

**Fix.** They are kept as any other, and only the refusal is left out.

**Test.** `TestAMembersObjectThatIsLeftOutRaisesNoAlarm`, seen failing.
