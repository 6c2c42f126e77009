# An old order or grant, logged again, made a theft look like the holder's own change

**Found by** a model following up earlier testers' leads.

**How it showed.** A theft by a removed key was printed without `foreign`.

**Cause.** The watch had its own copy of the rules for contacts. It ranked orders by their place in the log, kept no stamp for a role, and ignored contexts.

**Fix.** The copy is deleted: `rules.ApplyUpper` runs on a state that has the one holder. A list of contacts has no stamps, so a change that was signed before the watch's start makes it read the holder's history, and until then can only take away. A contact is taken on its last write only if no other change of contacts lies between that write's stamp and its place.

**Test.** `TestAChangeLoggedAgainBringsNoKeyBack`.
