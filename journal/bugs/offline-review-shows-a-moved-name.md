# An offline review showed an imported name as a party's handle

**Found by** a model, by reading.

**Cause.** A draft's unsigned name was shown like a handle if it hashed to the party's id. That proves only what the holder was imported as. A later dump can move an organisation's key, and a handle can be given up and taken, so a trustee could bind a key to another holder than the one that the name now means.

**Fix.** Such a name is `imported_as`, and is printed so. Only a proof or a replica gives `handle`.

**Test.** `TestAnImportedNameIsNotShownAsAPartysHandle`.
