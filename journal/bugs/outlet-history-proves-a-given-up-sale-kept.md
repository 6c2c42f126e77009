# A history proved that a given-up sale was kept

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A follower still had entries that a recovery gave up. `history` and `verify` showed one as `kept`.

**Cause.** The check took the lack of a verdict for `kept`, and never read the records' holes.

**Fix.** `Logged.Check` calls such an entry `given-up`, and a page leaves it out, as a replica does. The fix is in the client, since any server may have a copy. Marking alone would not do: `watch` and others take an item with no verdict to be in force.

**Test.** `TestAServerThatHasAGivenUpEntryCannotShowItAsKept`.

**Cost.** Such a follower still sends the entry, and earlier clients still misjudge it.

**This fix fell short:** see [the next](letter-earlier-client-calls-a-given-up-sale-kept.md).
