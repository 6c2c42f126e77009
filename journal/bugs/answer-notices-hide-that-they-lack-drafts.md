# `notices` succeeded though it had left drafts out

**Found by** a model acting as tester of notices, by reading. The model that fixed it reproduced it.

**How it showed.** One chunk of the log was in no source that answered. A notice then lacked the drafts for two roles that a contact had lost, and `notices` exited 0. Drafts of very old changes go the same way.

**Cause.** Both searches of the log gave up at an unread entry, so that the notices would still go out, and told nobody.

**Fix.** The notices are still written. The command then fails, names the entry, and says to run it again with `--source`, which gives the drafts. They cannot be offered without the entry, since it may be the one that ended them.

**Test.** `TestNoticesThatMayLackDraftsAreWrittenAndFail`, seen failing. It covers the search for roles; the other needs 4 million entries, and shares the report.

**Cost.** Such a run exits 1, and prints no list of the files that it wrote.
