# A large sync ended with status 2 in an overload

**Found by** a model that used the registry under load.

**How it showed.** Three syncs of 30,000 rows ran together at a one-core replica. They saved 10,000, 14,000 and 26,000, and ended. Now each saves all, in about 10 s.

**Cause.** The client hands a `busy` refusal straight to its caller, since asking again at once would feed the overload. `record sync` reported each such row as refused, as did `reconcile` and the submission of a bundle.

**Fix.** They use `SubmitPatiently`, which backs off from 0.2 to 4 s, and gives up after 2 minutes with nothing saved. It also repeats the refused changes behind a busy one, which may build on it.
And once a change finds the round full, the leader turns the rest of its request away. Before, the next round could take those first.

**Test.** `TestASyncWaitsOutAnOverload` and `TestRestOfARequestDoesNotOvertakeAChangeThatFoundTheRoundFull`, seen failing.
