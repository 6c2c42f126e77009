# After `reconcile`, an imported set's name led to another set

**Found by** a model acting as tester of the formats and their standards.

**How it showed.** The dump gained `AS64500:AS-TRANSIT` beside `AS-TRANSIT`. The old name then gave the new set's members, and both filters were empty.

**Cause.** The new set took the full name under which the old one is stored, and the stored alias still pointed there.

**Fix.** While the dump has the old name, a set of its full name is refused, and the old set stays.

**Test.** A case of `TestReconcilingKeepsWhatTheDumpStillHas`.

**Cost.** The registry cannot have both sets.

**Still open.** If the old database renames the set to its full name, an export goes on writing the old one.
