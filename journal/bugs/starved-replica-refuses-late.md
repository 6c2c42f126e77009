# In an outage, a starved replica took over 2 s to refuse

**Found by** `TestBrokenConnectionsLogNothingThatWasRefused`, once, at a load average of about 200. Refusals took 2.2 to 2.5 s.

**Cause.** A replica that had not heard a leader say that writes had stopped gave it four round trips to answer. With six drills on five busy cores, a round trip was measured at 0.27 to 0.44 s,
and traced refusals took 1.79 and 2.19 s. The last checkpoint had also reached those replicas up to 1.2 s late.

**Fix.** It waits two round trips, unless its last rounds were slow enough to explain the silence. Once a leader, which may be itself, has said that writes have stopped, it waits 750 ms however new its checkpoint is.

Other refusals of those runs took up to 4.9 s, of which under 0.9 were spent on the change inside the replica. No time limit of the replica's can mend that.

**Test.** `search.txt` in `internal/replica/lead`. The drill is unchanged.
