# A notice called routes lost that the recovery had restored

**Found by** a model acting as tester of routes and feeds.

**How it showed.** A thief deleted a prefix's record and added a route, and the holder then added another. After the recovery the old route and name server were in force, and the notice said NOT RESTORED.

**Cause.** A write after the deletion that left no merge's flag was taken for a replacement. It was an edit.

**Fix.** A replacement is told by the cell's floor, which only a creation raises. Fallen transfers use the same function.

**Test.** `TestRoutesThatAThiefWipedAreRestoredThoughTheHolderEditedSince`.

**Cost.** A lookup copies the cell of each record that has routing.
