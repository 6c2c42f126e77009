# The saved sale that a live mirror served was given up unseen, if that mirror gave no answer

**Found by** a model acting as tester of the further fixes to rulings.

**How it showed.** One of the two mirrors that saved a sale rolled back, and a flood of checkpoints followed. The other served its log and did not answer the fence. The offer dropped the sale, with no `choices`, and three checks passed.

**Cause.** The end of a mirror's copy was never weighed, since its answer stands for it. A silent mirror has none.

**Fix.** A silent mirror's copy is weighed as one that the operators brought. Like those, it is [weighed only at its end](bare-copy-is-weighed-only-at-its-end.md).

**Test.** `TestTheRoundThatASilentMirrorServesIsNotGivenUpUnasked`, seen failing.
