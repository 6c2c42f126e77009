# `bench serve` could not run after a ruling on one of its keys

**Found by** a model.

**How it shows.** After a recovery that ruled one member's key stolen, every run with updates ended with "it would make a contact of a key that was ruled stolen".

**Cause.** The load derives each holder's key from a trustee's, so that a later run finds it bound. The recovery removed that key, and the load bound the same one again.

**Fix.** It reads the rulings in the epoch records, and takes the next key in the holder's sequence that none names. It also leaves a stolen trustee's key off its orders, which no test covers.

**Test.** `TestOnRealNodes`, "runs go on after a ruling that one of their keys was stolen".
