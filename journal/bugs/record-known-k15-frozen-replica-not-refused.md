# In an outage, changes went to a frozen replica and ended unknown

**Found by** a model acting as tester of the record of clients' requests.

**How it showed.** Ten changes were unknown after 14 s, and were logged when the replica woke.

**Cause.** After a refusal with `retry`, a write went to every replica in turn, with no knock at the last or at one heard lately.

**Fix.** After such a refusal the client knocks at each replica first, and sends nothing to a silent one. That can cost a second for each round of tries.
A replica that freezes once it has the change still leaves it unknown, which is true. A time limit in the request would not end that doubt, since the replica may have passed it on in time.

The find's script still failed in one of its last four runs, on a busy machine: 2 of 10 changes ended unknown. That may be this remainder, but it was not traced. It is open, and no test shows it.

**Test.** `TestReplicaThatFreezesInAnOutageIsNotGivenTheChange`.
