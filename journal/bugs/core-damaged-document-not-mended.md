# A document that rotted on a running node stayed damaged until the daily check

**Found by** a model acting as tester of the core, on release 0.5.0. Its script was lost, so the bug was reproduced by the test below.

**How it showed.** The node refused the document to its peers, went on saying that its archive was complete, and fetched no true copy.
The report also said that no copy was borrowed. That holds for `/archive/documents`, on purpose: two nodes that lack a document would ask each other
for ever, and the asker turns to the next copy. `Archive.Document`, behind `/v1/document`, did already ask the other copies.

**Cause.** A read of entries reported damage to `Maintain`. No read of documents did.

**Fix.** When a read misses a document that the log names, and that is neither erased nor excused, its segment is checked. The log decides, since a
damaged frame head leaves no trace of the document. A scan that is served to a peer reports a frame that fails its hash, or a gap between frames.
A scan does not notice a pack that is cut short or gone, until one of its documents is asked for by name, or the daily check.

**What failed.** Reporting only through the log's channel left a moment in which the archive was still called complete, and the test caught that under load.

**Test.** `TestDocumentThatRotsOnARunningNodeIsMendedOnceItIsAskedFor`, `TestAskingForADocumentThatNoEntryNamesStartsNoCheck`.
