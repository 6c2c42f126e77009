# A running `attend` was told that it would see the next proposal, and did not

**Found by** a model acting as tester of the fixes to the fence and to trustees' checks (`board2-running-attend-is-deaf-after-a-rival-record`).

**How it showed.** Two records split the cosigners. Trustees who had left `attend` running were told that they saw proposals for one of them. The commander followed that one, and nobody was asked, with writes stopped.

**Cause.** Once it has learnt of a record, `attend` only waits for the epoch to open, and read no mailbox.

**Did a fix cause it?** The wait is old. The false advice came with the fix of [ops2-attend-is-stranded-on-the-rival-record](ops2-attend-is-stranded-on-the-rival-record.md).

**Fix.** Once it has seen a rival, that wait also reads the next epoch's mailbox, and a proposal there starts a session. It does not start one at once, since the epoch may still open, and `attend` should then exit.

**Tests.** `TestARunningAttendIsAskedAboutTheRecoveryThatSettlesARivalRecord`, in `internal/e2e/board`.

**Cost.** An offline key needs a pass to read that mailbox, so its `attend` starts the session at once, and stays even if the epoch opens.
