# A sale with neither flag dropped the assignments that a thief had hidden

**Found by** a model acting as tester of members' commands.

**How it showed.** A thief deleted two assignments and removed a contact. The holder sold the block, which seemed empty, and added that key again. The recovery restored neither the assignments nor the contact's role and details.

**Cause.** With no assignments in sight, `transfer` signed "drop". An add-contact replaces the contact whole. Both guards read the forged state.

**Fix.** A transfer drops assignments only if it is drafted with `--drop-assignments`. If some have appeared under one with neither flag, `change submit` stops until it is given `--keep-assignments`.

**Test.** `TestASaleWithNeitherFlagDropsNothingThatAForgeryHid`.

**Cost.** Such a draft can no longer be made to drop at submission. An assignment that is saved while it is on its way [stops it](signing-sale-takes-a-late-assignment-along.md).

**The contact needed new rules,** since no operation added a contact and kept what it had. Under [version 8](../rules-8.md#put-contact), `contact add` does: `TestAddingAContactKeepsRolesThatAForgeryHid`. Demanding `--replace` for every key that was ever removed would only move the loss behind a flag.

## Why no fix exists

This is of the contact, under rules 1 to 7. Take two logs with the same bytes. In one the holder signed the removal, and in the other a thief with its key. The command cannot tell them apart, and in the first it must leave the key only the roles that were asked for.

So it signs an add-contact, since nothing else of a holder's revives a tombstone, and perhaps some set-roles after it. Their stamps exceed the tombstone's floor, which exceeds the floor and the roles' stamps of the contact that was removed.
Without the removal they are therefore all still fresh, and an add-contact replaces the contact whole. The recovered contact is the same as in the first log. An add-contact that merges would need [new rules](../rules-8.md).

Nor can the recovery or the audit choose. A holder may add the key as an editor because it forgot the other roles, or because it now wants only an editor. Both logs have the same bytes, and the second must not get a manager back. Only the holder knows.

## The notice drafts the grants

So the holder is asked. If a contact was written after a fallen removal or revocation that is not seen to be the holder's own, `notices` follows each of its roles and its details through the log (`notices/wiped.go`).
A notice of format 8 then proves the entry that gave what an addition left out, and has a draft that grants each such role. It cannot offer a role that the key never had. A role that the holder revoked, before or after, gets no draft.

**Test.** `TestANoticeDraftsTheRolesThatAddingAHiddenContactWiped`.

**Cost.** In that case `notices` reads the whole log before it writes any notice, which was not timed at full size. Only programs from 0.14.0 read that holder's notice.

**Left.** The roles are gone until the holder signs. Details are only named, since a draft has no document. Nothing is said if part of the log is in no source, or if an order replaced the contacts.
