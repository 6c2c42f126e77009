# A resumed watch excused a theft, if any earlier purchase of the block was set aside

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A holder bought a block twice, and a recovery voided the first purchase. An intruder then allocated the block from the pool. The next watch printed that as `not_held`, and dropped the block.
The tester's lead held too: a forged gift of a holder's own block, once set aside, did the same for any block.

**Cause.** Any transfer to the holder with a verdict, in the block's whole history, was taken as the reason why the registry no longer listed the block.

**Fix.** The excuse is gone. Numbers that were the holder's, that the registry's list lacks, and that anything but the holder's own purchase has moved since the recovery, count as stolen.
The watch reads no history to decide that. A warning names them, and a purchase that the recovery undid is printed as `REVISED`, as before.

**A fix that failed.** "Excuse a transfer only if an undone purchase was the holder's one title" followed each block's history, and checked part of it against a mirror's log. A tester got past it in three ways:
[two histories that differ](watch-shown-once-hidden-once.md), [an imported block](watch-excuses-theft-of-returned-import.md) and [a hidden earlier title](watch-hidden-earlier-title.md).
The excuse needs proof that the holder has no other title, and only the whole log gives that. No promise asks for it: `not_held` is for changes before a purchase or after a sale.

**Cost.** A false alarm. If a recovery undoes a purchase, and the seller transfers those numbers to another before the buyer's watch has had the new list, that transfer is flagged.
So are later changes to the numbers, until the buyer takes them out of the position, as the warning says.

**What was left.** Numbers that the list lacked, and that no transfer had moved by then, were still dropped. [That is fixed too](watch-drops-numbers-before-their-theft-is-logged.md).

**Test.** `TestAnUndonePurchaseDoesNotExcuseATheftOfNumbersThatTheHolderKept`, `TestAResaleAfterAnUndonePurchaseIsFlaggedAndExplained`, `TestBuyingAgainAfterAnUndonePurchaseRaisesNoAlarm`.
