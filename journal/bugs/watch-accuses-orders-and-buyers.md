# `watch` showed an order as a stranger's change, and `watch POOL` read as accusing buyers

**Found by** a model that used 0.7.0 as a member and as a registrar would.

**Promise.** members.md: `watch` flags what none of the holder's contacts signed. Low. Up to 0.7.0.

**How it showed.** A valid order of the trustees was printed as `foreign`, "NOT signed by any contact", with nothing to say that it was an order. A watch of the pool printed members' own changes to their allocated numbers, each with "the numbers were not the holder's at the time". That meant the pool, and read as if the buyer had no title.

**Cause.** An event knew that it was an order, and had no key or line for that. The pool's watch followed every number that the pool had ever held, as any holder's does, and that is nearly the whole log.

**Fix.** An order has `order` and `confirm`, and its own line in place of the accusation. It keeps `foreign`, so that no script goes silent. The pool's watch shows no other holder's change to numbers that the registrar's keys allocated.

**Test.** `TestAnOrderIsMarkedAsOne`, `TestAWatchOfThePoolAccusesNoBuyerAndFollowsNumbersThatAreAdded`.
