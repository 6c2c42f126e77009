# Witnesses that turn slow get writes refused for two rounds (open)

**Found** by the `slow-witnesses` drill, which allows it. See [fault-drills.md](../fault-drills.md).

**How it shows.** If the quorum needs witnesses that take 6 s, writes are refused for about 25 s, though a quorum is in reach.

**Cause.** The first slow round looks like an outage, in which changes must be refused. `Watch.patience`, in
internal/replica/lead, then takes one long wait for an outage, and only two for a slow network. So the second round refuses too.

**No fix was tried.** Going by one wait would leave changes without their prompt refusal in an outage that follows another. The
missing fact is how long the answered calls themselves took, which the collector would have to report.

**Test.** `TestKnownIssueASecondSlowRoundStillRefusesWrites`.
