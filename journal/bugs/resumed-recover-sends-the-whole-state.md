# A `recover` that was resumed after the record sent the whole state again

**Found by** a model acting as tester of 0.14.0.

**How it showed.** Killed once the new epoch was cosigned, and run again, it sent 14.6 MB of state to a replica that held it, while writes were stopped.

**Cause.** The sender went by what this process had sent, and never asked the replica.

**Fix.** The last step is now the same in every run. It asks each replica to complete its seed, and sends only what that lacks: nothing, what differs from the state that it holds, or the whole. In that scene 79 kB now cross, the other files included.

**Test.** `TestAResumedRunSendsOnlyWhatTheReplicasLack`, seen failing with the differences left out.
