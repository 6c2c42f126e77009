# A replica that was slow once cost a round that only it held

**Found by** a model acting as fixer, from three tests that failed on a starved machine.

**How it showed.** A replica took over 3 seconds to say what it held. `recover` offered to give up the witnessed round, and named no source as unread.

**Cause.** Replicas got 3 seconds to open and 10 in all, once. They are no sources, so that a dead one holds up no ruling.

**Fix.** If a replica ran out of time, and no ruling gives up what is sought yet, they are asked again, with 30 seconds to open and a minute in all.

**Cost.** A replica that hangs adds 30 seconds to a refusal, or twice that where entries are missing. Runs under the ruling take no longer.

**What stays.** A replica that is slower still counts as gone, since the intruder may run it. Its URL or disk can be a `--source`, which is waited for.

**Test.** `TestAReplicaThatIsSlowOnceCostsNoSavedEntry`, seen failing.
