# In an outage, one lying witness stopped every alarm for a lapsed sale

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** Two of seven witnesses were down, and one showed no dates. A sale was logged twelve rounds after its expiry. `audit` exited 0, and the monitor went on. No release had this bug.

**Cause.** [The fix for stalled rounds](engine-stalled-round-saves-a-lapsed-sale.md) alarmed only if a whole quorum showed that earlier rounds were late.

**Fix.** It also alarms if more witnesses than may lie each cosigned ten checkpoints between the expiry and the sale. A leader sends a witness only its newest note, one call at a time, so no lag explains so many. That bound comes from reading the leader's code, for five replicas.
Dating a single earlier round by so few witnesses was rejected: paused ones cosign an old note late, which would bring the false alarm back.

**Test.** `TestLiarsAndAnOutageSilenceNoAlarmForALongLapsedSale`.

**Cost.** At a lapsed sale, the monitor fetches all the dates. It first took only those of a million entries, [which was too few](verdicts-long-round-hides-a-lapsed-sale.md).
