# An intruder's replica could keep the warning of a fence from a client

**Found by** a model acting as developer, who listed it as a limit.

**How it showed.** After a fence, a replica that left out the header gave lookups and histories with no warning.

**Cause.** Only the replica that answered was asked. The client already asked the cosigners for new epochs once a checkpoint was 3 s old, and threw away the fence order in their replies.

**Fix.** It checks that order and keeps it, and asks its question again. A fence stops the checkpoints, so a replica can hide it for only those 3 s. A client that is told
to ask only certain replicas (`--replica`) asks no cosigner, nor does an RDAP or WHOIS client. [What else can be left out](../telling.md#what-a-replica-can-leave-out) is forced.

**Test.** `TestReplicaCannotHideAFenceThatTheCosignersKnow`.
