# A feed did not say that a recovery had cut the log

**Found by** a model tester of release 0.17.0, as `clients-feed-hides-what-a-cut-gave-up`.

**How it showed.** A saved removal of a key was lost in a cut. It vanished from the feed, whose news was that of a recovery which undid nothing.

**Cause.** The feed had one text of its own for every recovery.

**Fix.** It prints `client.Notice`, as a watch does, which names each branch and hole. If the record gives anything up, the title says so, and the text says from which entry on earlier news has no effect. An entry after a cut is no longer dated by the one that had its index.

**Test.** `TestAReaderOfNewerEntriesLearnsOfEveryChangeCutAndAlarm` and `TestAnEntryIsNotDatedByOneThatWasCut`.
