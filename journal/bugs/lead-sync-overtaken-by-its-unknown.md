# A step that a sync left unknown landed after a later sync

**Found by** a model following up earlier testers' leads.

**How it showed.** The second sync found nothing to do and exited 0. The delayed step then wrote the mistaken value.

**Cause.** `record sync` kept no note of what it had sent.

**Fix.** Each request's steps are noted before they are sent. The next run writes again whatever a noted step would undo, with a higher stamp.
Sending the old steps again was rejected: it would carry out a mistaken deletion, or publish a mistaken value, that might never have arrived.
It costs a synced write for each request, and some changes that alter no value.
It writes only edits of the file's columns, so empty cells overtake nothing: see [client-sync-restore-wipes-a-saved-edit](client-sync-restore-wipes-a-saved-edit.md).

**Test.** `TestStepLeftUnknownDoesNotUndoALaterSync`.
