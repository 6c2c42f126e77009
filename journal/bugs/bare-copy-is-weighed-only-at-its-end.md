# A saved round before the end of a bare copy can be given up unseen

**Found by** a model that fixed [the same bug for a mirror's whole directory](refused-upload-hides-a-disks-sale.md), by reading. A Go test shows it; it was not run on separate processes.

**How it shows.** Of the two mirrors that saved a round, one has rolled back. A flood of checkpoints has made the witnesses forget the round. The other mirror's copy has more entries after it, from an upload that it refused. The offer then drops the round, with no `in_doubt`, if that copy has no `cosigner/`. From reading, the same holds if only a worker reads the copy, or if its mirror serves it and gives no answer.

**Cause.** Such a copy does not say where its last cosigned round ends, so only its very end is weighed. The witnesses can rule that out, which says nothing of the entries before it.

**Fixes that failed.** Both were committed and reverted, in the last minutes of the work. No fix is shown to be impossible.

- "Keep a copy at risk though its end is denied" kept every copy's end that is in doubt among the losses that a ruling must name. The test still showed the bug, probably because the witnesses' answers exclude that end before it counts as in doubt.
- "Weigh a copy at its first entry past the base too" withheld the offer unless the witnesses rule out that entry. The test below then passed. But `TestARoundThatMayHaveBeenSavedIsNeitherDroppedNorForcedUnasked` failed, where it expects an offer from a run that skips the only mirror with the round. The cause was not found. The attempt also gave the trustees no way to keep the saved prefix. It is the one to start from.

**Fix.** No copy is weighed any more: see [one rule for the head](../one-head-rule.md). No ruling is offered. A cut is marked only if every mirror has answered, and each refusal, cut and check names the entries that may be lost, which cover that round. The trustees can cut at its end. In an epoch of the new kind the witnesses' answers name the round and its mirrors.

**Test.** `TestARoundThatOnlyACopyHasIsNeverLostUnannounced`.
