# Four connections that read no reply stopped writes

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** They came from the leader's address, as all do behind a proxy, and asked each witness for a long list of holds. The next leader could not hear that list, and admitted nothing. No release had this.

**Cause.** [An address has four turns](stress-redated-note-stops-writes.md) at each call, and a call kept its turn while it wrote its reply.

**Fix.** The turn ends before the first write.

**Tests.** `TestUnreadRepliesHoldNoPacedTurns` in `internal/witness`.

**Cost.** None.
