# After `contact replace`, a theft by the removed key was classed as dependent

**Found by** a model following up earlier testers' leads.

**How it showed.** An intruder planted a contact, the trustees replaced all contacts, and the planted key then signed a transfer. Its verdict was that of an innocent change.

**Cause.** The judge took the zero key of a replacement for one more contact, so the holder's other claims stayed.

**Fix.** In verdicts of [version 4](../rules-4.md), a replacement ends the claims on all of that holder's contacts. The judge keeps the claims and notes the index,
since one replay judges old entries by old versions.

**Test.** `out-of-turn.txt` in `internal/replay/testdata`.
