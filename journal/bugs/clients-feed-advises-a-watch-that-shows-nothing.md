# The command that a feed advised showed nothing of the past

**Found by** a model tester of release 0.17.0, as `clients-feed-advises-a-watch-that-shows-nothing`.

**How it showed.** A feed warned that many edits might hide a change, and advised `cadastre watch ID`. That exited 0 with no event.

**Cause.** A watch without `--from` starts at the present.

**Fix.** Every notice names one command, with `--from 0`.

**Test.** `TestAReaderOfNewerEntriesLearnsOfEveryChangeCutAndAlarm`.
