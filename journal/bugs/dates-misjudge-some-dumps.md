# `reconcile` misjudges the age of some dumps

**Found by** a model tester of the fixes after release 0.18.0, as five leads. Each then showed in a Go test. One is fixed.

| How it shows | Cause | Caused by a fix | Test |
|---|---|---|---|
| Fixed: after a run by 0.18.0, a delegated file of the same date stopped. | That release keeps only the highest date of a line that it does not know. A delegated file of that date now passes. | Yes, 6f08c6ae | `TestADelegatedFileOfTheHighestDateIsNotOld` |
| The earlier of two delegated files of one day passes. | The header's serial is not kept. That needs a new stored fact. | No | `TestKnownIssueTheEarlierDelegatedFileOfOneDayPasses` |
| A file from before a run with no changes passes. So does any older delegated file in a registry from 0.18.0, until a run changes something. | Such a run [keeps no dates](../what-a-run-was-given.md). | No | `TestKnownIssueAFileFromBeforeARunWithNoChangesPasses` |
| A sound file stops, if it last changed between its own dump and a later one of another file of its class. | Its dates are those of a stale file. | Yes, 6f08c6ae, which stops the stale one | `TestKnownIssueFilesThatAreDumpedAtDifferentHoursStopASoundRun` |
| Catching up through old dumps stops at "a row" of the day of the run. | A wide free row has no record, so its transfer dates it. The state does not say whether a dump or a person called for that. | No | `TestKnownIssueCatchingUpThroughOldDumpsStopsAtItsOwnTransfer` |

The last two change nothing, and `--accept-loss newer-rows` gets past them. No fix of the open four was tried.
