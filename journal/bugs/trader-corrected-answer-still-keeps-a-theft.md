# An earlier confirmation outweighed a dispute that gave only `--stolen`

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** With both files of one holder accepted, the disowned sale was excepted and certified. No release has this.

**Cause.** [An earlier fix](disputes-corrected-answer-keeps-a-theft.md), 2836eb3c, covered only changes that are disowned by name.

**Fix.** One function says whether a file disowns a change, for conflicts and for confirmations. A confirmation excepts nothing that another accepted file of its holder disowns.

**Test.** `TestAHoldersDisputeOutweighsItsConfirmation`, with and without the name. It replaces the test of that earlier fix, which looked for a void and not for the outcome.

**Cost.** None.
