# A holder's new name rewrote its earlier transfers

**Found by** a model that read the manual. Release 0.14.0 has it.

**How it showed.** The transfer log named both parties as they are today, so a published line changed with each renaming.

**Cause.** The state keeps only the last name.

**Fix.** The export reads the whole log anyway, and now follows names and countries through it. A holder with no name still has today's id.

**Mergers.** The format demands one of two types, and no entry records which it was. So no program can tell, and the operator names the mergers with `--merger`. A field of the seller was rejected, since a merger is spared transfer policies, and the seller could claim one alone.

**Test.** `TestARenamingRewritesNoEarlierTransfer`, `TestOnlyATransferCanBeCalledAMerger`.
