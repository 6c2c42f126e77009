# A holder kept a route past a deletion order that trustees signed with 0.11.0

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** Upgraded staff drafted it without `--whole`, and submitted it. A route that was added meanwhile stayed.

**Cause.** The [refusal of a deletion by name](signing-deletion-order-is-outrun.md) was made only where a trustee's key signs. No release had this bug.

**Fix.** `change submit` makes it too, if a quorum of trustees has signed.

**Test.** `TestSuchAWipeIsNotSentOnceTrusteesHaveSignedIt`.

**Cost.** The trustees sign a second draft.

**Left.** If 0.11.0 also submits the draft, it is saved as the edit that it shows.
