# A precaution that was refused for another reason counted as a guard

**Found by** a model acting as tester of the clients and connectors. It came with a fix, and is in no release.

**How it showed.** A sync with a second key had its rival refused as a `conflict`, and exited 0. The late step then removed a field that the run had kept.

**Cause.** Any lasting refusal of a precaution counted as success.

**Fix.** A marker at the latest head guards an edit, whichever key signs. A refused precaution fails the run unless the record shows that the late step can do no more.
A first version failed the run on every refused marker, also when a run beside it had rightly deleted the record.

**Test.** `TestASecondKeyKeepsALateEditOut`, `TestAPrecautionThatKeptNothingOutFailsTheRun` and `TestAStrangersRivalSettlesNoLateCreation`.
