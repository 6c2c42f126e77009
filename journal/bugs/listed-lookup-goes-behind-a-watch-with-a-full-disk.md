# With a full disk, a lookup went back behind the sale that a watch had shown

**Found by** a model tester of release 0.17.0, as `listed-lookup-goes-behind-a-watch-with-a-full-disk`.

**How it showed.** A watch that could write no file showed a sale, and warned. A lookup with the same memory then took a trailing node's answer, and named the seller.

**Cause.** The watch goes on when it cannot save a checkpoint, so as not to hide a theft. Nothing carried that checkpoint to the next command.

**Fix.** It leaves an empty file, `seen-EPOCH-SIZE`, which needs neither a free block nor the memory's lock, and changes the head file's time so that running clients look. No call accepts an earlier checkpoint. The mark goes once the head has passed it. A file of fixed size that is written in place was the first idea, but that fails under a limit on file sizes, and on a full disk that copies on write.

**Test.** `TestAStoppedProcessWithTheMemorysLockHoldsNoEventBack`, which now asks for the refusal where it asked for a warning, and `TestOnlyTheNewestMarkStaysAndCountsWithoutAHead`.

**Cost.** A client lists its memory's directory for each new head. The mark is a new stored name, which earlier releases ignore. Where not even an empty file can be made, as in a read-only directory, the watch still only warns.
