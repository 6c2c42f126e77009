# A holder's own writes stopped orders on evidence and records

**Found by** a model acting as tester of the rules.

**How it showed.** With 256 documents, an assignment across an edge, or 32 tombstones, one edit contact had three signed orders refused.

**Cause.** `Admit` applied its limits and its check of overlaps to orders too.

**Fix.** An order passes every refusal that a holder's keys can bring about. An order can so leave two assignments that overlap, as an order to transfer could already cut one.
A buyer whose seller left 32 tombstones waits until they expire, or asks the trustees for an order.

**Test.** `TestAHoldersWritesKeepNoOrderOut` in `rules`.
