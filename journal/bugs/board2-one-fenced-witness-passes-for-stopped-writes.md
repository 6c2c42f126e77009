# One fenced witness passed for stopped writes

**Found by** a model acting as tester of the fixes to the fence and to trustees' checks (`board2-one-fenced-witness-passes-for-stopped-writes`).

**How it showed.** A fence had reached 2 of 7 witnesses. `recover` and `trustee attend` said "WRITES ARE STOPPED already", and an intruder then had a forgery cosigned by the other five.

**Cause.** One flag stood for two facts. "Some cosigner shows a fence" is the right reason to look for a later epoch. It was also taken to mean that no quorum is left.

**Did a fix cause it?** Yes: that of [board-recover-says-nothing-is-stopped](board-recover-says-nothing-is-stopped.md). 0.18.0 passes.

**Fix.** `cosigners.WritesIn` counts the witnesses, and says unfenced, partly fenced or stopped. It replaces a count in `incident status` and another in `recover`. The screens, the stage, a rerun upkeep's message, and the trials that are skipped once writes are stopped all go by it. Of a partly fenced epoch, people are told that whoever has the log key may still write. An upkeep that fails while it sends its fence no longer says that writes have stopped.

The count believes a witness that shows the fence. To allow for all that may lie would take a whole quorum. Then a registry whose writes had really stopped could be refused by the trial of the largest record, with no way on.

**Tests.** `TestAFenceStopsWritesOnlyOnceTheOtherWitnessesAreNoQuorum` in `internal/e2e/board`, and `TestWritesAreStoppedOnlyIfTheUnfencedWitnessesAreNoQuorum`.

**Cost.** A fenced witness that is silent counts as one that may cosign, so people can be told that writes may go on when they cannot.
