# With a needed witness that took 6 s, an upkeep fenced the epoch and could never finish

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** Writes were saved until the fence. Every run then said that too few of the next witnesses had stored the holds. No release had this.

**Cause.** [The list had to be handed on](ops-upkeep-after-restore-drops-the-pause.md) within 6 s, and each run began again.

**Fix.** The handing on belongs to the keeper, and not to the request. The next run waits for the same one.

**Tests.** `TestUpkeepThatIsRunAgainOutwaitsSlowWitnesses` in `internal/replica/holds`.

**Cost.** With such a witness the command must be run twice, as on 0.11.0.
