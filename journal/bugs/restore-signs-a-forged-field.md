# A sync signed a thief's field, which then survived the recovery

**Found by** a model acting as tester of the clients and connectors. It came with a fix, and is in no release.

**How it showed.** A thief forged `abuse-mailbox` and deleted one address of the record. The member's routine sync restored the record, with that field. The recovery set aside both forgeries, and the value stayed.

**Cause.** A restoration repeated every field that it had read. A rival of a late edit signed the present value too.

**Fix.** A sync signs only what its file gives. A restoration that would remove another field is refused, and names it; the other rows are saved. Markers replace rivals of edits: see [equal stamps](../equal-stamps.md).
Two tests had required a field with no column to be repeated, which is the bug, and now require the refusal.

**Test.** `TestSyncSignsNoValueThatItsFileLacks` and `TestRestoringNamesTheFieldThatItWouldRemoveAndStopsNoOtherRow`.
