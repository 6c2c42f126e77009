# An upgraded leader stopped all writes at the first document, if most mirrors had moved

**Found by** a model acting as tester of the fixes to documents. In 0.11.0? No: the fix of ops-unsigned-address-gets-documents caused it.

**How it showed.** Two of three mirrors ran 0.11.0 at unsigned addresses. The replicas were upgraded first, and seemed well. The first document stopped every write until the mirrors were upgraded, and the error named only a missing quorum.

**Cause.** A leader sends documents to an unsigned address only after a proof of its key. A mirror of 0.11.0 gives none, and nor does one behind an address that its own trust file lacks.

**Fix.** A replica asks for the proofs at its start, and exits with the remedy if too many mirrors are up and give none, as it does for plain HTTP. The other replicas go on. A fallback for old mirrors was rejected: any relay could pass for one.

**Tests.** `TestReplicaDoesNotStartIfMostMirrorsCannotProveTheirAddresses`. The script accepts that exit.

**Cost.** Such mirrors must still be upgraded first. A start can take 5 s longer if most mirrors have moved. Mirrors that are down at every replica's start are not caught.
