# What would need a version 8 of the rules

None of this is built.

## An add-contact that merges

[No command can keep](bugs/member-sale-drops-hidden-assignments.md#why-no-fix-exists) the roles of a contact that a thief removed and the holder added again.
Give add-contact a flag. With it, a live contact gains the roles that are named, keeps the others, and keeps its details unless new ones are given. Elsewhere it is an add-contact like any other. `contact add` sets the flag unless it is given `--replace`.
