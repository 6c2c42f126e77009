# In an outage, changes went to a frozen replica and ended unknown

**Found by** a model acting as tester of the record of clients' requests.

**How it showed.** Ten changes were unknown after 14 s, and were logged when the replica woke.

**Cause.** After a refusal with `retry`, a write went to every replica in turn, with no knock at the last or at one heard lately.

**Fix.** After such a refusal the client knocks at each replica first, and sends nothing to a silent one. That can cost a second for each round of tries.

That left a race: the find's script failed in one of four runs on a busy machine, with 2 of 10 changes unknown. The replica answered the knock, and froze
before it read the write. `SIGSTOP` takes effect a moment after it is sent, and 2 of 10 changes go first to each of five replicas. The script as it is passed
24 times in 24. With its signal sent 0.5 to 2 ms later it failed in 7 of 8 runs, mostly with just those 2.

No knock can close that gap, so in an outage the client now sends no change at all. A replica with no checkpoint for 2.5 s says so in the reply to a
knock or a write. The client then posts to `/v1/enquire`, which gives the refusal or the old receipt and never passes a change on. A lost enquiry leaves no doubt.
It is a path of its own so that an older replica cannot take it for a submission. The script with the late signal then failed in none of 8 runs.
Where rounds take over 2.5 s, a write costs one more round trip to the leader.

A time limit in the request would not do, since the replica may have passed the change on in time. Nor would the knock's word alone, since a saved change must get its receipt in an outage too.

**What is forced.** In the first 3.5 s of an outage a replica may still say that all is well, be given the change, and freeze. The client sees the same as if it
had passed the change on and had it saved just before the outage, so only "unknown" is true in both runs. Refusal is promised from 5 s on.
A client that has one URL, or gets no answer to any knock, sends the change unasked unless that replica's last word was "stalled".

**Test.** `TestReplicaThatFreezesInAnOutageIsNotGivenTheChange` and `TestRefusalInAnOutageIsFirmThoughAReplicaFreezesAfterItsKnock` in `client`, and
`TestEnquiryIsAnsweredAsASubmissionAndLogsNothing` in `internal/replica`.
