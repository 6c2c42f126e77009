# Very many revived changes could not be decided on

**Found by** a model fixing the replay without the ruling, from a lead.

**How it showed.** A ruling revived 450,000 changes. The findings listed 262,144. With those under `revive`, the recovery was refused for 187,856 more, and listed none of them.
With all agreed to, no trustee could give `--revive` for them: the command line was too long.

**Cause.** The list took the first changes, decided or not. `--revive` took only indexes.

**Fix.** An undecided change takes the place of a decided one in a full list. `--revive @FILE` reads the indexes from a file.

The lead's other half is no bug. A record with 450,000 `void` lines is refused before it is drafted, and the error says to rule the key stolen, which takes one line.

**Test.** `TestChangesThatAreAgreedToDoNotCrowdOutTheUndecided` in `internal/audit`, and `TestIndexesMayComeFromAFile` in `internal/cli`.
