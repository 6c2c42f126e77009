# A second `--rule stolen` that selected nothing moved the theft to the head

**Found by** the model that fixed the reuse of an incident's directory, from another model's reading of the code.

**How it showed.** The ruling then undid nothing that the key had signed, and lost its exceptions.

**Cause.** An empty selection means "barred from now on", which is right only for a key that the ruling does not name yet.

**Fix.** It is refused, and the ruling is unchanged.

**Test.** `TestAnEmptySelectionDoesNotMoveATheftToTheHead`.
