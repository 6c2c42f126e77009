# What would need a version 8 of the rules

None of this is built.

## An add-contact that merges

[No command can keep](bugs/member-sale-drops-hidden-assignments.md#why-no-fix-exists) the roles of a contact that a thief removed and the holder added again.
Give add-contact a flag. With it, a live contact gains the roles that are named, keeps the others, and keeps its details unless new ones are given. Elsewhere it is an add-contact like any other. `contact add` sets the flag unless it is given `--replace`.

### A tester's verdict on the add-contact that merges

This is on paper only. It ends that loss, but is not safe as written.

- **It can restore a power that the holder meant to withhold.** A holder who sees that a manager is gone, and adds the key again as an editor, gets a manager back from the recovery. That should be listed in its notice.
- **Freshness must go by part.** If the merge needs to exceed the whole contact, or raises its floor, it supersedes the grants and revocations that it was to keep.
- **Claims and rank must follow the named roles.** Today an add-contact ends all claims on the contact, and as an order writes all three roles' subjects.
- **The flag must be readable by older watches.** A merge of records is a field for that reason, and add-contact has no fields.

The proof that rules 1 to 7 allow no fix was not refuted.
