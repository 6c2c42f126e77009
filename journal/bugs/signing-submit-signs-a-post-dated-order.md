# `change submit --key` signed a post-dated order when no replica answered

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** The command exited 3. The silent replica and the file both had the signatures, and the order later undid a newer one.

**Cause.** It stopped only at a stamp that was proven false, and signed one that it could not check.

**Fix.** No key signs there until the stamp is proven, unless a recovery has voided the change.

**Test.** `TestSubmittingSignsNoStampThatIsUnproven`.

**Cost.** A draft for another registry that is submitted with a key exits 1, and not 2.
