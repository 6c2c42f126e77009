# A short break of the link ended a backup, or `verify --log`

**Found by** a model tester of release 0.19.0, among [its leads](../leads-0.19.md).

**How it showed.** After a break of 0.1 s either command exited with status 1, and had to start again. The backup blamed the data.

**Cause.** Both have one copy to read, and made each request once or twice in quick succession.

**Fix.** `direct.ThroughBreaks` makes a request to a host that has replied again, until that request's own time is up. A reply goes on where it broke off, if it begins as before. A longer outage still ends the command.

**Test.** `TestAReadingGoesOnThroughBreaksOfItsLink`, `TestABackupOutlastsABreakOfItsLink`, and the last case of `TestRecomputingCatchesRootsThatTrusteesSignedInError`.
