# Leads from the testing of 0.13.0

Models acting as testers of 0.12.0, or of the fixes in 0.13.0, left these. Each comes from reading, or was seen once, and a later fix may have ended it. [Earlier leads](leads-0.12.md) are apart.

## Reconcile, RDAP and WHOIS

1. Seen once: 11 of 40 holders under new ids with unchanged dates give "0 changes" and status 0, where 0.12.0 stopped. Nothing says that ids were taken for fresh, and no flag says that they are sales. If one of the 11 then leaves, the other ten become sales.
2. Seen once: a hold lets a registry of rows get its first organisations, but not its first `inetnum`s. The next run then asks for `--publish`. (Left: it is a stop that loses nothing.)
3. By reading: a forgotten `--omit` still passes if every founding object had no `source` and only repeated its row. Not tried: such a registry looks like one of rows. After a run that removed all objects it was shown, and is [fixed](bugs/forgotten-omit-passes-once-objects-are-gone.md).
4. [Fixed](bugs/organisation-key-proven-absent.md): `verify` gave status 0 to a denial from which the suggested holder was cut.
5. Shown to be worse, and [fixed](bugs/moved-organisation-swaps-holders.md): a key that a later dump moves to another holder.
6. Not tried: a ruling that voids a successor which was written first.
7. Shown, and [fixed](bugs/late-hold-ends-a-route.md): before version 7, a hold that began in mid-run kept a route out, if its record both gained and lost some.

## Leads from testing the fixes to erasures, backups and audits

- (Fixed in 0.14.0.) Seen: a replica that rejoins within a minute of a document's entry is sent it from the leader's memory, even if it was erased. It is in `raft/wal` until the next compaction.
- Read only: a daily pass on a full replica may release what it erased ahead of its state, and fetch it from a mirror. A lone replica, or all when full at once, keep erased data in the Raft log.
- Read only: a peer that lists many false statements now has a mirror download them all, each minute.
- Not tried: the daily mending on real programs, a million absent documents, a log key or auditor's key in a slow agent.
- Two early scripts are outdated. `operator-slow-link-backup-lacks-documents` uses a URL that the node does not know as its own, and passes once the node's trust file has it. `known-k18-resumed-recovery-misses-damage` wants a refusal, but the seed alone now completes a replica, and `verify --log` passes. (Each now has a Go test from end to end, which its bug's file names.)

## Rulings, recoveries and workers

- Seen: if the trustees pass on an erasure that a later ruling voids, every audit and backup then exits 4 for that document. Once, in such a run, `recover` kept exiting 6 for 7 unread documents and three replicas stayed at 503; its data was not kept. (The status is right, and [the audit now says why](bugs/depot-voided-erasure-spoils-every-backup.md). The 503 was not reproduced.)
- Read: progress of 0.11.0 from before a loss still stands in for nothing.
- Read: a false seal that 0.12.0 had found beyond entries since lost is forgotten on the upgrade.
- Read: a hand-made forgery of version 6 that blanks only a set's edit is not listed after an adoption.
- Read: `rule --stolen KEY@LATER` voids a disowned change only if the dispute is given again. (Fixed.)
- Read: the replay up to an adoption uses no workers, runs even if no set ever had a page, and follows the fence under `--fence-anyway`. It was not timed at full size.
- Read: with trustees who sign apart, `--irregular keep` still lets a refusal that is not about the ruling hold up the fence.

## Orders on records, syncs, bundles and the watch

These were not tried, unless they say so.

- (Fixed another way, with the next: [stand-ins](bugs/sync-parts-a-deletion-from-a-crossing-row.md).) `record sync --prune` could cut a record down to its part inside the row that crosses it, create the row, and delete the rest last. The row's numbers would then never lose their record. That fails only where one record crosses two rows.
- (Shown, and fixed.) A row that crosses two records: if the leader refuses one deletion as a conflict, the other may be saved and the row refused.
- A sync restores a record with the lowest stamps of its head. Beside another sync, the watch may now mark those honest steps.
- How long the watch's rereading of 2²² entries delays an alarm is unmeasured. A stolen key can cause it with one old stamp.
- A bundle whose first run is killed has its submitter's signature in the file, and may keep it when a second run is refused.
- `change sign` of 0.12.0 warns that a keyless draft of an edit would take the record's other fields. That was seen, and is false; what trustees' tools of 0.12.0 do with it was not tried.

## Notices, histories and exports, after their fixes

Seen:
- With the newest epoch's replicas and mirrors all down, `export` with an old trust file writes a dropped mirror's state. It exits 0 and warns that a newer checkpoint *may* exist, though it has the upkeep's record. It does not ask the mirrors of an epoch in between. ([Fixed](bugs/export-trails-the-witnesses.md).)
- `verify` prints a saved answer's content only with `--json`.
- "A new record covers all of its name: create it as" names the part, which is another record.

Read only:
- ([Shown, and fixed](bugs/drafts-revive-what-was-ended-long-ago.md).) A record's tombstone, or an ended set's head, expires after 2²² entries. A fallen creation may then be drafted although a later deletion stands.
- ([Shown, and fixed](bugs/drafts-need-one-that-was-withdrawn.md).) `withdrawOvertaken` runs after the trial, so a later draft that needed a withdrawn one is refused.
- ([Shown, and fixed](bugs/drafts-sell-without-the-sale-back.md).) An innocent sale is drafted although the later sale back is not innocent, and so is not.
- A set's edit that gets no draft reads the pages of each earlier opposite edit again: n × n at worst.

## Leads from testing 0.12.0: the core under faults

1. Seen 9 times or more: while writes are stopped and one upstream hangs, a follower that restarts answers nothing for about 15 s (`heardEnough` waits out `callLimit`). ([Fixed](bugs/follower-is-silent-in-an-outage.md), if the witnesses answer.)
2. (Fixed in 0.14.0.) Seen 5 times: with the witnesses' quorum lost by hanging, a replica that restarts answers nothing for 25 s, though peers are up. The manual gives 20 s to one that "reaches nobody". Probably `surveyPatiently`.
3. Seen once: two old disks and two damaged epoch records, after a change of mirrors, left one replica without reads for 24 s.
4. Seen once, on starved cores: with full disks, 34 writes took over the API's limit, up to at least 18 s (C20). Probably `RoundTimes.ToSave` taking an earlier outage for a slow round.
5. (Fixed in 0.14.0.) Read: `Replica.Document` has the wait of ledger-hung-node-starves-a-new-mirror, with the archive's context and not the request's.
6. Read: a leader that was just restored lacks its documents and its list of erasures, so that find may need no recovery on a long log.
7. (Fixed in 0.14.0.) Read: `Pusher.push` calls `Uploaded` also when a mirror on a dead branch wants votes *before* it stores the round. Votes then go out with no spare copy.
8. (Fixed in 0.14.0.) Read: the last replica left after a crash may lack the last note, and never builds it from the cosigners, so clients with that receipt cannot read.
9. Not run: stock witnesses, wrong clocks, loss of power, no mirrors or one, irregular changes, cuts and holes, custody, upgrades, a true overload.

## Leads from testing 0.12.0: the tools of an incident

Seen, with no script:
1. A recovery soon after an upkeep that replaced all mirrors says "final: 1 missing" of a document that only the dropped mirrors held (they gave 503 for documents then). It seems never to ask them. The replicas fetched it later. Once. (Fixed.)
2. An upkeep to all-new mirrors is signed and never opens, and the replicas are lost. `recover` fences, and is then refused (`missing-entries`), also with the upkeep's directory as it advises. It never names the old mirrors, whose URLs as `--source` do work. (Fixed.)
3. A killed `rule` can leave "holds no state for its findings", so the same command fails until an audit. Three times. (Fixed.)
4. After an audit between two runs of `recover --member-key`, the next exits 1, and advises `trustee check` in that `--dir`. The manual says that a check refuses such a directory. Seen once; the advice was not tried.
5. Adding a second `--member-key` after the trustees signed drops their signatures on the first member's unchanged order. The guide asks for them again. Once.
6. `trustee check --wait` calls the last saved round "unwitnessed entries".

By reading:
7. `addLate` marks documents unsent only in later runs, so what the first run restores after the delivery (over 4 MiB, or from a URL) goes to no `--deliver` replica. (Fixed.)
8. A rerun without `--deliver` removes `documents.unsent` having sent nothing. (Fixed.)
9. `rule --stolen KEY@LATER` deletes earlier exceptions, and correcting the start does not bring them back (R43). (Fixed.)
10. `--member-key` is not tried before the fence, is not in intent.json, and is checked only against this record's stolen keys. (Fixed, but for intent.json.)

Not tried: `takes-custody` and `RefuseVoidedCopies` (only read), holes and cuts in sequences, TLS, 40 witnesses.

lib-runbook/sequences SEED SECONDS runs random upkeeps, recoveries, backups and restores against a model. SICK=1 injects failing system calls, and LONG=1 adds bulk writes.

## Leads from testing 0.12.0: clients and connectors

Seen, with no script:
1. Without a witness quorum (connections refused), a follower gives 503 for 15 s after a restart, and for 26 s after a pause of 6 s (2 of 2 runs). By reading, `upstreams.survey` waits out `callLimit`. B19 says that reads continue. ([Fixed](bugs/follower-is-silent-in-an-outage.md).)
2. With the only replica killed just after a write, `export` lacks that saved round, and exits 0 with a warning. The mirrors' note is a round old, and it does not take the last round from the cosigners. ([Fixed](bugs/export-trails-the-witnesses.md).)
3. `export` writes an irregular set change (one key of two) with no word, while every follower keeps it out. ([Fixed](bugs/export-writes-an-irregular-change.md).)
4. `route as-set show --json` gives `"members": null` for an empty set ([fixed](bugs/empty-set-has-null-members.md)). WHOIS's error for a bad `-T` omits route, domain and as-set.

Read only:
5. [Fixed](bugs/organisation-key-proven-absent.md): `Client.LookupMany` lacked `Lookup`'s fallback to an imported organisation's key.
6. `irr.hasEnded` takes a half-closed connection (`nc -N`) for a closed one, once its query has missed a turn. ([Fixed](bugs/half-closed-filter-query-is-dropped.md).)
7. (Refuted by a run: version 6 set edits that a later edit overtook get no draft.)
8. A recovery's lists and notices do not mention a short name (`as-set-aliases`) that it withdraws or restores.
9. A first `watch` that asks a follower which holds given-up entries would count a given-up key (see outlet-history-proves-a-given-up-sale-kept).
10. `export` also stops at a recovery's own nodes if a later upkeep moved them.

Not tried: 7af1dccf under a real overload; 7eedab0a; f8197714 on sealed segments or with concurrent searches; TLS; caches; a follower's full disk; full scale; a Go program of my own.

Scripts: lib-outlet/faults (load, faults and checker; SEED, DURATION, OLD=1), and lib-outlet/drafts (SEED=n; does signing every draft give back the served state?).

## Feeding a new mirror, and replicas in a fenced epoch

1. (Fixed in 0.14.0.) Seen once: with a mirror and a replica hung, absent documents, and the other replicas just restarted, an empty mirror was fed only after 34 s. Probably a leader whose archive is not yet complete.
2. (Still so for a leader that has yet to hear the copies out.) Read: that search also waits for a replaced mirror that is silent. 0.12.0's feed did not ask those.
3. Read: a recovery feeds with `GatherDocuments`, which has each copy send a whole step if one document is absent. A slow mirror may hold up the opening.
4. (Fixed in 0.14.0.) Read: if the only running replicas never stored a fenced epoch's last round, they do not fetch it, and a watch's client refuses them.
5. Read: replicas seek only the fence of the epoch that they serve. So they miss an upkeep's first round, if its replies are lost and its epoch is fenced too.


## What a recovery hands on

Seen:
- A later run copies into the seed a document that an order of the new epoch has erased, if an old replica's URL still serves it. 0.12.0 did not. No node kept or served it, and the manual says that no erasure reaches a seed. (Fixed.)
- Once the epoch is open, no request is signed for a dropped mirror behind a proxy, and an old replica serves only a trustee's `--document-key`. Their documents count as unread: exit 6. (Fixed for the mirror.)
- A later run without `--deliver` adds documents to the seed, warns and exits 0. The replica that got the seed earlier stays incomplete. (Fixed.)
- A theft that is dated back by editing the ruling's file still drops a certified exception. The audit lists the change as voided. (Fixed.)
- With no quorum of witnesses answering, a waiting `--fence-anyway` came to say so 30 s later than in 0.12.0.

By reading: documents that only the mirrors of an earlier upkeep hold are still called missing. (Fixed.)


## Holds, status and thawed replicas

- Seen: `recover` of 0.11.0 fences a registry under version 7 before it says that it cannot replay it. The new program then finishes in the same directory.
- (Fixed in 0.14.0.) Read only: new witnesses of 0.12.0 or earlier that already have an upkeep's record still count as keeping the holds. If the old witnesses and every replica's disk go just as the epoch opens, a pause may be lost.
- Read only: a thawed replica whose network returns over 2 s after it serves old answers until it has caught up, or for 5 s. Its `/log/checkpoint` may step back to the stored one while it thaws.
- Read only: an unconfirmed resume or release blames "a change that was admitted earlier".
## Holders' names and orders, after their second fixes

- Seen, also in 0.12.0: once a holder is claimed, the RPSL export names it by its id, and not by the organisation's key that a later dump gave it. (As documented: the state [cannot show](bugs/organisation-key-proven-absent.md) who wrote that key.)
- Seen once: the registrar can enrol a newcomer under such a later key. WHOIS then answers with the newcomer. (Left: that is then its handle, by the registrar's signature.)
- Seen once: an order to edit part of a deleted assignment can leave two `inetnum` objects of one range in the export. (Not tried again. By reading, the state then has two live records there, and the export writes each.)
