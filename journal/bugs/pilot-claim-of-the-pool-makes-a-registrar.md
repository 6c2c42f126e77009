# Approving a "claim" of the pool made an outsider a registrar

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** An outsider sent `contact add POOL` and `holder set POOL custody=` as a claim. The registrar's signature, meant as an approval, was the pool's own authority.

**Cause.** `readClaim` checked only the shape, and nothing asked whether the holder is custodial.

**Fix.** No file may name the pool. Any other holder must be proven custodial, by a replica or, offline, by the lookup that `holder claim` now puts in the file. That also covers a holder which has a registrar's key as a contact.

**Test.** `TestOnlyACustodialHolderCanBeClaimed`.

**Cost.** `custodian sign --trust=` is refused. A claim that 0.11.0 drafted has no proof, so it is signed only where a replica answers.
