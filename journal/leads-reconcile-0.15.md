# Leads on `reconcile`, groups and custody

Each was suspected from reading 0.14.0. A model tried each on that code: with a Go test that was run before the fix, or on the released program.

| Lead | Result | Fix, and test |
|---|---|---|
| Two appointments give a holder both keys | **Shown.** An order for a holder with no custodian adds a key and replaces none. No later `custodian bind` removed the former one. The leader refused its changes, but it read documents, and the log key could still use its signature. | `custodian bind` replaces the keys of such a holder, and `reconcile` stops until it has. `TestAnAppointmentRemovesAFormerKeyThatAnOverlappingOneLeft` |
| A group's rest gets a lasting refusal when one outcome is unknown | **Shown.** The change before the unknown one was saved, and the one after it refused for good. | All are refused for the moment. `TestNoChangeOfAGroupIsRefusedForGoodWhileAnotherIsInDoubt` |
| The same when a search was busy | **The same case** before admission: an unfinished search is what makes the outcome unknown. After a refusal, it left one change unknown among lasting refusals, and a client sends that one again alone. That was read, and not run. | A group's unsaved changes all get one advice. `TestASenderIsNeverToldToRepeatOnlyAPartOfAGroup` tests that function alone. |
| A group is parted by a late change | **Shown** twice: a later change that the rules refuse left the earlier ones saved, and a later wide change awaited its turn with the earlier ones in the draft. | [Whole or not at all](reconcile-has-one-rule-of-order.md). `TestAGroupIsAdmittedWholeOrRefusedWhole`, `TestNoPartOfAGroupIsAdmittedBeforeItsWideChange` |
| By its documents | **Shown** twice: a missing document, and a group too large for any round. | The same. `TestAMissingDocumentRefusesItsWholeGroup`, `TestARoundThatIsNearlyFullTakesAGroupWholeOrNotAtAll` |
| By a leader's death | **Not run.** A round is saved or dropped whole, so it takes a group that lies in two rounds. The wide change and the oversized group were the ways to that. | The same |
| An id whose organisation moved | **Shown** if the former holder was enrolled with the key as its handle, and has left. A lookup of the key gave that holder. **Refuted** if it stays: it was renamed. | The move is a question, and the handle is freed. `TestAKeyThatMovesToAnotherIDLeadsToNoFormerHolder` |
| A few ids shift | **Shown.** When one of 200 holders left and eight were renumbered, 0.14.0 planned nine transfers and exited 0. | [Questions](reconcile-asks-who-is-who.md). `TestAFewIDsThatShiftGiveNoRowToANeighbour` |

That `change show` labels a holder by a moved key was not tried.
