# A true dispute brought back a sale that it disowned

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** An accepted file called two keys stolen, and confirmed that the first had added the second. The recovery certified the second key's sale, and that key still signed.

**Cause.** A file was weighed once, on the state before the step, in which the second key was no contact. Each earlier fix here had added a guess about the state after it.

**Fix.** `rule` weighs the files again under the ruling that it has tried, until they add nothing. The guess about what accepted files may except is gone.

**Test.** `TestADisputeUndoesWhatItsOwnConfirmationBringsBack`.

**Cost.** One more weighing, and one more audit for each pass that adds something.
