# The fault drill had no narrow link or slow cosigner, and could skip faults unnoticed

**Found by** models acting as testers, whose finds of those kinds the drill had all missed, and by a model reading the history of the tests.

**How it showed.** Release 0.4.0 passed the drill, though a large document or a slow quorum stopped its writes. A test also passed if just one of its faults struck.

**Cause.** Links had delays but no rate, evidence was 30 bytes, and only the tolerated witnesses were ever slow, so no quorum needed one.

**Fix.** There are five new [kinds](../../docs/promises.md#the-faults). The nodes of 0.4.0 fail `narrow-links`, `slow-witnesses`, `slow-mirrors` and `restart-among-slow-witnesses`.
`narrow-clients` tests the client, and was not run with the old one. A fault that never strikes now fails its test in CI.

Three first forms were wrong:

- Mirrors at one steady pace did not show the bug of 0.4.0. Their rounds must differ.
- `slow-witnesses` demanded no refusal after one saved change, and failed. A leader goes by two slow rounds, on purpose, so it refuses for about 23 s from the onset.
- It then demanded that no change at all be refused with `retry`, and failed. A change that breaks a rule waits for up to two rounds before it is told so, and after 8 s
  is refused with `retry` instead. The drill now judges only its own valid sales.

**Test.** `TestALargeDocumentCrossesNarrowLinks`, `TestSlowWitnessesOnlySlowWrites`, `TestSlowMirrorsOnlySlowWrites`, `TestNodesRestartAmongSlowWitnesses`.
