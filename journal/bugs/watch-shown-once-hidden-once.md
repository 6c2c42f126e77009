# A watch excused a theft, if a replica showed a purchase in one history and hid it in another

**Found by** a model acting as tester of the first fix of [the excused theft](watch-excuses-theft-of-a-rebought-block.md).

**How it showed.** An intruder logged a holder's purchase again without the seller's signature, and a recovery set the copy aside. The intruder then allocated the block from the pool in two halves,
and its replica hid the true purchase from the second half's history. The watch printed that half's theft as `not_held`, and dropped it.

**Cause.** The check against the mirror took a transfer that any history showed as shown in all. The copy also passed for the holder's own doing, since it had the holder's signature.

**Fix.** An undone purchase no longer excuses any transfer. [That entry](watch-excuses-theft-of-a-rebought-block.md) has the cost.

**Test.** `TestAPurchaseThatOneHistoryShowsAndAnotherHidesDoesNotExcuseATheft`.
