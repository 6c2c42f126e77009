# `pack` never ended

**Found by** `TestAPackedKitServesElsewhereWithItsBasesAndRuling`, before any release. 5bb40707 caused it.

**Cause.** The task that links the mirrors' dense caches runs until its context ends, and `Pack` waited for it first.

**Fix.** It ends the context, and then waits, as the incident does.
