# Deleting a damaged draft, as told, completed the recovery without its ruling

**Found by** a model acting as tester of the fixes to recovery. Release 0.11.0 has it too.

**How it showed.** A record was drafted under `--ruling`, and a bit of it flipped. The operator resumed without the flag, which works while the draft is whole, and was told to delete the file. The next run certified a state in which the voided change stood.

**Cause.** A run took the earlier ruling only by way of the draft, although the directory keeps it apart.

**Fix.** With no draft and no `--ruling`, a run stops if the last draft's ruling named anything, and asks for one.

**A failed fix.** 5fcf9d75 took the kept ruling unasked, which [brought back one that was withdrawn](recovery-withdrawn-ruling-comes-back.md).

**Left.** A roster, keys and operators are kept only in the draft, and must be given again. The [intent](../intent.md) has since replaced this fix.

**Cost.** None.

**Test.** `TestTheRulingOfADeletedDraftIsNeitherDroppedNorKeptUnasked`, seen failing.
