# A feed dated its alarm at midnight

**Found by** a model tester of release 0.17.0, as `outside-feed-backdates-its-alarm`.

**How it showed.** The alarm was dated before an edit that the reader had seen, so a service that passes on only newer entries would skip it.

**Cause.** Entries that are no changes took the start of the day, so that they would not move. Two changes in one second had equal dates too.

**Fix.** An alarm has the time at which it was first raised. Entries are put in the order of the log, and each is dated at least a millisecond after the one before. An alarm waits for the notes of the changes before it. The warning of an overflow has the newest entry's date.

**Test.** `TestAReaderOfNewerEntriesLearnsOfEveryChangeCutAndAlarm` and `TestAnAlarmIsDatedAfterAWarningOfSilence`.
