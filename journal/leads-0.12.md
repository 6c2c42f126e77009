# Leads from the testing of 0.12.0

Models acting as testers of 0.11.0, or of the fixes in 0.12.0, left these. Each comes from reading, or was seen once, and a later fix may have ended it. Reproduced bugs are in [bugs](bugs/README.md) and the [known issues](../KNOWN-ISSUES.md).

## Leads from testing the cluster's fixes

Not reproduced, unless a line says so.

1. **Reproduced, by design:** a hold is now confirmed while a replica of 0.7.0 remains. When that leads, the held sale is saved. 0.11.0 refused the hold. The changelog must say that upgrades start from 0.11.0.
2. **Reproduced, a recorded cost:** with the mirrors down, and two of three replicas restarted, every `pause` fails after 20 s (0.11.0 confirmed it). The message is "no leader finished this in time", and not the one in pause-confirmed-before-a-lost-round.md.
3. **Seen:** the new `holder bind` fails against replicas of 0.11.0 ("no replica of release 0.11.0 can prove"). It needs an upgrade step.
4. **Seen once in two runs:** lib-record's `wrong-filter`, at a follower just thawed after an upkeep and a recovery (`-from OLD -faults upgrade-storm,hold,upkeep,roster,shift,recovery`). It may be the recorder pairing an old filter with a later checkpoint.
5. untold-witnesses-hide-an-upkeep remains if the mirrors too were replaced and never told. A resume or release in such a closed epoch is still confirmed, and then lost. **That was shown, and is [fixed](bugs/cluster-resume-confirmed-in-a-closed-epoch.md).** In the first case, no node that the replica knows has the record.
6. 0.11.0 takes `operators v2` for damaged, and dates bare keys afresh, so going back can revive a stolen key. A key that 0.11.0 dated wrongly keeps that date after the upgrade.
7. A keyless leader does not scout, so if only it is cut off from the witnesses, an upkeep is refused until it restarts. It also hands on no list of an earlier epoch.
8. `nextLostRound` may rebuild an upkeep's round from a copy of the record with other signatures.

Gaps in the fixer's notes with no script of mine:

9. suspect-q06-replaced-key-comes-back is open, and has its own script.
10. A witness of 0.7.0 under a record of version 1 keeps no holds (Q12).
11. A change outside a held range ends its route or set. The manual promises only changes that overlap it.
12. A replica on which 0.11.0 compacted between two dropped rounds waits or exits.
13. A replica that has run since before a recovery still serves, with the fence's warning. `keepSurveying` sets `sawRecovery`, which nothing reads by then.
14. A follower goes on surveying, but sets `surveyed` after a failure (LEADS-record 2).

From b-cluster (only read, but for 15):

15. Lead 4 is very likely cluster-thawed-follower-serves-ended-routes.
16. A new leader of a fenced epoch confirms no pause if the mirrors take over about 5 s. The message blames an earlier change.
17. A thawed follower that is slow to catch up may serve old RDAP and WHOIS as healthy for 5 s. Try a thawed replica too. **Shown for a replica, and [fixed](bugs/cluster-thawed-replica-serves-old-answers.md).** The slow follower was not tried.
18. `Keeper.keep` waits in `offerToNext` for the next epoch's witnesses. If they are down, no pause is confirmed, even once a rival record names others. **Read again:** a refusal in a fenced epoch, which ends when the rival is logged. Nothing confirmed is lost.
19. `completeSurvey` gives mirrors 500 ms, so with far ones `mirrorsHeard` and `mirrorsBelow` are never true.

## Leads: storage and the operator's tools

### From reading, unless said otherwise

- A seed of a later epoch, or a newer trust file, makes a replica or mirror with a full disk exit at its start (`Archive.adopt`, `Mirror.followEpoch`). Seen once, at a replica with a recovery's seed.
- `adopt` copies only the latest verdicts of a backup, and a backup has no certificate. Mirrors seek both only at present peers, and "the archive is complete" covers neither. So they could be lost with the dropped mirrors, if the new ones start only after the record. **The verdicts: shown and [fixed](bugs/restore-drops-older-verdicts.md).** The rest is untried.
- `replacedMirrors` ignores `--dial`. Its finder is built once, from the stored chain, which may not have the new epoch yet.
- `takesV2` does not ask new cosigners for their version once the registry is of the new kind, and the roll call does not check a cosigner's role. Either gives a fence and then an epoch that cannot open.
- After a fence, an upkeep in a new `--dir` that only wants to reopen with the same roster is told "nothing would change".
- A replica that keeps `--await-seed` from its recovery, and loses the disk with both `--dir` and the seed, waits for ever, though its peers could fill it. One whose `--seed` has expired exits on an empty disk.
- Epoch records, certificates and a replica's verdicts seem to be checked only at a start, and not daily (C30). **Shown and [fixed](bugs/records-and-certificates-rot-until-a-restart.md).**
- No erasure reaches the documents in a recovery's seed, which stays on each replica's machine. X46 does not list it. **True, by reading:** the limits now list it.
- `backup --to` a fresh ext4 mount point would be refused for its `lost+found`.

### Tried, and held

Random sequences on 4 witnesses, 3 mirrors and 3 replicas, of 2 to 4 minutes each: wiped, old, mixed and damaged directories; upkeeps, with faults between fence and record; recoveries; replacements; backups and restores; pauses.
After each step: writes resume, every node catches up and has every document and certificate, and the pause is right.
Eleven runs went to their end: four plain, two with full disks, three that upgraded from 0.7.0, one on 1.16 million entries (with a resent old change, and history), and one after a hole.
Others ended early on the harness's own mistakes. There was little concurrent load, and no record of clients' reads was checked. Not tried: 0.8.0 to 0.10.0, TLS, failing fsyncs, partitions.

## Leads on 0ec11e6a, 5d6d96c4 and eab466ff
Passed: notices, verify, history and watch with 300 lookalike ids, over two recoveries; a contact's late removal of pages. No load or kill run was made.
All below is from reading.
1. Notices are bounded by count, not bytes: 10,000 lookalikes and 10,000 own forgeries of 64 KB would pass the 1 GiB of input.MaxEvidence.
2. No test reaches `notices` going on after a failed letter (the author admits it); I found no way to fail one. It then prints no list of those written.
3. `--accept` names a path, not content, and overrides every ground. A later file under the same name is taken by "the same --accept flags".
4. A held file names one other party for each key and one for all its voids, never a suspect, and that party gets no line of its own in questions.txt.
5. (Shown and fixed: disputes-borrowed-registrar-key-hides-a-theft.) Untried: the same with the key of an honest buyer.
6. Merging a confirmation turns a theft's `since` into `from`.
7. "A shorter replace frees those" is not true of pages that an order wrote, or of a replace by order.

## Leads: documents and erasures

From reading, and not tried, unless said otherwise.

- The author's admitted gaps that have no script: an address that is false in a node's own trust file is vouched for; a statement that 0.11.0 stored, or one edited after `draft`, can name a future entry, and mirrors now share it; padding stays on disk; a stalling mirror can hold a feed for 15 s; an unmounted seed directory counts as having answered (`Dir.packs` takes ENOENT for empty); a restored mirror serves passed-on data for up to a minute; an audit blames sources after a voided, passed-on erasure; over 1,048,576 absent documents.
- A damaged file in a mirror's `erasures/` is never fetched again, since `learnFrom` only stats it. Peers stop reading that mirror's list at it. **[Fixed](bugs/documents-retired-trustee-revives-erased-data.md).**
- "The archive is complete" does not wait for the dropped mirrors' statements.
- A mirror no longer serves in packs the documents of a branch that it set aside. A recovery that takes that branch needs the mirror's directory.
- A dropped mirror that never gets the record answers 403, which keeps its successors `filling`.
- Neither `recover` nor `upkeep` seems to ask, before its fence, whether moved mirrors prove their addresses. A leader logs nothing that names an unproven address (seen).
- `/archive/identity` signs, and `/erasures/signed/DIGEST` serves a file, without taking a turn.
- Seen, also in 0.11.0: with one frozen mirror, `erasures draft` and `send` each take over 5 minutes. The result is right.

### Tried, and held

lib-record, with all nodes upgraded from 0.11.0 in a shuffled order: `-staff -erasure -faults upgrade-storm,restore-mirror,roster,recovery`, 3 runs, 0 violations in 34,652 operations.
A mirror replaced at the same URL. A recovery with no mirrors, `--deliver` and 12 MB of evidence.

### From reading 877ef7e2, 405d5af2 and 5170d047 (not tried)

- A leader should refuse a document at admission while too few mirrors prove their addresses. That would replace the check at the start.
- `erasureKeeper.learn` waits for all its peers, now dropped ones too. One that hangs may stretch "within a minute" to two.
- After two upkeeps in quick succession, the mirrors that the first dropped are not asked for statements.
- A replica with a full disk serves erased documents again once no current peer is in reach.

## Leads: importer, reconcile, record sync
1. Seen once: since b77f7498 a killed sync leaves its unsent steps noted too. A `--prune` rerun with a shorter file logged a create and a delete for each of 6,000 rows that were never sent (22,000 changes; 0.11.0: 10,000). The result is right, but those ranges become public.
2. Seen once: `reconcile later.manifest` stops at any deletion and advises an end mark, which a manifest does not carry. By reading, with `missing-objects` it then deletes what the import left out. **Open:** a manifest does not record what was left out.
3. Seen once: reconciling the registry's own export raises alarms for a claimed holder whose row had no object (`source`, `organisation`). Compare X48 and pilot-reconcile-alarms-on-a-true-dump. **No longer shows:** `TestARegistryOfRowsAgreesWithItsOwnRPSL`.
4. Not tried (author's notes): a hold that begins in mid-run refuses reconcile's restoration, or a sync's row after its deletion. **Shown for reconcile:** late-hold-ends-a-route.
5. Not tried (author's notes): a set renamed to its full name is exported under the old one. A cut dump passes the founding import (X48).
6. By reading: an older file still undoes a return to the pool of numbers that were added after the founding. The state does not tell such a return from an addition.
7. By reading: with one of several marked dumps left out, or all of them for objects written since the import, only a large loss stops the run.
8. By reading: `dump && echo '% end of dump'` after a dump with no last newline joins the mark to the last value. **Shown and fixed:** end-mark-joins-the-last-value.
9. By reading: a set that moves to a held AS number is deleted at the old one. A left-out set that has lost a page is placed again with fewer members.
10. By reading: syncs read their file before their turn, and turns are not in order, so of two that wait the older file may win.
11. Seen once, at dc5e01a0: sold numbers with no record are dated by the day of the run. A backlog file that sells them again stops as "older".
12. Seen three times: a row is split with no sale, and one part is too large. The other part and its route wait in every run (as the manual says).
13. Seen once, also in 0.11.0: a claimed holder's imported set or domain that `--accept-loss routing` leaves out raises an alarm, though the dump has it. **Shown and fixed:** members-left-out-object-is-an-alarm.
14. By reading: `stuckBehind` scans all stuck deletions for each creation, again for each batch. A hold on a very large renumbering may be slow.
15. By reading: a sale cuts a route that spans rows, and a hold in the unsold row refuses its successor. The transfer does not wait. **Shown and fixed:** late-hold-ends-a-route.

## Leads of the last tester (6fa8c5ac): read, and not run

1. `sender.send` recomputes ties only between batches of 1,000, and `restore` undoes only deletions. So the edits that remove a row's reverse domain should be lost under a late hold, as its route is. **Does not show** after late-hold-ends-a-route.
2. A dump that joins routes *and* changes their origin, beside a hold, leaves the unheld part with no route. 3a398ded chose that, and the manual does not say so.
3. (Fixed: last-doubt-lets-trustees-sign-a-deletion-by-name.) `FitsAnOrder` needs the unsigned note `replaces`, which "a program that signs a file may drop". Without it, a deletion by name passes as an order.
4. `change submit --replace` of 0.11.0 may still write `replaces` on a bundle's routes, which the new program then refuses as an order.
5. 92750119: if `pending.turn` cannot be made or touched (a full disk, or root's file after `sudo`), a waiting sync calls a live one stopped. That is only a refusal.

Run, and held: an order by name that 0.11.0 saved comes back `saved` from the new `change submit`.
Not done: any run against 92750119, and load under faults.

## Leads on members' clients

Seen on the programs, with no script:

1. (Fixed: leads-on-members-clients.) `change submit BUNDLE --key registrar.key` writes the registrar's signature into the file, even if every change is refused. Whoever gets the file back can use that approval later. By reading, a single refused change's file is left alone.
2. `transfer --all` joins adjacent allocations: two /24 holdings become one /23 (`Client.Held` gives their union).
3. (Fixed: leads-on-members-clients.) `change withdraw BUNDLE` of transfers that are saved already ends "Saved 2 of 2", status 0, with only a general caution. It never calls `precheck.NotSaved`, as the single form does.
4. Two syncs that restore one record at one head make the same marker, and the later waited for the earlier's slow request (10 s). By reading they share one `.batch` and its lock, so a stopped run would block the next for good.

From reading:

5. (Fixed: leads-on-members-clients.) `--receipts DIR` names files by index. After a cut the indexes are used again, so a new receipt replaces the only proof of a change that was given up.
6. (Fixed: leads-on-members-clients.) A sync's guard rests on `seq`, which is the clock. If that is set back between two runs at one head, the late step outranks the later run.
7. (Fixed: leads-on-members-clients.) A sync does not read `.change` notes, so a late `record edit` from the same memory can undo one that found the cell right.
8. (Fixed for a note that does not parse.) `pending/` has no checksums. `Pending.Has` skips a damaged note, so `change submit` would call a change in doubt refused.
9. (Fixed: leads-on-members-clients.) A bundle's status is that of its last failure, unless one is unknown. So a refusal hides status 4, and the reverse.
10. `formerHolders` reads 20 entries, so 20 set-aside changes can choose whose history a lost handle shows.

Tried, and nothing new found:

- 23 commands, each with its reply lost or its request never delivered. They were run again, sent from their files, and sent with an added signature: after an upkeep and restart, a change of trustees, and a recovery. An unsent order whose trustee was replaced stays at status 3 (Q112). The dates in `history` were right. An upkeep after the recovery was refused, since the harness's operator key was the old one, so that order is untested.
- About 320 random series of syncs, with late and reordered steps, split records, orders and two keys. Only unlisted records without `--prune` changed afterwards, twice, after an earlier run had created them in mid-run.
- SIGINT and SIGTERM during a submission give status 3.

Load: 2,376 edits and syncs in 4 minutes, on 3 replicas and 7 witnesses, with 35 kills or pauses of nodes, an upkeep, and 294 killed commands. No saved change was lost, no edit was logged twice or after a refusal, and no read went back.

Not tried: partitions between nodes. The JavaScript example was only read.

## Leads from lib-record's runs on 0.11.0

None of these is confirmed.

1. **Damage under a running node is mended only at its next start, for records, certificates and verdicts.** The daily `Maintain` checks segments, documents and hints. `mendRecords` runs only in `Open`, and `keeper.whole` stays true, so `/archive/epochs/N` and `/certificates/N` would serve damaged bytes while the archive is "complete" (C30, C31). From reading. **Shown and [fixed](bugs/records-and-certificates-rot-until-a-restart.md).**
2. **A follower takes a failed survey for a survey** (`follower/cosigners.go` sets `surveyed` whatever happened), so one on an old disk with a stale upstream and slow witnesses would answer, and never stop (F5). From reading. It is the follower's copy of `record-old-disk-asks-once`.
3. **A power cut of the witnesses can take all of a young epoch from their rings.** Three followers then found no true seal before a forgery, and served nothing until the recovery. The manual allows "their last seconds"; the loss seems to reach back to the kernel's last writeback. Seen once. Near Q110. Such a follower also logs `current` at checkpoint 0:0.
4. **An audit exits 4 for a replica that is only still fetching its documents** after a recovery or restore ("284 documents lost or altered"). Seen twice.
5. **A restored replica may serve erased documents**, for as long as it serves stale answers in the two `record-*` finds on old disks (S8). From reading.
6. **One frozen mirror costs `recover` 20 s before the fence, and `verify --log` 30 s**, although two others have everything (R36 says seconds). Seen in each such run.
7. **A restore from a backup 65,000 entries old took 48 s to resume writes**, with leaders that stepped down. Seen once, on a starved machine.

Not tried under faults: irregular changes, disputes, custody, workers, stock witnesses, wrong clocks, cuts and holes, and forged evidence.

## Leads on the recovery fixes

From reading, unless said otherwise.

### Gaps that the author admits
- incident-own-copy-hides-lost-entries, suspect-q61 and engine-tried-ruling-refused-after-fence: their scripts were run and still show the bug. Not attempted here (they are in later.txt). Q15: not tried.
- The watch's positions: reproduced and fixed (recovery-one-bit-moves-a-watch). The copy in the client's memory (`watch/keys-*`) and the memory's other files: not tried.
- `review.jsonl` has no checksum: only `explain` reads it, for changes that the findings leave out. Not tried.
- One damaged alarm sets aside all of `alarms.json`. A past `fork` or `withheld` is then only in that file. A follower reads it by the same function: does it stay frozen? Not tried.
- A padded record in a leader's `nextLostRound`: not tried.
- `at_risk` overstates the loss of a vouched cut. docs/refusals.md describes it so.

### Others
- **Ledger lines of 0.11.0 never gain a checksum**, so a flipped digit there still frees the key. A ledger cut off within a line's first 45 bytes passes too.
- **0.11.0's `trustee sign` misreads a new `.checks`**: `wrong CRC` is not `wrong`, so it only says "unchecked". It takes two releases on one ledger.
- **A remark that quotes a digest** in a ledger of 0.11.0 is now refused as damage (by name and line).
- **`dates/since.json` of 0.11.0 is dropped**, though docs/ruling.md says that a directory keeps the index. RUN with other witnesses up: the index did not move. Liars or thinning might move it.
- **A partly signed draft of 0.11.0 whose ruling voids honest changes** (A1's `too-large`, A2) has right roots, so keys at hand finish it. A `certificate.partial` of 0.11.0 with a wrong root is opened unchecked.
- **A wrong-root record of 0.11.0 that a quorum has signed** is refused, and the ledgers forbid another. The way on is to finish with 0.11.0 and recover again; nothing says so.
- **When rules 7 land**, check that an unsigned draft of 0.11.0 keeps its digest (recovery-needless-redraft-strands-signatures shows it).
- **`mostVoted` prefers one vote for a rival opening** to the copy that opened, once the others have gone past the opening and the certificate is lost.
- **`goodSignatures` keeps a stranger's valid signature**, so whoever reaches a credible number of cosigners first pads the logged record.
- **Workers now send whole values**, so a flood on one record passes `maxBody` sooner, and the coordinator presumably replays alone.
- **`--past-alarms` reads the alarms once**, so one that its own first audit disproves counts until a restart.
- Not done for want of a trigger in these commits: a cluster under load and faults with a recorder.

### Second pass (b-recovery), from reading unless said otherwise
- A late answer that lengthens the HEAD, changes the escrowed note's bytes, or a changed count of kept irregular changes, still replaces a sound draft of 0.11.0.
- A partly signed wrong draft of 0.11.0 is checked only with keys at hand. Without, `recover` asks for more signatures, and `trustee sign` gives them.
- (Shown and fixed: leads-of-rulings-and-seals.) `seals.Check.Run` returns at once if there are holes, so an audit or trustee's check with a missing tile drops a false seal that 0.11.0 found. My try lost the whole head instead, where 0.11.0 drops it too.
- `recover` and `explain` repeat a false wrong-seal alarm of 0.11.0 until a plain audit has run.
- With 10 or more of 40 witnesses slow, an EMPTY source still makes a cut wait for all of them (`mayVouchForMore`).
- RUN: 0.11.0 refuses a new `positions` and says to remove it, which loses the place. It takes a downgrade, and the journal admits it.

### Third pass (c-recovery), from reading unless said otherwise
- RUN once: after `record` is deleted, a resumed run drops `--replica` and exits 0. A `--roster` would go the same way. The journal admits it.
- RUN once, right: 0.11.0's `record.ruling` is taken up, and a directory's next incident does not inherit it.
- `keepOutdatedDigest` puts back all of `Abandoned`, so it also drops a rival head that was learned since, which cosigners need in order to follow.
- `lastRuling` brings back `give_up` and `adopt_quarantine` without `reconsider`.
- 0.11.0's `record.ruling` has no checksum, so with no draft a flipped digit voids another change.
- (Ended by `intent.json`: TestNoRunOffersARecordUnderAnotherRulingThanTheLastThatWasGiven.) A new `--ruling` whose run is refused or killed before it drafts is forgotten: the next run without the flag takes the older one.
- Not done, for want of time: a cluster under load and faults with a recorder.

## Leads on 4d3bc031

Passed: the four finds that it fixes, `lib-feeds/oracle` (one seed), and `editors` on a /24, and on a /28 under rules 5 and 6.

1. **Seen:** four editors on a /28 got "no address is left" in 77 of about 690 commands, since refused commands leave pages. The journal accepts that cost. Once the message named nothing to free, presumably as the pages were another set's.
2. **Seen, 3 times in that run:** a page was refused as "more than N bytes of fields". Probably two pages raced for an address, and `limit` came before `conflict`. No loss.
3. By reading: a small `replace` or `none` passes no address, and a run that settles tidies nothing. Under a /64 no later search passes those pages, so they stay for good.
4. By reading: an order that is signed with three `--key`s tidies as an order, so it can delete the same page that a contact has just written again and listed.
5. By reading: `unlisted` can name, in the advice to delete, the pages of a colleague's list that was saved after `arrange` read the lists.

## Leads on signing

Seen, with no script:

1. With only 0.11.0 replicas, `change show` of a `holder bind` draft fails too, as drafting does. One upgraded replica is enough.
2. `history` and `watch` print an appointment's repeated binding twice.

From reading:

3. An appointment that 0.11.0 left in doubt exits 1 at parsing, not 3. `change submit` would still settle it.
4. Offline, a trustee whom the trust file does not list (appointed since) is only warned of an unproven stamp.
5. `change submit` of 0.11.0 ignores `keeps` on a new sale, and so takes assignments along unasked. A notice's redraft of such a sale has no `keeps`.
6. `record delete --holding --out`, then the same key's edit, then the submission: it is saved, and the new field stays.
7. A drafter who strips `replaces`, or sets `in_doubt`, gets trustees past the refusal of a by-name deletion. They are shown an edit.
8. The lockout test tries all or none of a bundle's earlier changes, and knows nothing of two managers who leave at once.
9. Status 4 is still given for some sound copies: an extra registrar's key on `contact add`, or a demand that an order lowered.
10. One failed lookup holds back every unsaved change of a bundle in doubt.
11. With its own `contact details`, a contact may get a pipelined `contact add --replace` refused, through `Overlooked`.

Admitted by the author, and not tried:

12. Orders are exempt from `as_seen` and `no_assignments`. Logged orders for many holders, and that of `recover --member-key`, fall whole. A hostile leader can log an appointment for a holder claimed after its proofs. A taken handle POOL is not irregular. The report omits routes that logged deletions wiped, and `reconcile` deletes whole records.

Load: lib-history for 3 minutes, before my fixes: 62,045 operations, 0 violations.

### From the second tester

13. Seen: if 0.11.0 both signs and submits a new `record delete --holding` draft that lacks `--whole`, the order is outrun.
14. From reading: `change submit --key` may not learn of a trustee appointed after the draft, so it signs a deletion by name before the submission's check stops it. `custodian submit` only warns such a trustee of an unproven stamp.
15. From reading: a deletion by name that is in doubt still passes as an order. A key that is both a trustee's and a contact's gets `--whole` unasked.
16. From reading: `holder set routing-threshold=1 descr=x` does not count as a lowering, so status 4 stays (as lead 9).
17. Not tried: `create --holding --replace` of a record near 32 KiB, where emptied fields may still take room.

## Leads (from reading; none was run)
- `seals.TrueUntil` saves nothing, so with `--irregular void` each standby turn and the audit after the fence check those seals again. It fails the run if old entries are only in saved progress.
- An honest holder with `doubt: seal` is now a suspect in the leads, which may hold back its dispute.
- If the replay without the ruling is given up, later irregular changes get `doubt: ruling`, and drop out of the leads.
- Findings that are written after the fence with another refusal count as shown for `keep`. Past 262,144, `keep` covers what is only counted.
- A copy that is stripped down to a key which is later ruled stolen gets a clean receipt, and falls.
- The report calls honest `lapsed` and `undated` sales changes that "the leader should have refused".

### Gaps in the author's notes that have no script
- Q20 (it has a TestKnownIssue), and `revive_untried` covering what was logged since: `findings.WasShown` is a pattern for that.
- Q21: no test is known to fail without `revived_cleared.go`.
- Q10: the JSON and the certificate still say `unauthorized`. Q35's swollen answers are always doubtful.
- After most witnesses are replaced, every older expired sale needs a decision.
- The watch skips the entry at a recovery's head (sent to readers). Needless status 4: see `signing-sound-copy-is-called-undersigned`.
- The rehearsal once exited 6 for unread documents (sent to documents).

### Tried, and nothing found
- 18 random intruders' logs on real programs, 7 rulings each, some with floods or across a chunk. Fresh, resumed, worker and 0.11.0 directories agreed. Nothing that was irregular as logged stood unlisted. Old and new trustees and verifiers accepted each other's records.
- A country set with a zero stamp is refused. After a false seal, `void` asks and keeps nothing.

### Leads on c50640db (from reading; not shown)
- A `recover` that is refused for `unmatched-ruling` or revived forgeries marks every new irregular change as shown, though it names only the first five.
- A trustee's check or standby in the recovery's directory may also count as shown.
- (Shown and fixed: leads-of-rulings-and-seals.) `shown` has indexes and no IDs, so after a cut it may cover another change at the same index.
- `staleCheckpoints` = 10 was reasoned for five replicas. More replicas, with held-up calls, might raise a false alarm.
- `later-copy` also masks the doubts `ruling` and `lost-entry` in the leads.

## Leads on the watch, followers and WHOIS (read, not run, unless said)

1. `takeRecoveries` skips the entry at a recovery's head. No script: it needs an epoch that opens with something other than its record.
2. A record past a limit gets no mark from the watch. No script. A replayed everyday change is suspect-q26.
3. A fenced watch that reports an event from the last round remembers it. A surviving REPLICA that never got that note cannot answer that client until the recovery. Followers now can. Shown, and fixed where a replica has the round open: bugs/ledger-watch-ends-lookups-in-a-fence.md.
4. A watch that reports an event from after a forgery shuts its client out of an alarmed follower (as F3 says), so `dispute` there needs another memory or --offline.
5. A follower that starts in a fenced epoch still serves the mirrors' older note for about 5 s, before it asks the cosigners (rest of reader lead 5).
6. A follower with a lost directory and no feeds can go back by a round or two, or without limit if no witness answers. In an alarm it ignores its floors for lookups.
7. A fenced `watch --once` fails if one of only two mirrors that cosigned the last round is down, though the witnesses were shown that signature.
8. A field written between the drafting and saving of an honest lowering of routing-threshold makes later one-key routes `foreign` until --relist (admitted cost of 78cda783).
9. Run: `verify` exits 3 for 28 of 36 `-M` answers of 0.11.0 in a registry dense with routes; plain and `-L` answers all gave 0.
10. The feeds' floor lifts at once if the machine's clock is over a minute behind the witnesses'.

From c-record, at 1950bdac (read, not run, unless said):

11. A fenced follower that learns the last round from the cosigners, and then cannot fetch its entries, may give 503 after 5 s, against F5. Run: with only its `--from` mirror down it answers on.
12. `keepSeekingLastRound` backs off to a minute, so a follower behind its feeds may give 503 for that long after the cosigners return.
13. Lookups now wait for `floorOf`, so a hung feeds disk at a start stops them all. A damaged number in a feed stops them for a minute, or for a whole outage.
14. `seekTrueSeal` is not retried if the follower has any sealed state, so one that went back while the witnesses were down stays there when they return.
15. Run once: with two of three mirrors hung, a new leader of a fenced epoch fails a pause by blaming an earlier change that does not exist.
16. The earlier WHOIS fuzz, run once, found no disagreement. In it `verify` exited 3 for answers of 0.11.0: 11 of 12 with `-M`, and 2 of 12 with `-L` (lead 9 had none for `-L`). Not looked into.

## Leads from testing transfers and disputes

### Seen once, with no script

- (Fixed: leads-on-members-clients.) `change withdraw` of a saved sale exits 0, and not "too late", once the seller has bought the numbers back (`precheck.NotSaved`).
- (Shown and fixed: leads-of-rulings-and-seals.) `rule --stolen KEY@LATER` beside an accepted dispute leaves its earlier `--not-mine` entry standing, with no void and no lead.
- (No bug: it names the certificate's epoch, and offline nothing shows a later one.) `verify` with an older certificate says "Kept", and exits 0, for a sale that a later recovery voided. The trust file lacked that recovery.

### Only read

- `sharesKey` (2836eb3c) reads the state before the step. If the seller's key is absent there because its add-contact has fallen, a buyer that names it as a contact can except it.
- A buyer's file that also calls the seller's key stolen still excepts its purchase (documented). A seller's dispute with only `--stolen` then adds no void.
- `sharesKey` counts tombstones, so a former contact of the other party blocks a true exception.
- (Fixed: leads-on-members-clients.) A refused bundle's file keeps the signatures of `submit --key` (`noteDoubts`). A single change's does not.

## Leads from testing the operator's tools again

| Lead | State |
|---|---|
| A restore from a backup and a trust file of before an upkeep, whose old witnesses are gone, takes 22 to 30 s to serve and up to 40 s to write. With the newest trust file it takes 6 s. Several such upkeeps may pass C16's minute. | Seen 5 times, on busy cores |
| While an epoch is fenced, restarting five replicas in turn took about 55 s. | Seen twice; cause not found |
| A replica without the log key that catches up fetches no documents, even from its peers, so its backup exits 4. It logs that. | Seen once |
| `key protect` leaves a hard link to the key in the clear, and says nothing. | Seen once |
| New witnesses whose trust file has the upkeep's record count as having stored the holds (holds/handon.go, `offerToNext`). Losing the replicas just as the epoch opens may lose a pause. | Shown, and [fixed](bugs/cluster-witnesses-with-the-record-miss-the-holds.md) |
| f0cb9252: `othersGoOn` goes by `vouches`, which is false in any stall of 2.5 s. A supervisor that keeps restarting a refused replica gets it in at the first stall. | Read twice: as leader it refuses changes with documents, and loses nothing |
| An upkeep's trust file drops a dropped mirror's unsigned address, so nodes that start with it may not reach that mirror for documents. | Read only |
| `backup` ignores an unread source if only excused documents are missing (backup/make.go, `fill`). | Read only. **Since shown and [fixed](bugs/backup-excuses-an-unread-source.md)** |

## Leads from the second check of the promises

1. A recovery voided entry 79262 (personal data) and, it seems, its erasure. From then on audits list that document as missing, and exit 4 with "1 not readable" whenever
   a source's documents cannot be read, even a follower's URL, which has none. Nodes excuse a quarantined entry's document; the audit does not seem to.
2. (Fixed: leads-on-members-clients.) `record sync` guards only against earlier syncs' notes (`readUnsettled`). A held-up `record delete` of the same memory could undo a sync that found "already matched". From reading.
3. (Refuted: `TestALateCommandDoesNotUndoTheRerunOfAnEarlierOne`.) The find's other form: X and Y are both held up, X is run again and saved with its old stamp, and Y then undoes it. From reading.

## Leads from the models that fixed bugs

- A plain audit passes a head with no seal. Mirrors that hang, and do not refuse, still give the monitor `withheld`.
- After a recovery, a replaced replica's key counts again if `--peer` still names it.
- A trustee's check does not refuse a ruling that voids only a stripped copy (shown and fixed: leads-of-rulings-and-seals). Past entry 262,144, unchecked seals make a proven forgery doubtful under `keep`.
- A registry that was founded from a delegated file alone plans edits when it is given its own RPSL export. Opaque ids of which only some change count as sales.
- If version 7 is adopted between a theft and its recovery, a set whose page comes back is not listed. Nor are the sets that come back when an order to delete an AS number's record falls.

## Leads from testing version 7

- Nothing in package trust seems to forbid an epoch that LOWERS the version (by grep). No program that I ran drafts one. A second conversion would then overwrite heads.
- A short name that 0.11.0's reconcile refused keeps raising an alarm once its holder has claimed, also under 7.
- A 0.12.0 command that races the adoption is told to "upgrade to release 0.12.0", or once that its set "must be signed again".
- Not tried: markers, the 64 MiB limits, disk faults or partitions during the conversion.

## Leads from testing the changes to rounds

- In a witness outage, the first `operator replace` through a follower ends after 20 s with "no leader finished this in time", and not with the message about witnesses (2 of 2).
- By reading: checkProven's refusal does not turn away the rest of its batch, as errOverloaded does (decide.go), so later changes can overtake it.
- By reading: a replacement is not recalled if --peer no longer names the leader that signed it.
- The drill's `lost-round` fault now almost never shows its round to a witness, by reading.
- `TestOneUpkeepUnderLoadTakesTheNewKind` failed once in 17 runs, at a load of 500 on 32 cores: the upkeep's epoch was not cosigned in time. Another drill stood still in the same 28 s. The cause is not proven.

## Leads from testing the changes to the watch and followers

- One more fault run saved NO write in 190 s. Probably my load read a bad log size from a killed replica, but that is not shown: its logs were not kept, and 7 reruns with that race removed were fine.
- Client.History still takes endless empty pages for its other callers.
- A first watch takes 5 s for 20,000 entries of history. Past 200,000 (POOL at full size) it reads the whole log, and by reading, the other holders of that process wait.
- A follower that thaws while all mirrors hang answers nothing for 22 s.
- By reading: each `watch --once` after a route change leaves one more overflow file for a holder with many PI assignments; and a follower upgraded from 0.11.0 after an irregular change never alarms at it.

## Leads from testing the changes to disputes, reruns and backups

- sender.recoveredSinceReceipt dates a receipt by the call's start, so a write that took over 2 s also waits for a survey (0.75 s or more with a frozen node). Not run.
- A SAVED unrelated change still ends an earlier note (documented), so settling two commands in reverse order makes the first again. Not run.
- A rerun after a later transfer of unknown outcome drafts afresh, and may exit 2 though its first run was saved. Not run.
- rule drops cautions that only a later pass has, such as for a certified exception that a dispute does not confirm. Not run.
- verify gives 4 for a history with a later certificate, even if the history showed those entries as set aside already (seen).
- Drafts `route remove` (the last route) and then `route add`: the second is refused, as in 0.11.0 (seen).

## Leads from testing a recovery's kept intent

- No full-size or bench run, no load with faults, no mixed cluster. 69138e4f was only read in part.
- recover's last pass is still 2.3 million requests at full size, with no progress line, and the final guide waits for it. **[Eased](bugs/own-copy-rests-on-one-nodes-word.md):** a quarter as many, with a progress line, and the guide comes meanwhile.
- If every mirror is down after the opening, handOnKept writes the whole log into the seed, with no look at free space.
- copy.alone is not removed when a later run finds that the sources have those chunks.
- A static tile server has no .p/1 tiles, so the last pass downloads its whole log.
- A ledger remark in Latin-1 now counts as damage.
- Under irregular void, trustee check replays a second time after the fence if the head moved (seen; cost at size unknown).
- (Shown and fixed: leads-of-rulings-and-seals.) `--irregular keep` in a new directory is refused only after the trustees have signed the fence (seen; nothing is fenced).

## Leads from testing the ports' turns

- Unread partial tiles of large entries take a mirror to 1.25 GiB in 8 s (0.11.0: 1.8). Under such floods others' reads of large blocks take 2 to 5 s: segment's and logstore's turns are FIFO across addresses.
- A mirror's set-aside index has four turns a host, each held 10 s while it is built: behind a proxy, members may time out instead of getting 503.
- Remote keeps one challenge, and now takes the log key guard's from any crowded reply: a concurrent signed read may end in 401.
- Document reads hold disk turns, which resent changes now need too.
- Seed documents share a link to all replicas, and each stream must keep 16 KiB/s.

## Leads from testing the later changes to `reconcile`

- With fresh ids and no organisations, a sale that keeps its dates can pass for a fresh id. On AFRINIC's two files with ids hashed: 231 enrolments and 902 transfers, against 236 and 935. **No fix exists:** some-fresh-ids-count-as-sales.
- By reading: a hold that begins mid-run still ends such a set. **Shown and fixed:** late-hold-ends-a-route.
- A hold on the SOLD AS number leaves the set at both AS numbers meanwhile (seen once).
- reconcile deletes a withheld e-mail line (LACNIC's city) without printing the import's "Left out" sentence.
