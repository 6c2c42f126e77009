# A resumed watch excused a theft, if any earlier purchase of the block was set aside

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A holder bought a block twice, and a recovery voided the first purchase. An intruder then allocated the block from the pool. The next watch printed that as `not_held`, and dropped the block.
The tester's lead held too: a forged gift of a holder's own block, once set aside, did the same for any block.

**Cause.** Any transfer to the holder with a verdict, in the block's whole history, was taken as the reason why the registry no longer listed the block.

**Fix.** The watch follows the block's transfers in order. A purchase that was set aside excuses only numbers that no standing purchase or undone sale leaves with the holder,
and only if the holder or the trustees signed it, with a key that was not ruled stolen, and it was no replay. An intruder's replica could leave the later purchase out of the history,
so the watch also reads a mirror's log from the purchase's stamp, or from what it relied on, to the recovery.

**Cost.** Doubt now ends in a flag. An honest resale just after a recovery is flagged if the undone transfer was a gift that the holder never signed, or if those reads take over 10 s.

**What is left.** Earlier transfers are taken from the replica's history. By reading, if the holder itself signed an undone purchase of numbers that it keeps by an earlier title,
and the verdict names no link to that (as when a ruling voids both a sale and the purchase back), a replica that hides the earlier transfers still gets the theft excused, with the warning that the block is not listed. Only the whole log would show that nothing is hidden.

**Test.** `TestAnUndonePurchaseDoesNotExcuseATheftOfNumbersThatTheHolderKept`.
