# Updates took over 2 s at a site that was cut off from all but its clients

**Found by** a model that checked the promises. With far cosigners, 4 of 10 such cuts had too many edits over 2 s, and the slowest took 3.5 s.

**Cause.** The client sent a late write to one stand-in, which could be the site's other replica. And a stand-in's refusal counts only once the first replica has answered,
which waited 2 s for an election that it could not hear of.

**Fix.** A stand-in that ails gets a stand-in too. A replica that knows no leader, and whose pings no majority answers, waits 750 ms.
None of the next 10 cuts had too many. Their slowest edits took 1.30 to 2.14 s, at a load average of 50, and three were over 2 s.

**Test.** `TestUpdateDoesNotWaitOutAStandInThatIsCutOffToo`, `TestReplicaIsCutOffOnceNoMajorityAnswers` and `search.txt` in `internal/replica/lead`.
