# An imported holder could not take an id that cannot be its handle

**Found by** a model acting as tester of [the fix for moved ids](desk-moved-id-names-the-wrong-holder.md), with random ids on the real programs. 0.13.0 has it too.

**How it showed.** A dump gives an imported organisation a new id that is a number, or two of them exchange ids. Every `reconcile` then exits 2, and names the refused handle. The export keeps the old id. If the dump gives that to another holder, lookups and WHOIS of it still give the first.

**Cause.** An imported holder's id is its handle. `describe` tries no other handle for it, and `stateIDs` puts the id in the rows only for a holder that was enrolled, or goes by its organisation's key.

**Fix.** [That of a freed id](desk-freed-id-stops-a-holders-reconciling.md), which was made at the same time, ends this too: the rows state an id that can be no handle.

**Test.** `TestAnImportedHolderTakesAnIDThatCannotBeItsHandle`, seen failing before that fix.
