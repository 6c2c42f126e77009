# Leads after 0.19.0

What the testers of this release and of its fixes suspected, and had no time to show. The testers were models. Each note is of the code that its tester had, so later fixes may have ended some:
look in [the bugs](bugs/README.md) first. The scripts that they name were not kept. The leads on [the rewind](rewinds.md) matter only if it comes back.

## The core

Seen once or twice, with no script:
- A mirror that was away logs `the archive is complete` at its start, while it is behind, and again later (erased.py away-down). Operators discard copies on that line, so a new mirror with a mirror's backup as seed may say it before its upkeep.
- A second replica on a running one's directory had not exited after 3 s, on a busy machine. No harm showed.
- 720 enrolments of 256 contacts each, sent at once, got only `unknown` for 27 s. Other writes were not timed meanwhile.
- After all replicas return on old or empty disks with 300,000 entries, writes took up to 19 s to resume.

From reading only:
- An order whose contact's copy is logged may be called saved inside a group, and then be turned into `not-an-order` (submit.go, `conclude`), with the rest of the group saved.
- `Server.save` and `pursue` drop members before groups are worked out; client/sender.go resends subsets likewise.
- An old site that returns after a restore on new machines gives two Raft groups with one log key. Holds and progress were not tried so.
- A running mirror whose directory is deleted may go on cosigning until its daily check.
- `recover` and `upkeep` with different subsets of trustees can split their ledgers so that neither record gets a quorum.

## Clients and connectors

- `history 12345`, for a holder with a numeric handle as LACNIC's have, lists AS12345 and exits 0, with no word of the holder. `watch` and `holdings` take the holder. Group A2.
- WHOIS shows an imported holding's own `org` again, as `remarks: org: ALPHA`. The export does not.

- An `aut-num` that the import leaves out as an orphan, or of another source, still joins a set by `member-of` (importer/object.go fills `autNums` first).
- Two imported routes with one prefix and origin, and different `max-length`, become one with no loss named.
- `Bundle.Check` counts changes, and the parser counts sets' pages too, so `change bundle` can write a file that nothing reads.
- A passphrase's file in UTF-16 with no byte order mark still locks a key. With `CADASTRE_PASSPHRASE_FILE` set, `key protect` cannot change a passphrase, and exits 0.
- On Windows a printed command falls back to single quotes, which cmd.exe ignores, so `&` in a spreadsheet's cell would run. No Windows program was run.
- A change that a second recovery sets aside further keeps its Atom id, so a reader is not told again.

Q18 (a full `shown`), the rest of Q17, Q21 with `--afresh`, Q22 over 2,000 changes, Q31, Q32, Q53, Q68, Q69. A watch on a slow link. The page. A load on several replicas.

## The operator's tools

- An outage during the trial before the fence may hide a ruling's refusal. `auditLive` (recovery/trial.go) treats `missing-entries` as no reason to stop, and sets `hasRead`. With keys at hand, and mirrors back for the roll call, it should fence on an untried ruling. It also checks `--member-key` against the state with holes. Read only.
- `ReopenAfterOutage` looks only at the first hole, so a true hole before an outage's hole prevents the retry. Read only.
- `backup --from URL` ends at a short break of its link with "no true copy is at hand; restore a peer or a backup", which blames the data (6 of 6; exit 1, so safe). `verify --log` also ends at a break of 0.1 to 0.6 s (5 of 6), but names the cause.
- With two split records, `recover` says `no-quorum`, "Bring more witnesses online", with all of them up. It does not point to "Two records for one epoch". Seen in each run.
- Can a trustee whose trust file has the losing rival sit or attend again after the recovery? Not run.
- `attend` does not exit if it is restarted after the epoch has opened, sometimes (1 of 18 trustees, after 9 s). Not traced.
- A check from a base, in a directory that a wider ruling used, had another `calendar` and other dates than a new directory (probably pilot-late-sitter-misdates-entries).
- `otherCopies.release` leaves `fetcher` and `finder` alone. No file stayed open in two scenes, but a seed whose documents come only from directories' packs was not examined closely.
- Not tried: false bases, a cut after a stopover, full disks under `attend` and upkeeps, mirrors with fast clocks (thinning), logs long enough for `replayOnAllCores`.

## Rulings, first round

- Seen once: after the thief lifts a range, `contact grant KEY transfer`, which the new refusal advises, is saved, and the recovery takes that role away again. Sales that the key signed would fall too (not run).
- Seen once each: where the thief lifted or stripped a range and the holder then put or granted the edit role after a put, the key has no range after the recovery.
- `audit` accepts the last incident's ruling without a word; only `rule` and `recover` refuse it.
- `recover`'s warning "the signed record does not have the ruling ... recover again with it" leads to the new refusal if that ruling shares a theft with the record (read).
- Process substitution gives every ruling the path /dev/fd/63, so all count as edits of one file (read).
- `explain`'s remedy (`notices.Innocence`) and `Notice.repeat` are still two rules for what may be signed again. They should differ on an edit that a stolen key and a good key both signed (read).
- After 10,000 junk keys in a flood, a planted key that no legitimate holder ever had is not heeded, so gives no lead (read).
- `change sign`, offline, with a trust file from before the upkeep that appointed the trustee, and a stamp that the file proves, would sign unasked (read: member/stamp.go, last line of `checkStamps`).
- 93cea305 committed internal/incident/explain/key_acts.go.orig, which is still tracked.
- **A3 was only read**: I ran no flood, base or hole.

## Rulings, second round

- Seen: `audit` with an empty ruling gives no warning and no names, though `recover` refuses it. Deleting a file's only theft hits this.
- Seen once: a thief that took an honest key's digits as its handle and then renamed itself gets past de0e61c4. `explain key:OLDHANDLE` answers for the honest key, with no word of another reading. Not run with `--rule`.
- Seen once: if a ruling voids the squatter's enrolment, `key:holder:HANDLE` "names no key", though the refusal still calls it a handle.
- Seen once: a start that was postponed by hand under 0.18 is moved back by the next `rule --accept`, exit 0. 0.18 kept no trace, so it needs an upgrade step.
- Seen once: in a directory of 0.18 with an unsigned record under "void", a file with "keep" is accepted. Same cause as rulings3-earlier-directory.
- Seen: after a signed record overrules a tried void of its exception, the next recovery asks for `--take-back stolen:K@N` of a theft that is certified. It works, but reads like giving the theft up.
- Read: `genuine` and `disowned` can vanish with no loss, so a stale copy followed by a moved start reverses them.
- Read: `--take-back` with only some of the lost names takes nothing back, and is not remembered. A mistyped name is never reported.
- Read: a voided PURCHASE that its buyer had withdrawn is still offered. So, probably, is a lapsed or unapproved sale that is also dependent.
- Not run: `revive`, `give_up`, lists of over 20, floods, kills, load.

## Floods, bases and the mailbox

1. Findings of a flood that 0.18 wrote: the new `explain` lists a proven forgery under "Valid if signed again", and drops its key from `leads:` (run: flood.py). It is the documented upgrade step, and a new audit mends it. But `checkMarks` knows that the marks are absent, and says nothing. It could refuse or warn.
2. With a fence at 1 of 7 witnesses, a replica's log flaps between "refusing writes" and "accepting writes again" within 30 ms, and changes are saved or refused by chance (seen, not pursued).
3. With `--drop-base X` in the proposal, `attend` still starts from X (seen). A false state there would give WRONG after the fence.
4. A false base that leaves no other gives the same false "CHANGED: version" as board2-hole-changes-the-records-version (seen).
5. After going back to the earlier draft as told, `recover` warns that the record lacks "the ruling that was last tried" (seen; redraft.py).
6. In a recovery after an earlier flood, the fence's screen still says "The log was flooded" (seen).
7. `verify --log` does not wait out a 4 s outage: exit 1, with a true message (seen).
8. By reading: for an offline key `ToCountersign` has no `me`, so even a signer starts before the bare-quorum base.
9. By reading: `Arrived` makes an hour-old reply fresh if a slow mirror shows it after an older one.

1,000 witnesses; a full chain; wrong clocks; `--replica-config`; typing words at a terminal; thinned dates from a v1 cache; a monitor's supply of pieces.

## Nodes and erasures

Seen once:
1. An idle registry whose witnesses cannot write says `ok`, and `status` exits 0, until the first change, which ends `unknown` (scenes.py full W). An idle refresh needs no write.
2. A replaced key joins again after a recovery if the leader that signed its replacement was itself replaced, and the list has only that second edit (scenes.py partial). The journal states the condition; the notes' "stays locked out" does not.
3. With a missed `--deliver` and a lost erasure, `recover`'s last message names only the erasure, and says "replicas can start". The missed seed is only in an earlier line.

By reading:
- `readList` skips a damaged item of `documents/withheld` in silence. Unlike `erased`, the log cannot give it again, so a new replica from that seed would serve the document.
- An intruder's 32 KiB of junk replacements is carried first into each new list, so at the next recovery `FormerReplacements` cuts off the true ones.
- `remindReplicas` waits for all replicas, so one that hangs delays the others' reminders.
- `onceInformed` refuses signed reads of the public log too. I found no caller that this stops.

Not run: a holder that refuses orders; the alerts' rules; 40 witnesses; the checkout's recorder.

## Members' commands, imports and the page

- `record create` beside `record sync` mixed a record, both with exit 0 (once). `change submit` of a creation takes no turn.
- After following AFRINIC's file of 2026-05-05, a refusal named "a row of 20270110", the day of the run. So catching up through old dumps in order may stop needlessly. Not isolated.
- By reading: two delegated files of one day are equally new, since the header's serial is not kept.
- By reading: a registry from 0.18 keeps no delegated date until a run changes something, so an older file passes until then.
- By reading: `Skips` stops sound files of one class that were dumped at different hours, if the earlier one changed between the two dumps and not since.
- 0.18's `reconcile` on a new registry zeroes `Newest` in the per-file lines (seen), and keeps the two new fields. By reading, a new run then stops needlessly if its delegated file has the date in `Reached`.
- The wider phone pattern (`212 555 0100`) can stop a `reconcile` of data that an earlier release imported. The import's notes have no upgrade step for it. LACNIC's file is not affected.
- A passphrase that is sent to the prompt with CR LF gives "the two passphrases differ"; 0.18 made the key. Arrows and Ctrl-W are now part of a passphrase.
- The page reads all records inside a block to edit the block's own `descr`: with 20,000 assignments, 2 s to review and 4 s to sign, on loopback.
- A forged WHOIS or RDAP answer in wording 13 gets exit 3 from `verify`, not 1. 0.18's `verify` gives exit 1 for genuine new answers.

The page's Changes, Verify, disputes and ageing; notes across a recovery; releases before 0.18; passphrase files in UTF-16.

## Watches, feeds and dates

- An upgraded follower moves old feed entries' dates by up to 8 ms, so a reader by date may repeat the newest few once.
- A feed cuts an addition of 4,000 members to an AS set after about 800 ("cut short"), so the last member is nowhere in it.

- headfile.Locked calls `replaceKnown` after `update`. A long-lived client that is stopped inside the lock, after `loadUnsaved`, takes the touched head for known, and misses the mark until it next accepts a head.
- The mark does not raise `min=`, so a replica that is one round behind is refused rather than asked to wait.
- `checkGroups` takes any 404 for a later release (peer.ErrNoSuchCall also means "still starting"), and any other HTTP error for 0.14.0, whose message would then be false.
- The overflow notice has one id a day, so a reader by id is not told of a second flood that day.
- A feed says "members added" by the change's words, even if a later stamp overrides it.
- Positions that 0.18.0 stored from `--from INDEX` lack sold numbers, and its first watches never listed routes. The upgrade table advises `--relist` for neither.
- Not tried: watches resumed from 0.18.0's positions, damage to old chronicle files, kills inside a ring's pair.

## The second rewind

- With every mirror merely stopped, `trustee check` passes a needless rewind (misc.py). I did not compare that with an ordinary cut, or read all its warnings.
- trust/head.go:110 says that every answer is of the floor or more, but `checkAnswer` takes any tree that the log key signed. `place` counts a liar's answer within *K*, and `CheckHead` does not. `liar.py` is inconclusive: its answer never reached the record.
- A record rewinds if any `lost` hash is the blank's. In an epoch of the old kind, with old witnesses, the log key can get such a hash cosigned. An ordinary hole there could not be given up. Not run. This one is in the form; a cut should get round it.
- Rival openings, read only: a witness that leaves a rival should answer with *E*'s head, and so not count.
- A vouched base that conflicts with *K* is not a rival.
- A later hole that hides only the right-hand one of two blanks may bring the false bad upkeep back in this release.
- A hostile drafter can add an `abandoned` line for a backup's tree to any cut, which bars a later rewind to it. Not run.
- Not tried: the page, `attend --offline`, a closing record of version 1, and nodes killed during a rewind.
- lives.py, 18 seeds: 9 and 12 lost a backup as in the false rival. 13, 14 and 16 stopped since the script wants a cut to be offered. Seeds 1 to 9 ran with a wrong flag for the sitting. No reader failed otherwise.
