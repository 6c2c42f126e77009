# A late audit listed an honest sale as lapsed

**Found by** a model acting as tester of the stated limits, as `listed-thinning-lists-an-honest-sale-as-lapsed`.

**How it showed.** A sale was saved a day before its expiry, and nothing was written for three days. 3,610 rounds later an audit listed it, and a recovery was refused until the trustees decided on it.

**Cause.** Witnesses kept only the first checkpoint of each period, so the next that they retained was days late.

**Fix.** They also [keep the last one before a quiet spell](../quiet-spells.md).

**Test.** `TestThinningChangesNoVerdictOnASale`, seen failing with this very verdict.

**Cost.** None on a busy log. What an earlier release has thinned stays thinned.
