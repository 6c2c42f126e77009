# A replica that had just started kept a copy of each document that it sent

**Found by** a rerun of `disk-replica-buffers-a-whole-pack`, which a model tester wrote for 0.7.0.

**How it showed.** One backup of 256 MiB of evidence took a replica from 79 to 344 MiB. Three more at once added nothing.

**Cause.** The pack was still streamed. But its writer copied each document into a fresh frame, and a server's collector is paused as it starts, up to 384 MiB. The copies of a whole pack piled up.

**Fix.** The writer sends a frame's head, and then the document as it is. The replica now goes from 80 to 85 MiB.

**Test.** `TestWritingAPackCopiesNoDocument`. `BenchmarkWriteLargeDocuments` allocates nothing, in place of 4 MiB for each document.

**Cost.** None.
