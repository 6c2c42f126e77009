# Called to a second incident, `attend` said "Your part is done"

**Found by** a model acting as tester of the trustees' mailbox (`board-attend-leaves-at-the-second-incident`).

**How it showed.** A trustee left one recovery early, and within the hour started `attend` for the next. It reported the first one's end, and exited 0 without asking.

**Cause.** Any unfinished notes of under an hour sent it back to the closed epoch.

**Fix.** It goes back only if this trustee signed a record there, since it may have yet to vouch, and only if the new epoch's mailbox has no proposal. A signer who is called before the next proposal is posted looks the same as one who was killed, so that run ends by saying to run it again for a later incident.

**Test.** `TestTrusteesWhoLeftOneIncidentEarlyAreAskedInTheNext`, in `internal/e2e/board`.
