# A large set change that was set aside came back as refused

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** Submitted again after a recovery, it exited 2 with no receipt.

**Cause.** A page's `SetAsideError` became a lasting refusal of its list.

**Fix.** The list is sent, and gets its own outcome. It is of a past epoch, so it cannot be spent.

**Test.** `TestAVoidedSetChangeIsCalledSetAside`.

**Cost.** None.
