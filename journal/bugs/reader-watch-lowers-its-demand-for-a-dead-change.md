# `watch` lowered its demand for a change that the rules skipped

**Found by** a model acting as tester of the clients and readers.

**How it showed.** Both keys signed a draft that lowered `routing-threshold`, and a later change to another field made it stale. An intruder logged it. The rules skipped it, the watch took it, and routes by one key then had no mark.

**Cause.** The filter compared the draft only with the last change to the demand. The rules want it fresh for every field that it names, and later than any field's removal.

**Fix.** Every change to the holder's fields raises the demand's floor.

**Test.** `TestALoweringThatAnotherFieldHasSupersededExcusesNoRoute`.

**Cost.** If another field is written between the drafting and the saving of an honest lowering, the watch keeps the higher demand, and asks for `--relist`.
