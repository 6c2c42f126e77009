# A backup onto a full disk left the verdicts out, and blamed the nodes

**Found by** a model acting as tester of the operator's tools.

**How it showed.** It exited 0 and said that no node had them. An earlier fix had made that status 4, with the same words.

**Cause.** A failure to write the list's temporary file was turned into an empty list.

**Fix.** `FindQuarantine` reports it, and a backup fails on an error of its own machine's disk. `LoadQuarantine`, which `notices` and
`verify` use, reports it too. Both compared roots, so neither acted on the empty list, but `notices` called a sound seed damaged.

**Test.** `TestVerdictsThatTheDiskDoesNotTakeAreNotCalledMissing`, `TestVerdictsThatCannotBeCopiedAreNeitherEmptyNorDamaged`.
