# A ruling is what people decided

## The problem

Five testers' scripts ended with a theft or an unapproved sale certified, though the replay was right. A ruling came from a flag, a file, an earlier draft and the last audit, which were merged a piece at a time. The commands that amend it predicted what the replay would do. Two facts were missing: where a decision came from, and whether one that is gone was taken back.

## What was chosen

| Question | Answered by |
|---|---|
| What does this run ask for? | `recovery.plan`, which is fixed before the first step. `intent.json` says whether the flag gave the decision on irregular changes. |
| Was a decision taken back? | `tried-ruling.json`, which has each file's last version. Only an edit of that file, or `{}`, takes a decision back. |
| Did a void do what was asked? | The replay under the amended ruling, in `CheckVoids`. |
| Is a change within some times? | Its whole period, and not a search's span. |
| Is this file the last incident's? | The certified rulings, in `CheckIsNew`. |

A file that has the same name counts as edited if it keeps any decision, or has other items in each list that it had, apart from what it reverses by name. So a mistyped key can be replaced, and a theft deleted, but `{"keep": [20]}` cannot be written over a theft. One case remains that no program can tell from a correction: a file with one theft, written over by a file with another.

Both notes only gained optional fields, which earlier releases ignore.

## Options that lost

None of these was built. Each failed on a scene of the tests.

| Option | Against it |
|---|---|
| Count `"keep"` as no ruling | The same answer can be `"void"`, a stretch, or a second theft. |
| Let any audit replace the tried ruling | The manual says to audit again with the decision, so the side file would pass. |
| Refuse every file that lacks a tried decision | Each correction would need a withdrawal, and would end `recover --wait`. |
| Let a later file reverse an entry by naming it | A stale copy that still excepts a voided theft would pass. |
| Never inherit `--irregular` beside a file | A resumed run would drop the draft that trustees are signing. |
| Never leave out a void | One failed copy, logged before an honest change, would stop `--rule void` on all that a thief's key signed. |

## The test

`TestARecoveryCertifiesJustWhatPeopleDecided` runs the real commands: 4 seeds of 14 steps, among `rule`, `explain --rule`, disputes, edits, side files, replayed copies, kills and redrafts. A model of a few lines says which exit status each step must have, and which sales must stand after it and after the recovery. All four seeds fail on the programs of 0.18.0. Thinned dates have a test of their own, since a witness takes an hour to thin.
