# The way to keep a document whose erasure was lost left it only in a backup

**Found by** a model tester, as `nodes2-released-document-is-left-in-the-backup`.

**How it showed.** The operator judged a lost erasure to be a thief's, and deleted the files that `recover` named. `recover` said that it was complete, and no seed, replica or mirror had the document.

**Cause.** To delete `documents.pending` ended the only step that could add the document to the seed. No fix caused this: 0.18.0 gave that advice too, and e3165d52 only added to it.

**Fix.** The operator renames `erasures.change` to `erasures.declined`, and runs `recover` again. That run hands the documents on. The first attempt still left them out, because the seed listed the backup's path, so after a declined order no listed directory counts as within the replicas' reach.

**Test.** `TestADeclinedOrderPutsItsDocumentInTheSeed`, seen failing. The find's script looks for the old advice, and cannot set up. With the new step in its place, the replica serves the document.

**Cost.** After a declined order, the seed also gets every other document that only a directory has.
