# The log key could save a forgery past a running monitor

**Found by** a model acting as tester of the recovery.

**How it showed.** Each witness was led to sizes of its own after the forgery, and no alarm came.

**Cause.** The monitor followed the largest tree that enough witnesses list. With none in common, it saw nothing new.

**Fix.** A size that more witnesses than may lie have reached, and that the monitor has not reached 3 s later, starts an audit. So does one witness's after 30 s, since a survey ends with the quickest quorum. Only the size is used: the checkpoint may be a liar's.

**Test.** `TestWitnessesWithNoTreeInCommonDoNotBlindTheMonitor`.
