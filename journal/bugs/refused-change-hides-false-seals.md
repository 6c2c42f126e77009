# One forged change that applied nothing hid every later false seal of its epoch

**Found by** a model acting as tester of the fixes to the check of seals. No release had it.

**How it showed.** After 2,000 honest sales, a holder of nothing signed one `create` of 63 KB over the whole /8. A scan stopped there as `too_large`, at 60 MiB, and missed the false seal after it. 0.6.0 found it.

**Cause.** The check charges a step before it is taken. It charged a copy of the fields for every holding in the range, whoever held it, and for every piece of the record, even if the signers had no authority.

**Fix.** The `meter` charges only where a piece meets numbers of the change's own holder, or of the seller, and only once the rules have found authority.
One part of the old charge was real: `Editor` kept a new cell for each piece that a write missed. It now lets those go, in every replay. No result changes.

A key with authority over many scattered holdings is still charged for a write that turns out to be superseded. It could as well have made that write.

**Test.** `TestAChangeOverOthersHoldingsHidesNoFalseSeal` and `TestAWriteTakesNoMemoryForThePiecesThatItMisses` in `internal/replay`.
