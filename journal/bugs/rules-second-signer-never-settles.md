# A saved change with one more signature stayed unknown for ever

**Found by** a model acting as tester of the rules.

**How it showed.** A second clerk submitted a saved sale with the registrar's other key. From then on every submission of the file exited 3.

**Cause.** The client demanded every signature that it had sent, and the leader answers by ID.

**Fix.** A proven entry with that ID ends the call. It is a success only if its own signatures are enough: see [One ID, other signatures](../same-id.md).
The test that demanded "unknown" for a stranger's missing signature asserted the bug. Its replacement drops a needed signature, under a state that the leader forged.

**Test.** `TestSavedChangeSettlesWhoeverElseSignsIt`, `TestLeaderThatDropsANeededSignatureGivesNoSuccess`.
