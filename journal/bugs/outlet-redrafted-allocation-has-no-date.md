# An allocation made again from a notice's draft has no date (open)

**Found by** a model acting as tester of the clients and connectors.

**How it shows.** Its date is `00000000` in the delegated file, and RDAP has no `registration` event.

**Cause.** The day is read from the stamp's `seq`, and a draft's `seq` is the original's index.

**Not attempted,** for lack of time. That `seq` also orders the drafts, which share one `seen`. The originals' own come from many clocks, or from none, and so could make a later draft `superseded`.
The writer would have to choose rising values that keep each transfer's day, and a notice's format would have to carry them, since a verifier works out the drafts' IDs.

**Test.** `TestKnownIssueARedraftedAllocationHasNoDate`.
