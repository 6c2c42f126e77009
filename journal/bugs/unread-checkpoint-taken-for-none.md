# A copy whose checkpoint or version could not be read counted as read

**Found by** a model acting as tester, by reading; reproduced by the model that fixed replay-passing-errors-called-missing.

**How it showed.** A node that answered 503 for its checkpoint, and an archive of a later version, were not among the unread
sources. So a `give_up` could be offered that kept less than they held.

**Cause.** Opening a copy dropped those errors. A directory's unreadable checkpoint or epoch record went the same way.

**Fix.** Each leaves the copy unread. Only a 404, or a file that was looked for and is absent or damaged, means that there is
none. A node that fails to send an epoch record is not taken to be at the
end of its chain: a backup says so and stops.

**Test.** `TestANodeThatFailsToShowItsCheckpointIsUnread`, `TestAnArchiveOfALaterVersionIsUnread`,
`TestARecordThatANodeFailsToSendIsNotTheEndOfItsChain`.
