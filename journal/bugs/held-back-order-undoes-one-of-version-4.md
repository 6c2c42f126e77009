# A held-back order undid a later one that was saved under version 4

**Found by** the [earlier fix](held-back-order-crosses-holders.md), which left it open. Release 0.10.0 has it.

**How it showed.** As there, if the later order was saved under version 3 or 4. An honest leader admitted the earlier one, and no audit said anything.

**Cause.** The later order's stamp lies under a hash of the record's holder at that time, and the state does not say who that was. A new version of the rules could not find it either.

**Fix.** The missing fact is in the log: the trustees signed both stamps. A replay notes each record order that takes effect, and the audit ranks them as version 5 would. One that loses is irregular, as a `late-order`.
Admission has only the record, whose stamps show when an order was logged, and not when it was drafted. So it refuses an order that would overwrite one which its signers had not seen, if the numbers have been transferred since.
Under versions 3 and 4 that also refuses the second of two orders that were drafted together for a seller and a buyer, which must then be signed again.

| Option not built | Against it |
|---|---|
| Admission's test in the audit too | It lists those honest pairs, and a resumed replay's shards do not know when numbers last moved. |
| The same on the final state | Any later sale would put two honest orders for one holder in doubt. |
| A kind that a `void_irregular` line takes | It would change what signed rulings void. |

**Wrong guesses.** Admission first told an order's version from the subjects in the state. Those name no numbers, so it refused honest pairs on a split record under any version. The leader now gives it the index at which version 5 began.
The note was first made only in the shards. An audit that goes on from saved progress applies a short tail on the trie, and listed nothing.

**Test.** `TestEveryReplayFindsALateOrder`, `TestAnOrderIsRefusedIfItMayUndoOneOfAnEarlierVersion`, `TestOrdersForTwoHoldersOfARecordMayBeDraftedTogether`, `TestOrdersForTwoHoldersOfASplitRecordMayBeDraftedTogether`, `TestTheLeaderRefusesALateOrderAfterAnUpkeepToNewRules` and `TestAnAuditListsOnlyTheOrderThatUndoesALaterOne`.
