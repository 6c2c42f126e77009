# After a leader's restart, a key that a colleague removed unseen is added again (open)

**Found by** a model acting as tester of the fixes to signing. No fix has been tried. The README's [known issues](../../README.md#known-issues) name its test.

- **Kind:** LOSS
- **Promise:** U23.
- **Trigger:** As member-own-change-hides-a-conflict, with a restart between the two drafts. The control has none.
- **Got:** The add-contact is saved.
- **Cause:** `rules.Overlooked` is only in memory. The state needs new rules to keep it.
- **In 0.11.0:** Yes, even with no restart.
