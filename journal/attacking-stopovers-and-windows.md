# Attacking stopovers, a bounded copy, and the program for Windows

The real programs ran against two staged histories: `board` with 1.2 million changes, and `stolen-keys` with 1.5 million and 900,000 records, whose state needs a reference file within 700 MiB.
No check gave a wrong answer.

## What was mended

| Fault | Fix |
|---|---|
| A stopover came before every waypoint. After a wide ruling's check was stopped early, a narrower ruling fetched the log from there, and not from its last sixteenth. | The later of the two serves. |
| [Untried changes were fetched a tile at a time](bugs/untried-changes-are-fetched-a-tile-at-a-time.md). | Whole chunks. |
| Any file in the directory whose name began with `stopover-` was deleted. | Only the two exact forms are. |
| Under Wine, as on exFAT, replaced reference files kept their names while they were open. Real Windows should refuse to remove such a name again, after a wait of 2 s. | Saved states are moved aside first. That refusal was not seen, since Wine 8 does not make it. |

## What held

| Tried | Outcome |
|---|---|
| 24 random rounds of up to three kills or interrupts, over seven records with wider and narrower rulings and exceptions. Between runs a stopover's files were flipped, cut, swapped or removed, the cores and memory changed, or 0.17.0 took the directory. | The screen and the findings equal those of an unbroken 0.17.0, but for times, sources and the line that says what was taken from the directory. |
| Seven rounds, most on a record that gives up entries, through a node that in turn withheld them, gave them and flipped bits | As an unbroken check. A record that gives up what can be read is wrong, also from a stopover past the hole. |
| A link that fails for a third of the log | The stopover before the hole stays, and is used. |
| `attend`, killed ten times with a large state | It goes on under the ruling that it had noted, and shows the fence that an unbroken one shows. |
| A sitting, killed three times | The same base and statement as 0.17.0's. |
| A stopover of another registry | It is passed over. |
| `copy.unkept` flipped and cut; then every mirror's disk damaged where the copy had no room | The same findings; then the audit names the missing entries. |
| Under Wine, in folders with spaces and letters beyond ASCII: `attend --offline` from the pass to the record, an upkeep with three trustees, a second command in one directory, and kills in mid-check | All as on Linux. |
| The console's test, with a program that echoes the passphrase | It fails, so making the terminal raw left it as strict. Unchanged, the tests under Wine passed three times in three. |

The port's changes were read for their effect on Linux. Locks, renames, syncs and modes are the same calls. Saved progress must now be a regular file.

## Left

- If the sources lose entries before a stopover, a check that goes on from it still recomputes the record, where a new one cannot. So does one with saved progress: a trustee vouches for roots, and not for copies.
- A stopover takes a state's room while the replay may need it. On a disk of 300 to 850 MB both 0.17.0 and this program failed, and said why. At 1,000 MB one run of this one failed, and one that went on from a stopover passed. 0.17.0 was not run there.
- On Windows a crash can exit with status 2, which a member's script takes for a refusal of a change that may be saved. Go's runtime fixes that number, so only a second, watching process could change it. That was not built. Go 1.26 ends a crash on macOS by a signal.
- Not tried: a cut or another branch after a stopover, a proven revival, and a stopover on a base. The tests have the last.
