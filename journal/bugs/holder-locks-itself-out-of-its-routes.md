# A holder could lock itself out of its routes

**How it showed.** A holder with two keys and a `routing-threshold` of 2 removed one, or gave it a range. Only an order could then change its routes, or add a key.

**Cause.** The check against a lockout counted only managers.

**Fix.** The client counts the keys that serve at all of the holder's numbers. If the signers are enough to add a key or lower the threshold first, the command is refused, and says so.
If they are fewer, it warns and goes on: the other key may be lost or stolen, and its removal must not wait. A rule in the leader could not tell those two apart any better, and would need a new version.

**Test.** `TestAHolderDoesNotLockItselfOutOfItsRoutes`.
