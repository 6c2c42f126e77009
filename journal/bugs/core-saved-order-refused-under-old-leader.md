# In a rolling upgrade, a saved order was later refused for its own fault

**Found by** a model acting as tester of recent fixes to the core.

**How it showed.** An order was saved after a contact's copy. A replica of 0.4.0 restarted and led. Sent again, the order was refused by the upgraded replicas, with "draft again".

**Cause.** The old leader names the first entry with the ID. `unlessLoggedAsLess` turned that into a refusal, and did not look in its own log.

**Fix.** It searches for the trustees' copy first. A follower may lack the order yet, so before it refuses, it catches up with what the witnesses have seen.
That costs one survey of the cosigners for a request with such an order, and without witnesses the refusal is only temporary.

**What is left.** A replica of 0.4.0 that is asked directly still names the contact's index, so the tester's script, which asks it too, still fails on that one answer.
That is 0.4.0's own bug, and ends with its upgrade. The present client gives an `UndersignedError` for it. Not logging the order until every replica is upgraded was rejected:
the old replica would give the same answer, and the order would have no effect.

Reading showed the same mistake once more: an order that a lost leader might still save was refused, since the contact's copy was found. It now stays unknown.

**Test.** `TestSavedOrderIsFoundThoughTheLeaderNamesTheCopy`, `TestReplicaThatMayBeBehindRefusesNoOrderForGood`, `TestContactsCopyDoesNotSettleAnOrderThatALostLeaderHad`.
