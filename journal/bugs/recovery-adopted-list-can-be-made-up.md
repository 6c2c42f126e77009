# A ruling could adopt any list of verdicts

**Found by** a model acting as tester of recovery.

**How it showed.** A drafter adopted the true list plus a verdict on an honest sale. `trustee check` said that nothing was undone,
and the buyer lost the block.

**Cause.** Any stored list with the adopted root was taken, and anyone can store a list under its own root.

**Fix.** Until a quorum has signed, an audit takes an adopted root only if the true list is neither held nor recomputable, and the
log gives exactly that root. It costs one more replay of the earlier recoveries. A signed record keeps its list, whatever turns up
later.

**Test.** `TestARulingCannotAdoptAListInPlaceOfOneThatIsHeld`.
