# A member that kept its custody mark was exported as the registry's word

**Found by** a model acting as tester of a pilot beside the old database.

**How it showed.** With its own key and the mark, a member wrote `source: RIPE`, another's `org` and made-up objects, and the export gave them as imported.

**Cause.** The export went by the mark. `reconcile` and the appointment also asked whether the holder has a key of its own.

**Fix.** All three call `rules.InCustody`. Lookups still show the mark: a proof for numbers has no contacts.

**Test.** `TestAMarkedHolderWithItsOwnKeyDoesNotSpeakForTheRegistry`.

**Cost.** None.
