# A document stopped all writes if a moved mirror was down while the replicas upgraded

**Found by** a model acting as tester of the fixes to documents.

**How it showed.** Two of three mirrors ran 0.11.0 at unsigned addresses, and one was down at each replica's start. The next document stopped every write.

**Cause.** Proofs were checked only at a start. The leader admitted a document that it could give to no quorum.

**Fix.** Each replica asks moved mirrors for their proofs until a quorum is signed, vouched for or proven. Until then a leader refuses changes with documents, with `retry` and the remedy.

**Test.** `TestDocumentThatNoQuorumOfMirrorsMayBeSentStopsNoOtherWrite`.

**Cost.** Where most mirrors have moved, documents are refused until 200 ms after they first answer. A mirror that stops proving its key later counts as one that is down.
