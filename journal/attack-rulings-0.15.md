# An attack on rulings, cuts, lapsed sales and notices before 0.15.0

A model that had written none of it read the changes, and used them on real registries, one of them run by 0.14.0.

## Found and fixed

Each test was seen to fail.

| Slip | What happened | Test |
|---|---|---|
| `audit` or `recover` is given a second file with only `irregular`, or `give_up` as the manual shows it | That withdrew the tried ruling, and the theft was certified with status 0. Only `{}` or another ruling on changes does so now. | `TestAFileThatRulesOnNoChangeWithdrawsNoRuling` |
| 0.14.0 tries a ruling, and the upgraded monitor runs before `recover` | The only trace of the ruling was replaced. | `TestARulingThatAnEarlierReleaseTriedIsNotForgotten` |
| A trustee tries a ruling, and checks a record that has only part of it | The check said nothing, unless it had `--wait --ruling`. | `TestATrusteeIsToldThatARecordLacksTheRulingThatItTried` |
| A first guess at `--stolen` is still on the command line when a dispute dates the theft earlier | The dispute was shown as taken, with its own start and status 0, while the earlier sales stood. The first such run is now `OVERRULED`, and later ones say which flag decides. | `TestAFlagLeftOnTheCommandLineOverrulesNoNewDisputeInSilence` |
| `change again` of a change that a standing one had followed | It overwrote fields, deleted a record and removed members of sets, with status 0. It now asks for `--replace`. | `TestChangeAgainUndoesNoLaterChangeUnasked` |

A record has one index for all its fields, so that last check also asks in some harmless cases, as when a buyer edits what its seller has just repeated. To ask at every overwritten value would teach holders to add `--replace` to each command, so values that the notice's earlier changes gave are passed.

## Checked

- With their code taken out, the tests failed for: the refusal of a change that was voided by name or is not the holder's, a transfer's date and assignments, a record that fell in part, the note on erasures, and handles in rulings. Several were taken out at once.
- The random test of repeated changes has no reverse delegation, which an earlier bug's scene had. `TestRepeatedRoutesAndDelegationsDoNotRefuseEachOther` has that scene.
- A notice of 0.14.0 verifies with its drafts, and `rule`, `explain` and `notices` take its directory.
- Enrolments cannot crowd an allocation out of the findings, since each operation has an equal share. That was read, and not run at scale.

## Left

- **A lapsed sale in thinned checkpoints.** To date it, a witness would have to store that it cosigned nothing between two retained checkpoints, which is a new stored format. A running monitor raises the alarm, and a recovery still needs a decision on the sale. It stays a [limit](../docs/limits.md#audit-and-recovery).
- **Read, and not reproduced: a branch in a hole.** The witnesses vouch for the 10th longest checkpoint that a source *claims* to agree with, and nothing proves that the nine longer ones extend it. A source with false stored hashes, together with a lying witness that lists the branch, may so get a branch among the cuts.
- **Read, and not reproduced: a false alarm.** If ten witnesses were down from before an honest sale until after its expiry, and the others have thinned that time, a new audit takes the sale for late.

Both were [later reproduced and fixed](attack-second-0.15.md).
