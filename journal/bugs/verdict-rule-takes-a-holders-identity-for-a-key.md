# A ruling took a holder's identity for its stolen key, and the theft was certified

**Found by** a model acting as tester (`verdict-rule-takes-a-holders-identity-for-a-key`).

**How it showed.** `rule --stolen IDENTITY@N` exited 0, "with 1 stolen key". After the recovery the thief kept the block, and the real key still worked.

**Cause.** A key counted as known if its 32 bytes were anywhere in a change with a verdict, as a holder's identity, a context or a hash may be.

**Fix.** Only a change's signatures and contacts name a key. A holder's identity is always refused, and named as such, since anybody can list those digits as a contact of its own.

**Test.** `TestAHoldersIdentityIsNoStolenKey`.
