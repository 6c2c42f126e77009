# A watch took a sale by a key with only the edit role for the holder's own

**Found by** a model acting as tester of the clients, from the code.

**How it showed.** An intruder with a contact's key that could not sell, for want of the role or of a second signer, logged a sale. The watch flagged nothing, marked the resale `not_held`, and dropped the block.

**Cause.** A transfer was the holder's own if any contact had signed it.

**First fix.** A transfer to or from the holder is `foreign` unless enough contacts with the transfer role signed it, or it is an order that a contact signed too. An intruder can alter the registry's list of roles and its threshold, so
a resumed watch believes them only if its position bears them out: the fingerprint of a key with that role now covers the threshold. Otherwise it works them out from the holder's history.

**Its cost.** The first transfer after a position of 0.6.0, or one with no keys, takes the holder's whole history. If that takes over 10 s the transfer is flagged, with a warning. A watch with `--once` then reads on for up to 15 minutes, so that its position can pass it.
Reading the history for every sale was rejected for that reason.

**What that left.** A replica that alters the list, and also hides from the history the change that took the role away or raised the threshold, gets the old authority believed. It can do the same with the removal of a key.
The position cannot overrule the history, since it lacks every key and role that its run could not vouch for.

**Fix.** The position has the whole list of contacts. Without one it is learnt [from the log](../watch-past.md). No key is taken from a history any more.

**Test.** `TestASaleByAContactThatCannotSellIsATheft` and `TestASaleByEnoughContactsIsNoTheft`. For the hidden entries, `TestAHiddenThresholdDoesNotPassASaleByTooFew`, `TestAnEnrolledKeyDoesNotCountThoughItsRemovalIsHidden` and `TestAPositionsKeysDoNotOutlastARecoveryThatUndoesThem`.
