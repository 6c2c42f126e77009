# Attending: one command for a trustee

**The problem.** By the manual of 0.16.0 a trustee ran two commands and handled five files, and compared 64 digits by telephone. The record's screen had 58 lines and 16 hexadecimal strings, and did not say whether it was what had been agreed before the fence. [The mailbox](mailbox.md) carries the files now. This entry is about the program that reads it for a trustee, and may believe none of it.

## Shape

One goroutine gathers facts: letters, files, the check's news, the person's answers. `attendance.Next` turns them into a step, and is pure. Nothing remembers a stage, so a restart, a latecomer and a trustee who mixes files with letters need no code of their own. The replays run in the background, through the same `Standby`, `Review` and `Decide` as `trustee check`.

A script of stages (wait, check, ask, wait, check, ask) was the other option. It was not built: each stage would have needed its own handling of a new draft, a rival and the epoch's end.

## Which draft

| Option | Why not |
|---|---|
| The newest letter | A stolen operator's key always has the last word. |
| A numbered list to pick from | People pick without calling anyone. So the list shows no words, and they must be heard. |
| Type the first three words | That is 39 bits, and the thief sees the true proposal and may vary its own reason freely. |
| **Type all ten** | Chosen. It is needed only with rivals, or after a question was withdrawn. |

After one yes, drafts by the same drafter's key are followed with no typing. Any other needs its words, even if it is alone in the mailbox, since the thief can overwrite the commander's slot between the two questions.

Two rules for rivals failed on paper. If a named draft hides all others, a thief replays the old proposal in its own slot, and the trustee waits on that for ever. If each new rival interrupts, a flood keeps the question off the screen. So a new rival is asked about only while the named draft has no question of its own.

## A yes must not fall on another question

- A terminal's input is flushed after the screen is written and before the question. A reader that runs all the time would hold a line over the flush, so one runs only while a question is open. A pipe is read in order.
- The fence's question stays up even when colleagues have fenced and the record has come. Otherwise a slow fourth trustee's yes would sign a record that appeared a moment before. The record is checked meanwhile.
- After a withdrawn question, the next is the one for the words, which `yes` does not answer.

## The second screen

"Nothing has changed" rests on the quarantine's root, the ruling, the keys and the members' order. A comparison of the two texts would miss whatever lies beyond the five holders that are named. The first version printed all keys and the whole effect again after any change: 45 lines for one more stolen block. Now it prints only the differing lines, and a whole part only if that was never shown, or its ruling or order differs. An unchanged record takes 16 lines.

## What the tests found

- **The first screen missed the theft.** A waiting check stopped at the newest note that mirrors show, and they get a round's note only with the next round, or never from an intruder. It said "0 changes undone" for a sale in the last round. It now puts that note together from the cosigners, as a sitting does. That asks each of them once more, so only a turn with a new ruling does it.
- **A check never got ready if the ruling gave entries up**, or if only the commander's receipt proved the head. With files, people had signed the fence regardless. With `attend` nobody would have been asked.
- **A wrong guess:** that mirrors show a new epoch once it opens. They do so only once replicas serve, so every `attend` hung. It asks the witnesses now.
- Repeating the tests showed two rare faults. A kill just after the fence's signature lost the note of its screen, so that is now written first. And a `Standby` that was started again while it still saved its progress crashed.
- `cosigners.Learn` waits out a frozen cosigner while an epoch is fenced, which delayed the exit by 20 s. A poll for statuses, which needs only a quorum, now comes first.

## What a second reader found

- **A yes could still fall on another draft.** Words that had once been typed outranked a withdrawn question. So a thief who replayed the commander's earlier letter had its question put up in the same instant. The property test had the same exception as the code.
- **"Nothing has changed" was said of four changes:** more irregular changes kept, other entries given up, a base that was to be dropped, and an upkeep's newer version. The first two had been tested only for whether the ruling spoke of them at all. The fence's screen now notes the count and the version.
- The opposite too: a record's own audit does not miss the entries that it gives up, so the second screen said that they were no longer given up.
- One mirror that said "closed" hid the advice to go on by hand, and made every trustee poll all cosigners twice a second. It now takes more mirrors than are spare.
- Bad letters shared one limit with all other notices, so a flood silenced those.

## What a third reader found

Two tests now search for what readers had found by luck. One edits every field of a proposal, a fence and a record by reflection, and wants the words and the screens to differ, unless the field has a stated excuse. The other runs three real sessions under random letters, files, kills and answers, by people who may answer long after they have read. It found no false signature.

- **The first screen still missed the last round, if the proposal had no ruling.** The empty ruling looked like the one that was awaited, so a trustee who had started early was ready at once, and read "Nothing is undone". A turn that awaited the ruling now counts for no screen.
- **After a no, the record was compared with the draft that had been refused.** So the very keys that the trustee had objected to went unsaid. It is now shown whole.
- More went unsaid: further revived changes, further changes that a stolen key approved, a cut that was not made, and the version. The first screen left out which entries a ruling may give up, verdicts that it adopts, and a registrar's details.
- **On an idle log, ready trustees could count as stale for ever.** Each posted the note with which its audit had last grown, and a colleague who started later had a newer one. A test hung on that once. Each turn's note is now posted.
- The random sessions stalled when the commander turned to a draft that the trustee had passed over. To ask again would let a rival interrupt for ever, so the screen now says to restart.
- A start in a fenced epoch waited 20 s for a frozen cosigner, who may be the only one to know the next record. That wait now runs beside the session, which starts again in any epoch that it finds. In one run on a loaded machine, the record's question came after 2.5 s with a witness frozen, and 4.1 s with a mirror too.

## Numbers

A generated history of 1.5 million changes, with 28 of 40 witnesses up, on loopback. Three `attend` and one `trustee check --wait` ran side by side on 8 cores, three times, with answers typed ahead.

| From the record's file at the commander to | Seconds |
|---|---|
| its arrival through the mailbox | 0.22 to 0.28 |
| `attend`'s signature | 0.59 to 0.80 |
| the signature of `check`, which reads that very file | 0.33 to 0.39 |

On an overloaded machine the last two were 0.6 to 2.0, and 0.3 to 0.7.

A trustee behind a link of 64 Mbit/s was killed half way through a download of 171 MB. It fetched 191 MB in all in one run and 180 MB in another. Killed at the fence's question, it fetched 0.2 MB and asked again after 0.8 s.

## Left as it is

- A thief who keeps overwriting the commander's slot keeps withdrawing the question. The commander then posts under a trustee's key, or sends the file.
- A proposal that asks for the fence at once does not wait to learn whether its record will be the first of version 3. The second screen then lists that as a change.
- A run that finds the epoch already open cannot know whether it is late, or early for the next incident. It finishes the last one only if its directory followed that within the hour, and otherwise says that it is over, and waits.
