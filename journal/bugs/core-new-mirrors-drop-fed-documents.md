# New mirrors threw away documents that a recovery fed them

**Found by** a model acting as tester of recent fixes to the core.

**How it showed.** A recovery replaced mirrors of 0.4.0 that alone held 160 MiB of evidence. It exited 0 with none missing, and each new mirror held 124 MiB.

**Cause.** The fix of [mirror-keeps-documents-that-no-entry-names](mirror-keeps-documents-that-no-entry-names.md) kept documents in 128 MiB of memory
until their entries came. It dropped the excess and answered 200. A mirror does not demand the documents of saved entries, so none was sent again.
A restart between the documents and their entries lost them too, however few.

**Fix.** That fix is undone: a document is on disk before the mirror answers 200. The older bug is open again, and it loses nothing.

[Feeding in steps](core-lagging-mirror-is-fed-for-ever.md) stays under the limit, but a leader of 0.4.0 does not, and it does not help with a restart.
Refusing the excess would stop such a leader for good, since it sends all of an upload's documents before any entry. Answering 424 for what
was dropped needs a record of it that is bounded and outlasts a restart.

**Test.** `TestMirrorKeepsEveryDocumentThatItTook` in `internal/mirror`.
