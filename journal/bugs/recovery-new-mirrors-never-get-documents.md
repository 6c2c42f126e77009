# A recovery that replaced every mirror left the documents behind

**Found by** a model acting as tester of recovery.

**How it showed.** `recover` reported none missing, and no new node ever got one.

**Cause.** The old mirrors never heard of the new epoch, so they refused its keys. Telling them would not have been enough:
nodes signed requests only for the newest epoch's nodes.

**Fix.** The recovery gives its record to the mirrors that it drops, and feeds the new ones from them. Dropped witnesses get
it once the recovery is complete, since they would answer no further fence for an attempt that failed. Nodes ask the mirrors
of earlier epochs for documents that no peer has. Each such request names its mirror, which cannot use it to read later
documents elsewhere. A mirror of release 0.4.0 does not take those requests, so only the feed reaches it.

**Test.** `TestReplacingEveryMirrorLeavesNoDocumentBehind`, `TestNewNodesFetchDocumentsFromAReplacedMirror`,
`TestReplacedMirrorCannotRelayARequestForDocuments`.
