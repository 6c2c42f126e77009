# With no witness quorum, the last replica answers no read if it restarts behind

**Found by** a model tester of release 0.17.0, as `core-last-replica-refuses-reads-in-an-outage`. It is **open**.

**How it shows.** A replica is stopped for four rounds. The other replicas, the mirrors and half of the witnesses are then lost. It starts again with a sound, fully cosigned checkpoint, and answers no lookup. P4 had gained an exception for this, which is now gone.

**Cause.** The witnesses that are left show that more was saved, and the replica withholds every read until a copy returns.

**Fix.** None yet. It could give proven lookups, which show their checkpoint and age, and withhold only RDAP and WHOIS. But [it cannot tell its disk from one that was rolled back](last-replica-two-rounds-behind-refuses-reads.md), and such a node must catch up before it answers. `TestOldDisksAnswerNoReadWhileTheMirrorIsDown` and `TestOldDiskGoesByFewerWitnessesThanAQuorum` hold it to that. [No design keeps both demands](../reads-at-a-start.md#what-nobody-can-tell).

**Test.** `TestKnownIssueTheLastReplicaTwoRoundsBehindAnswersNoRead`. `TestTheLastReplicaTwoRoundsBehindShowsNoOldStateAndCatchesUpFromAMirror` keeps the checks of safety.
