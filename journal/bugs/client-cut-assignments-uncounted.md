# An assignment across the edge of a range was not counted

**Found by** a model acting as tester of the client.

**How it showed.** An order cut an assignment with a proven count of 0, and `record sync --prune` left such a piece alone.

**Cause.** The client asked for the records that cover the range and those inside it. One across an end is neither.

**Fix.** `Client.Records` asks for those inside and those that cover either end, and walks on through the pieces of a split record. `record create` uses it too.
It costs one more query for each range.

**Test.** `TestAssignmentAcrossAnEdgeIsFoundInAllItsPieces`.
