# After a short outage at the peak, a distant replica never settles again

**Found by** a model tester of release 0.17.0, as `limits-far-replica-never-catches-up`. It is **open**.

**How it shows.** A replica is 300 ms away on 20 Mbit/s, of which 2,000 changes a second take 4. Its link fails for 20 s. From 45 to 85 s later it still filled the link, and answered 14 to 18 of 40 lookups, in three runs.

**Cause.** After an outage Raft probes that replica, and sends the same entries, up to 1 MiB, for each heartbeat's reply. The outbox queues every copy. By reading, each catch-up also downloads the whole last chunk again.

**Fix.** None yet. Send no append while the same one is queued or under way, and fetch only the missing entries.

**Test.** `TestKnownIssueAFarReplicaIsSentTheSameEntriesAtEveryHeartbeat` finds six copies for six replies. It shows the first cause only, so a fix must also be run on a real link.
