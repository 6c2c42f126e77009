# An export stayed behind an upkeep that moved the nodes

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** With an old trust file, `export` wrote the old epoch's routes from dropped mirrors, and exited 0.

**Cause.** It learnt the upkeep's record, but took a longer chain only up to a recovery, and so never asked the new nodes.

**Fix.** It keeps the longest chain that it has seen, and asks that epoch's nodes too.

**Test.** `TestAnExportFollowsAnUpkeepThatMovedEveryCopy`.

**Cost.** One more survey of the nodes after such an upkeep.
