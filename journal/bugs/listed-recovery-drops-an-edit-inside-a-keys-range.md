# A recovery took a key's edit role, and its saved edits

**Found by** a model tester of release 0.17.0, as `listed-recovery-drops-an-edit-inside-a-keys-range`.

**How it showed.** A thief lifted a key's range. The holder's own program then gave that key the transfer role by a put-contact. The recovery left it with that role alone. It is Q28.

**Cause.** A put-contact adds to an unlimited editor's roles, and replaces those of a key with a range. The recovery put the range back.

**Fix.** The leader refuses a put-contact that does not name the edit role of a contact which has it, as `contact add` already did. That needs no new rules. One that was logged before keeps its meaning.

**Test.** `TestNoPutContactIsSavedThatARecoveryWouldReadAsTakingTheEditRole`. The script cannot set up any more, since its put-contact is refused.
