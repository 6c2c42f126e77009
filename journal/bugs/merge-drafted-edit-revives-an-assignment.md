# A drafted edit revived an assignment, and a deletion still stopped other orders

**Found by** a model acting as tester of [the fix that made such drafts merges](suspect-q59-deletion-stops-an-order.md).

**How it showed.** A member drafted `record edit` with no key. An earlier draft then deleted the assignment, or a sale dropped it and the numbers came back. The edit was saved, and made the record again with one field. No release has that.
And as in 0.12.0, a holder's key stopped an order by deleting its record, if the order was `record edit` with `--holding` or `--at`, `route add` or `route remove`.

**Cause.** Nothing signed told such a merge from `record create`. Admission demanded a live record even of an order.

**Fix.** The merge empties the field `only-an-edit`, and the leader admits it as an edit. For an order, a tombstone will do in place of a live cell. A name that never had a record is still refused.

**Test.** `TestAMembersDraftOfAnEditRevivesNoAssignment` and `TestADeletionStopsNoOrderOnAHoldingOrOnAPart`, both seen failing.

**Cost.** The draft shows one more emptied field. A leader of 0.12.0 or earlier ignores it, and so does a recovery's replay.

**Still open** (`TestKnownIssueDraftedEditsOfAnAssignmentMustKeepTheirOrder`), until new rules tell such an edit from a merge. Of two such drafts of different fields, the earlier is refused once the later is saved. 0.12.0 saved both, if they were orders or had one head. Validity ranks merges so, and admission cannot change that.

## Why no fix exists

This is of a draft that may become an order, under rules 1 to 7. It must outlast a deletion, or the holder's keys could stop it, and for an assignment only a create-record does. It must keep the other fields, so it is a merge.
Every merge names the field `-merge`, and so two merges of one record always compete: validity refuses the one with the lower stamp once the other is saved. Equal stamps do no better, since a change must exceed them.
A plain edit would do for a member's key, but the operation is fixed, and reviewed, before anyone knows who will sign. A member who drafts with `--key` gets one.
