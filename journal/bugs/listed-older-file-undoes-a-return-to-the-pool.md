# An older delegated file gave a returned block back

**Found by** a model acting as tester, as `listed-older-file-undoes-a-return-to-the-pool`.

**How it showed.** February's file allocated a block, and March's returned it. February's was read again, and the former holder had the block again.

**Cause.** A header's date was compared only with the dates of rows, and a free row has none.

**Fix.** The registry [keeps](../what-a-run-was-given.md) the end of each delegated file's period, and compares headers.

**Test.** `TestAnOlderDelegatedFileUndoesNoReturnToThePool`, and the seeded `TestAJobThatGoesWrongIsStoppedAndASoundOneNever`.

**Cost.** Nearly every custodial founding now has the holder that keeps the dates, and each run that changes something saves one change more. An earlier registry is protected from its first such run on, which needs the registrar's key if it lacks that holder.
