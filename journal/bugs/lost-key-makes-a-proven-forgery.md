# An honest change was called a proven forgery, since the entry that added its key was lost

**Found by** a model that read the fix of `board-fence-screen-misses-what-a-hole-undoes`.

**How it showed.** In a test, a sale by an unknown key after a lost entry was counted among the proven forgeries.

**Cause.** After a loss, only changes that lacked numbers or a record were put in doubt. A lost entry can also have added a contact or enrolled a holder.

**Fix.** Such a change is counted as unproven, and its explanation says why. Its key stays a lead, and nothing that the key signed is offered for signing again.
To put it in doubt like the others would clear the key, and an intruder could then end every lead by destroying one entry. Only the holder knows, and the leads say whom to ask.

**Test.** `TestAKeyThatALostEntryMayHaveAddedIsALeadButNoProvenForger`, which fails without the fix.

**Cost.** A true forgery after a loss is called unproven too. It falls all the same. The lists of leads and keys still count such a change with the forgeries that a key signed.
