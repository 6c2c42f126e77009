# An import lost a bare `aut-num`'s own `source`

**Found by** a model acting as tester of the clients.

**How it showed.** An `aut-num` had only what its row of several numbers says, and `source: OTHER`. The export gave it the registry's name.

**Cause.** [An earlier fix](reimport-turns-an-as-row-into-assignments.md) counted such an object as a duplicate, whatever its source.

**Fix.** It is a duplicate only with no source, or the one that an export would write.

**Test.** `TestAnAutNumKeepsASourceOfItsOwn`.
