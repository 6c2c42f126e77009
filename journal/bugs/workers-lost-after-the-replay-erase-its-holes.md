# Workers that were lost after a replay had finished erased its record of missing entries

**Found by** a model that stopped the workers' tests for 3 s at random moments, in search of flaky tests.

**How it showed.** A replay that had finished said "replaying on this machine alone", and did not. The log's tallies were gone: what each source gave, what was damaged or repaired, and the holes. By reading, an audit would then list no missing entries. That was not run on the real programs.

**Cause.** The coordinator went on watching its workers until it was closed, which is after the state is built. If the last one went in that time, it gave up, and `Close` dropped the tallies for a second replay that nobody made. Its own end of reading could fail the workers' spare scans, and so drop them all. 0.6.0 has the same code.

**Fix.** Once every shard has delivered, no work is handed out and no worker is missed. `Finish` settles why the coordinator ends, so `Close` drops the tallies only if `Finish` did not succeed.

**Test.** `TestWorkersLostAfterTheirLastRecordsCostNoTally`, seen failing.
