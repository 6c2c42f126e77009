# After `recover --replica-config`, replicas on a private network never met

**Found by** a model acting as tester of what outside programs and settings meet (`outside-recover-forgets-the-private-network`).

**How it showed.** The printed commands listened for peers at the private address and called each other at the public one. No write was saved.

**Cause.** Only the port of `peer-listen` was kept. The host came from the public URL.

**Fix.** A replica's address comes from its `peer-listen` and the file's `peer` lines. If those do not tell which replica is where, or two would have one address, `recover` refuses before the fence and says which files to give.

**Test.** `TestNewReplicasCallEachOtherWhereTheirSettingsListen`, in `internal/cli/incident`.
