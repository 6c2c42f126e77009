# A program that put the registrar's signature first could lose an update

**Found by** a model acting as tester of [the fix in the commands](relay-registrar-first-loses-an-update.md), which left it open. 0.13.0 shows it too.

**How it showed.** Two contacts drafted a new name from one checkpoint, and the registrar's signature was the first on both. Posted over HTTP, with the Go client or with commands up to 0.13.0, both were saved. With that signature last, the second was a conflict.

**Cause.** The state names a write by its first signer, and the leader lets a key overwrite its own write unseen.

**Fix.** If that signer is none of the holder's contacts, the leader reads the earlier entry, and the first contact must be the same on both (`rules/admit_writer.go`). An unsaved entry comes from memory. A saved one is read from the leader's own disk, in the turn of a wide change (`internal/replica/earlier.go`). Only admission changes.

A threshold, a removal or a revocation is admitted over an unseen write. The state marks that only if the first signers differ, so behind a shared signature such an entry vouches for no later change.

**Test.** `TestAProgramThatPutsTheRegistrarFirstLosesNoUpdate` and `TestALeaderTellsTwoContactsApartBehindTheRegistrarsSignature`, both seen failing.

**Cost.** Nothing for a change that a contact signed first. With the registrar first, one contact's own second change is a conflict after those three kinds, or if the leader lacks the earlier entry, or would have to read over 64.

**Not chosen.** Refusing every such change would refuse bundles that work. A leader's memory of the signers would be lost at an election. Reordering the signatures would log other bytes than were sent.
