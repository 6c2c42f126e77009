# A sale with neither flag dropped the assignments that a thief had hidden

**Found by** a model acting as tester of members' commands.

**How it showed.** A thief deleted two assignments and removed a contact. The holder sold the block, which seemed empty, and added that key again. The recovery restored neither the assignments nor the contact's role and details.

**Cause.** With no assignments in sight, `transfer` signed "drop". An add-contact replaces the contact whole. Both guards read the forged state.

**Fix.** A transfer drops assignments only if it is drafted with `--drop-assignments`. If some have appeared under one with neither flag, `change submit` stops until it is given `--keep-assignments`.

**Test.** `TestASaleWithNeitherFlagDropsNothingThatAForgeryHid`.

**Cost.** Such a draft can no longer be made to drop at submission. An assignment that is saved while it is on its way [stops it](signing-sale-takes-a-late-assignment-along.md).

**Not fixed: the contact** (`TestKnownIssueAddingAContactWipesRolesThatAForgeryHid`). No operation adds a contact and keeps what it has, so that needs new rules. Demanding `--replace` for every key that was ever removed would only move the loss behind a flag.

## Why no fix exists

This is of the contact, under rules 1 to 7. Take two logs with the same bytes. In one the holder signed the removal, and in the other a thief with its key. The command cannot tell them apart, and in the first it must leave the key only the roles that were asked for.

So it signs an add-contact, since nothing else of a holder's revives a tombstone, and perhaps some set-roles after it. Their stamps exceed the tombstone's floor, which exceeds the floor and the roles' stamps of the contact that was removed.
Without the removal they are therefore all still fresh, and an add-contact replaces the contact whole. The recovered contact is the same as in the first log. An add-contact that merges would need [new rules](../rules-8.md).
