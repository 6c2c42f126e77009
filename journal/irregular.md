# Irregular changes

## The problem

Admission ran only at the leader. With the log key, a sale that had lapsed a year before, a sale without approval and a second
holder named ACME were all witnessed. The monitor said that all was well, and a recovery certified them without listing them. A holder
of one address logged 4,000 records under wide names, and another holder's lookups grew to 32 MB, which clients refuse.

## Options

| Option | Why not, or why |
|---|---|
| Make the conditions part of validity | A ruling on the registrar's key would void every innocent sale that it approved. Validity also has no clock. |
| Run `Admit` in the replay | It needs the whole state in order, and refuses things that harm nobody, such as conflicts. |
| Report them, and let the trustees decide | Chosen. Verdicts and roots stay as they were unless a ruling says otherwise. |

For a flood, the record cannot name each change: 4,000 `void` lines are 300 KB that every client fetches.

| Line | Why not, or why |
|---|---|
| A range of entries | The intruder interleaves the flood with honest changes. |
| The root of a list kept elsewhere | Every replay would need that list, and losing it would stop them. |
| A range, in which irregular changes are voided, with exceptions | Chosen. It needs only the log. The conditions thereby become a specification, and so cannot change silently. |

These were weighed by reasoning. Only the chosen ones were built.

## What had to be got right

- **Doubt is not in the rules.** Whether an honest leader could have logged a change depends on which forgeries the replicas had applied,
  which nobody knows. It is a cautious guess from the skipped changes (`verdict.Doubts`), used only to draft the exceptions. So it can improve
  without changing any certified root.
- **Voiding makes other changes irregular.** Void a rename, and the newcomer who took the freed handle is a duplicate. What to take is therefore
  settled on the first replay, and the line gains exceptions until it takes nothing else.
- **The line must not act twice.** A later ruling that voids a clerk's appointment makes the clerk's approvals irregular, and an old line would
  then void them. So it acts only for its own recovery, and the quarantine keeps its effect.
- **A crowd must be in one place.** Lanes and shares were chosen by name, and are now chosen by smallest covering prefix. An edit pays one comparison of sizes.

## Wrong guesses

- That only a hostile change starts a record at part of its name. In the `takeover` history of 400,000 changes, 100 innocent records did, because a forgery
  had supplied the rest of their numbers. They already have a verdict, so they are not listed. That leaves an intruder up to 32 such records at each prefix.
- That the generator wrote nothing irregular. `takeover` gave 100 members a handle that a hidden enrolment had taken. The later holder was the innocent one,
  which the log cannot show. The manual now warns of it, and the generator uses a look-alike handle.
- That the last checkpoint before a transfer dates it. On an idle log that can be hours early, so the first checkpoint after it is used where witnesses cannot have thinned it away.

## Checks that are harmless to skip

These parts of admission make no change irregular.

| Check | Why skipping it is harmless |
|---|---|
| `conflict`, `superseded` | The holder's keys signed that very change, and it overwrites only what has a lower stamp. |
| `bad-value` | Answers show such a value as a remark. A routing field or an `other-registry` that admission refuses does not count. |
| `overlap` | The holder could cover the same numbers with assignments. In exports, a holding's record that has facts comes before one that has none. Both parties sign a transfer that cuts an assignment. |
| `lockout`, `unusable-key` | The manage keys could as well hand the holder to a key that they throw away. |
| The rest of `custody` | A holder that the custodian still signs for is still marked. A holder's manage keys may add any key, and a second claimant needs the registrar. |
| `rules-version` | Before version 5 a merge replaces the record, as any creation by those keys would. Only trustees can bind keys. |
| `no-contact`, `no-record`, `document`, `half-order`, `stolen-key` | The change alters no answer, or the trustees signed it, or the stolen signature is discounted. |

## The search for swollen answers, at release 0.14.0

A proof shows every record on its path, and clients refuse one of over 8 MiB. So each replay weighs the state that it ends with. If the buckets on one path
that have a record of over 4 KiB (1 KiB for IPv6) take more than 1 MiB together, it goes over its entries again with only those buckets' records.
It lists each change, other than an order, that admission's limits on a path would have refused, and goes on as if that change had left the records alone.
A transfer that cuts several records must fit with all its cuts together. Voiding all that it lists therefore brings the path back within the limits.

The search has a counted allowance, which grows with the log. Past that, it looks only at paths that end over 2.5 MiB, and lists each later change that may have grown them. Some of those may be honest, and a resumed audit may list fewer.
