# Witnesses that turn slow get writes refused for two rounds (an accepted limit)

**Found** by the `slow-witnesses` drill, which allows it. See [fault-drills.md](../fault-drills.md).

**How it shows.** If the quorum needs witnesses that take 6 s, writes are refused for about 25 s, though a quorum is in reach.

**Cause.** The first slow round looks like an outage, in which changes must be refused. `Watch.patience`, in
internal/replica/lead, then takes one long wait for an outage, and only two for a slow network. So the second round refuses too.

**A fix failed** (d9a10b0f, taken back in 9f773f72). An outage holds up one step of a round, so a round that was slow in both steps counted as two slow waits. That passed as a scenario, and changed nothing on running replicas. Leaders resign during the first slow round, and the one that saves it inherits the escrowed note, so it waits for one step only. That looks like an outage which ends 6 s into its turn.

Going by one wait would leave changes without their prompt refusal in an outage that follows another. Not tried: a probe that starts late in the first wait, which returns with the others after an outage, and later among slow witnesses.

**Test.** `TestWitnessesThatStaySlowGetNoWriteRefusedAfterTwoRounds`. The first two rounds are [a known issue again](core-slow-witnesses-get-writes-refused.md).
