# A ruling is what people decided

## The problem

Five testers' scripts ended with a theft or an unapproved sale certified, though the replay was right. A ruling came from a flag, a file, an earlier draft and the last audit, which were merged a piece at a time. The commands that amend it predicted what the replay would do. Two facts were missing: where a decision came from, and whether one that is gone was taken back.

## What was chosen

| Question | Answered by |
|---|---|
| What does this run ask for? | `recovery.plan`, which is fixed before the first step. `intent.json` says whether the flag gave the decision on irregular changes. |
| Was a decision taken back? | `tried-ruling.json`, which has each decision that was tried. Only a person takes one back, by its name. |
| Did a void do what was asked? | The replay under the amended ruling, in `CheckVoids`. |
| Is a change within some times? | Its whole period, and not a search's span. |
| Is this file the last incident's? | The certified rulings, in `CheckIsNew`. |

A decision is taken back by `--take-back NAME`, by a step of `rule` that names it, or by the opposite `--irregular`. A file's path and likeness count for nothing. `Draft.Loses` says what is gone or weaker: a theft, a later start, an exception that is new or gone, a void, a keep, a narrower stretch. An earlier start is no loss, unless the later one was a postponement. What was taken back is remembered, so that a stale copy cannot bring it back. `audit` and `rule` warn, since they decide nothing, and `recover` refuses. A list of over 20 has one name, which is its hash.

Both notes only gained optional fields, which earlier releases ignore.

## The first fix guessed

It (93cea305) took a file at the same path for an edit if it kept any decision, or had other items in the same lists (`Draft.MayBeEditOf`), and took an empty ruling for a withdrawal of everything. Within the hour a tester had five more thefts or unapproved sales certified, and one honest sale undone: by a moved file, two stale copies, an empty list, a date, and a withdrawal. Each could have had a special case. The missing fact was whether a person meant a decision to go, which no file shows. `rule` itself writes `{}` when it holds every dispute back, so even that file says nothing.

The price is one more flag for each correction by hand, a mistyped key included. An edit that loses a decision ends `recover --wait`.

## The second fix compared names

It kept the names of what was taken back, and beside them each theft's start. Whatever a run of `rule` added or lost counted as named by a step, also if a dispute did it. A tester found ten faults, of which the fix caused four and left holes for four. Three took only plain use: a repeated `rule --accept` brought back a void, an exception or an earlier start.

The missing fact was what a taking back forbids. `ruling.TakenBack` is now a ledger of that: a key is not stolen, or not before some entry; an entry is not voided, kept or excepted; a stretch reaches no further than this. `ReversedBy` asks what a draft does to that key or entry, whatever its items are called. Disputes are filtered by the ledger before they amend a draft, so only a flag can lift a retraction. A postponed start is a retraction too, which replaced the noted starts.

What `"irregular": "void"` undoes is in no file, so the replay notes it, and a keep of such an entry is a loss. To count every new keep would have cost a flag for each doubtful change, which `"void"` leaves on purpose.

Two wrong guesses. To mark a theft as postponed whenever any tried ruling began it earlier made a second run of `rule` write another file than the first; a start that its own file already had is now left alone. And a theft that is taken back must take its `"disowned"` entries along, or the repeated dispute voids them by name.

A retracted void bars only a void by name, since a change may also fall with a theft (b0e9f35e). That mended two finds, and caused two.

## The third fix notes why

The ledger did not know why a void was taken back, and it guessed when. Three facts replace the guesses.

- **What stayed.** A retracted void names the thefts of the ruling that replaced it. A file does not say who signed an entry, but a dispute does, so `Spared` can then tell a void that gave way to a theft from one that went to let the entry stand. A theft that is dated by a time, or a note of 0.19.0, tells nothing, and the dispute is `OVERRULED` with the flag that decides.
- **When a disowned entry was let go.** That is when it leaves `"disowned"`, in whatever order the edits come, or loses an exception that it no longer needs. While a file still lists it before the start, the file fits no log and decides nothing.
- **What `recover` refused.** Where a refused file contradicts an earlier one, it asked a question and decided nothing.

Weighed and not built: to ask the replay whether the entry still fell (a side file's audit would answer for the real one), one flag for "some theft began earlier" (true in every incident), and the thefts in each retraction (voids times thefts; they are stored once).

Not guarded: `"genuine"` and `"disowned"` may be deleted from a theft that otherwise stays, and a `--take-back` of only some of one ruling's lost decisions is not remembered.
A stale copy that lacks a disowned entry counts as letting it go, which at worst makes its dispute `OVERRULED`, or has `recover` ask after a later start.

## Options that lost

Only one of these was built. Each failed on a scene of the tests.

| Option | Against it |
|---|---|
| Count `"keep"` as no ruling | The same answer can be `"void"`, a stretch, or a second theft. |
| Let any audit replace the tried ruling | The manual says to audit again with the decision, so the side file would pass. |
| Keep `{}` as a withdrawal, for `audit` alone | It names nothing, so it also drops what its user has forgotten. |
| Name a key by its first 16 digits (built, and failed a test) | A key that was mistyped in a later digit had the same name as the right one. |
| Take back by key or entry alone | A flag left on the command line would cover the next weakening too. |
| Let a later file reverse an entry by naming it | A stale copy that still excepts a voided theft would pass. |
| Never inherit `--irregular` beside a file | A resumed run would drop the draft that trustees are signing. |
| Never leave out a void | One failed copy, logged before an honest change, would stop `--rule void` on all that a thief's key signed. |

## The test

`TestARecoveryCertifiesJustWhatPeopleDecided` runs the real commands: 4 seeds of 14 steps, among `rule`, `explain --rule`, disputes, edits, side files, replayed copies, kills and redrafts. A model of a few lines says which exit status each step must have, and which sales must stand after it and after the recovery. Between steps come slips (stale copies, moved files, files written over, empty files, withdrawals), repeated disputes against what was taken back, side files, and at the end a second incident. All four seeds fail on 0.18.0, and on the first fix. Thinned dates have a test of their own, since a witness takes an hour to thin.
