# Behind a load balancer, a distant reader failed while every follower was healthy

**Found by** a model acting as tester of the clients and connectors of 0.13.0. It also suspected, by reading, that a balancer which adds no `Server` or `Via` got no repeats. A test confirmed that.

**How it showed.** 250 ms from nginx and three followers, with 5 changes a second, 5 of 6 lookups and every `history` failed.

**Cause.** A server keeps only the heads that it has answered from. The request for a head went to another, which had passed it unasked. The client began again, and the rotation fell the same way. Only `behind` was repeated alone, and only after a proxy's header.

**Fix.** `GetShown` repeats a request for what the URL has just named, after `behind` or a 404, [whatever the headers](sdk-watch-is-blind-behind-a-balancer.md): a head, its consistency proof, its epoch's record, a fence, and a scan's tiles. With four followers, the same reads took 1.3 to 1.6 s.

**Not chosen.** Servers could note every head that they publish. That would save round trips, but cannot replace the repeat, since a follower skips checkpoints. So earlier clients still fail there.

**Tests.** `TestAReadIsNotBegunAgainBecauseOtherServersLackItsCheckpoint` failed in both scenes. `TestWhatAURLHasShownIsSoughtAmongItsServersButNotForEver` came with the fix.

**Cost.** A round trip for each server that lacks the head. A lone replica that lacks one, as after a restart, gets up to 16 requests. So does one that trails a scan's checkpoint.
