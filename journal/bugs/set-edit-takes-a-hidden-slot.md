# An AS set's new edit or page overwrote, by chance, one that a forgery had hidden

**Found by** a model reviewing [merges](../merges.md). Release 0.9.0 has it.

**How it showed.** A forgery hid an edit, and the holder's next one drew the same slot, up to 1 time in 128 for each hidden edit. The recovered set then lacked those members.

**Cause.** Slots and addresses are used again, and the forged state called them free.

**Fix.** The command reads the history of the numbers, and takes the place that has been free longest. That costs a history for each edit, and the edit fails while no replica can give one.
It is no defence against an intruder who uses up all other slots, or who trims the history, so a recovery now [tells of what is overwritten](set-edit-is-overwritten-in-silence.md). Three other ways were not built:

| Option | Against it |
|---|---|
| A field name that is never used again | A record keeps each removed row, so it would fill for good. Release 0.9.0 would show sets without those edits. |
| Go by the stamps of removed rows | A forged deletion or sale leaves no rows. |
| A rule that moves an overwritten edit to a free slot | Validity would have to know routing fields, and it does nothing for pages. |

**Test.** `TestANewEditSparesThoseThatAForgeryHid` and `TestANewPageAmongFewAddressesSparesThoseThatAForgeryHid`.
