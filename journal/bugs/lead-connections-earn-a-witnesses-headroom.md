# One address's connections earn the headroom that was meant for witnesses

**Found by** the script of [an earlier find](stress-resent-changes-exhaust-memory.md), which passes on 0.17.0 and fails on 0.18.0 and 0.19.0.

**How it showed.** 1,000 connections with no key, each resending two large changes, took a replica from 111 to 1,198 MiB, where the script stops.

**Cause.** [The collector's pace by stacks](../thousand-witnesses.md), which came with 0.18.0. Anyone's connections have stacks too, so they let the heap grow fivefold between collections.

**Fix.** Only 16 KiB of stacks count for each cosigner of the epoch. A leader among 1,000 witnesses has 9 to 14 MB, so it keeps all its headroom. With 43 cosigners, stacks earn at most the 32 MiB that any small state gets, and a follower's earn nothing. The script passes.

Headroom by the cosigners alone would have been simpler, but the replicas that do not lead would then take 500 MiB for nothing.

**Cost.** In an overload of a small registry, [12 to 22% fewer updates are saved](../overload.md#whose-fault-the-unknown-updates-were), in half the memory.

**What is left.** With hundreds of cosigners, connections can still make any replica take the headroom that its leader takes anyway.

**Test.** `TestClientsConnectionsEarnNoHeadroom`.
