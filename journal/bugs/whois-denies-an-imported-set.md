# WHOIS found no imported set by its own name

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** `AS-ALPHA` was "not found", and a replica advised `!i`, which it then refused.

**Cause.** The state does not index short names.

**Fix.** The replica suggests the full name, and the proof shows that the AS number's record lists it as imported. That no set has a name is not proven, and the answer says so.

**Test.** `TestAnImportedSetIsFoundByItsOwnName`, `TestAReplicaCannotPassAnotherSetOffAsAnImportedOne`.
