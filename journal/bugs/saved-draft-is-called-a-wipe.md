# A saved draft was called a wipe when histories failed

**Found by** a model acting as tester of the fixes to the clients. No release had it for records or contacts.

**How it showed.** A `record create` draft was saved, and the record gained a field. Submitted again while no replica gave a history, it exited 1 and advised `--replace`, which would have wiped the field. `contact add` did the same.

**Cause.** `change submit` looks in a history before it objects, and took a failed search for one that found nothing. Bindings and transfers go the same way.

**Fix.** If the history fails, it reads the log since the draft, as `change withdraw` does. If that fails too, it says that the change may be saved, and gives no advice but to try again.

**Cost.** On a long log that can take several runs, each of which goes on from the last.

**Test.** `TestASavedDraftIsNotCalledAWipeWhenHistoriesFail`.
