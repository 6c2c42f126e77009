# Trustees could not sign routes in a bundle that was refused under `--replace`

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** They were told to draft it again with `--whole`, which `route` lacks.

**Cause.** `change submit --replace` wrote the note `replaces` on every change, and the [refusal of a deletion by name](signing-deletion-order-is-outrun.md) goes by that note. No release had this bug.

**Fix.** The flag leaves the notes of a change that writes a holding's fields by name.

**Test.** `TestSubmittingWithReplaceLeavesABundleFitForAnOrder`.

**Cost.** If such a change needs `--replace`, each submission needs it until the change is saved.
