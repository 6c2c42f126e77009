# A watch excused a theft of imported numbers that had once been stolen and given back

**Found by** a model acting as tester of the first fix of [the excused theft](watch-excuses-theft-of-a-rebought-block.md).

**How it showed.** Part of an imported block was stolen and given back, and a recovery set both transfers aside. The watch printed a later theft as `not_held`, and dropped the numbers. No history was altered.

**Cause.** The watch looked for the holder's title among transfers alone, and an import is none. So the undone return seemed to be the only title.

**Fix.** An undone purchase no longer excuses any transfer. [That entry](watch-excuses-theft-of-a-rebought-block.md) has the cost.

**Test.** `TestAnUndonePurchaseDoesNotExcuseATheftOfNumbersThatTheHolderKept`, in the case "stolen and given back, with no title shown, as of an import".
