# A replica with a full disk took an erased document back

**Found by** the script of [an earlier find](ops-full-disk-serves-erased-document.md), which passed on 0.18.0 and failed from f0830f4a on.

**How it showed.** Forty seconds after an erasure, the full replica did not serve the document, but had it in its pack and its Raft log (8 of 8).

**Cause.** The replica erases ahead of its own log. Its reconciler did not know that, found a listed document that its state does not erase, and took it off the list. The next replay of the Raft log stored it again. Until f0830f4a each replay also made the replica look well for a moment, so that it began again and erased once more.

**A wrong fix.** To erase again on every pass cleared the pack, and not the Raft log.

**Fix.** `Reconciler.EraseAhead` does the erasing, and so knows of it.

**Test.** The end of `TestReplicaThatCannotStoreAnErasureCarriesItOut`, seen failing. The script passed 3 of 3.
