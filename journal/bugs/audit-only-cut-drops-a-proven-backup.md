# The only cut on offer was marked, and emptied the registry, though the witnesses vouched for a whole backup

**Found by** a model acting as tester of audits.

**How it showed.** All mirrors had lost their disks, the last round was in no source, and the backup's note had no cosignatures. `refusal.cuts` had only the empty tree, marked as keeping every saved update.

**Cause.** The cuts were the newest note in the sources and the mirrors' answers. Only a fully cosigned note could show that mirrors had gone back.

**Fix.** The cuts also include each escrowed round that the sources hold, and each source as far as the witnesses' retained checkpoints agree with it. That takes a quorum of witnesses, or in an epoch that escrows one more than may lie.
They need not retain the same checkpoint. No cut is marked that lacks one of those trees or any escrowed note. In an epoch that escrows, none is marked that lacks the answers of more witnesses than may lie. Whoever takes a cut is told of every other that keeps more.

Retained checkpoints still [choose no head](../one-head-rule.md). Nor do they forbid a shorter cut, since a source can prove a root and withhold its entries.

**Test.** `TestACopyWithoutANoteIsAmongTheCutsAsFarAsTheWitnessesVouchForIt` in both kinds of epoch, and three scenes in `head/testdata/escrow.txt`, of which the first was seen failing.

**Cost.** A refusal that lists cuts first fetches the witnesses' clocks. Witnesses thin their checkpoints, so such a cut can end some rounds before its source does.
