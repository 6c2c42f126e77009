# A watch excused a theft, if a replica hid the holder's earlier title

**Found by** a model acting as tester of the first fix of [the excused theft](watch-excuses-theft-of-a-rebought-block.md).

**How it showed.** A holder bought a block, sold it and bought it back, and a ruling voided the last two. The intruder's replica hid the first purchase and the sale. The watch printed its theft as `not_held`, and dropped the block.

**Cause.** The watch checked the history against a mirror's log only from the undone purchase on, and believed the replica for all before it.

**Fix.** An undone purchase no longer excuses any transfer. [That entry](watch-excuses-theft-of-a-rebought-block.md) has the cost.

**Test.** `TestAnUndonePurchaseDoesNotExcuseATheftOfNumbersThatTheHolderKept`, in the case "a voided sale and the title before are hidden".
