# Bugs

Each entry says who found a bug, how it showed, what caused it, how it was fixed and which test shows it. The testers and those who fixed the bugs were models.
An entry is named after the script that first showed its bug. Some are [still open](../../KNOWN-ISSUES.md).

| Entry | What went wrong |
|---|---|
| [256-checkpoints-still-force-a-round](256-checkpoints-still-force-a-round.md) | After 256 checkpoints, a round that no witness signed was again the only choice |
| [a-notices-draft-is-said-to-have-chosen-none](a-notices-draft-is-said-to-have-chosen-none.md) | A notice's draft of a sale was said to have chosen to drop no assignment |
| [a-numeric-handle-is-taken-for-an-as-number](a-numeric-handle-is-taken-for-an-as-number.md) | A numeric handle was taken for an AS number in silence |
| [a-pooled-coder-leaves-its-bubble](a-pooled-coder-leaves-its-bubble.md) | A test's simulated clock crashed the tests after it |
| [a-roll-waits-twice-for-frozen-cosigners](a-roll-waits-twice-for-frozen-cosigners.md) | A recovery waited twice for frozen cosigners before its fence |
| [a-slow-watch-fetches-its-chunks-twice](a-slow-watch-fetches-its-chunks-twice.md) | A watch on a slow link fetched much of the log twice |
| [a-starved-node-fails-the-test-of-faulty-ones](a-starved-node-fails-the-test-of-faulty-ones.md) | The test of faulty nodes failed on a starved machine |
| [absent-extent-gets-a-give-up](absent-extent-gets-a-give-up.md) | A proxy's 404 for one path got a saved round offered for giving up |
| [adoption-hides-what-fell-of-pages](adoption-hides-what-fell-of-pages.md) | After an adoption of version 7, a recovery did not know which set had which page |
| [all-old-disks-in-mid-round-stop-writes](all-old-disks-in-mid-round-stop-writes.md) | Writes stopped until an upkeep when every replica came back on an old disk in mid-round |
| [allocations-grow-a-record-without-bound](allocations-grow-a-record-without-bound.md) | Sparse allocations grew the pool's record until its members' lookups failed |
| [anew-earlier-dispute-silently-spares-a-disowned-sale](anew-earlier-dispute-silently-spares-a-disowned-sale.md) | A dispute that dated a theft back left a sale standing, with no caution |
| [anew-receipt-hides-the-backups-cut](anew-receipt-hides-the-backups-cut.md) | A later receipt hides the cut at a backup's end |
| [answer-killed-follower-leaves-feed-files](answer-killed-follower-leaves-feed-files.md) | A killed follower left unfinished feeds for good |
| [answer-notices-hide-that-they-lack-drafts](answer-notices-hide-that-they-lack-drafts.md) | `notices` succeeded though it had left drafts out |
| [audit-called-witnessed-entries-unwitnessed](audit-called-witnessed-entries-unwitnessed.md) | A check called a healthy mirror's last entries unwitnessed |
| [audit-exits-0-with-seals-unchecked](audit-exits-0-with-seals-unchecked.md) | A plain `audit` exited 0 with seals unchecked |
| [audit-never-reads-a-slow-tile](audit-never-reads-a-slow-tile.md) | An audit never read a tile that always took over 15 s |
| [audit-only-cut-drops-a-proven-backup](audit-only-cut-drops-a-proven-backup.md) | The only cut on offer was marked, and emptied the registry, though the witnesses vouched for a whole backup |
| [audit-passes-a-closed-epoch](audit-passes-a-closed-epoch.md) | An audit of a closed epoch exited 0, though the next one held a forgery |
| [audit-passes-with-unblamed-missing-documents](audit-passes-with-unblamed-missing-documents.md) | An audit passed although it had found no copy of some documents |
| [audit-stays-in-epoch-of-replaced-witnesses](audit-stays-in-epoch-of-replaced-witnesses.md) | An audit stayed in a closed epoch, and exited 0 over a forgery |
| [audit-workers-certify-wrong-state-with-as-sets](audit-workers-certify-wrong-state-with-as-sets.md) | An audit on workers called honest seals false once a member had replaced an edited AS set |
| [backup-calls-erased-document-missing](backup-calls-erased-document-missing.md) | A backup of a healthy node lacked a document that was erased while it ran |
| [backup-check-ignores-registrar-changes](backup-check-ignores-registrar-changes.md) | The check of a backup ignored changes of the registrar's keys |
| [backup-check-passes-a-closed-epoch](backup-check-passes-a-closed-epoch.md) | `backup check` passed a backup that could start no replica |
| [backup-check-takes-an-editor-for-a-registrar](backup-check-takes-an-editor-for-a-registrar.md) | `backup check` took any contact of the pool for a registrar |
| [backup-excuses-an-unread-source](backup-excuses-an-unread-source.md) | A backup passed with an unread source, if the log excused the absent documents |
| [bare-copy-is-weighed-only-at-its-end](bare-copy-is-weighed-only-at-its-end.md) | A saved round before the end of a bare copy can be given up unseen |
| [bare-digits-make-two-members](bare-digits-make-two-members.md) | `1 234`, or `1,234` alone, was read as AS1 and AS234 |
| [bind-restores-a-demoted-key](bind-restores-a-demoted-key.md) | Binding a list again gave a demoted key every role |
| [bind-restores-a-removed-key](bind-restores-a-removed-key.md) | Binding a list again gave a removed key every role |
| [board-attend-leaves-at-the-second-incident](board-attend-leaves-at-the-second-incident.md) | Called to a second incident, `attend` said "Your part is done" |
| [board-attend-loops-over-a-hole-and-a-void](board-attend-loops-over-a-hole-and-a-void.md) | With a hole and `"irregular": "void"`, `attend` retried for ever |
| [board-base-calls-a-sound-ruling-refused](board-base-calls-a-sound-ruling-refused.md) | From a base, `attend` said that `recover` would refuse a ruling which it takes |
| [board-base-silences-the-no-ruling-warning](board-base-silences-the-no-ruling-warning.md) | After a sitting, trustees were not warned that a record has no ruling |
| [board-empty-give-up-makes-a-proposal-unreadable](board-empty-give-up-makes-a-proposal-unreadable.md) | A ruling with an empty list made a proposal that no trustee could read |
| [board-fence-screen-misses-what-a-hole-undoes](board-fence-screen-misses-what-a-hole-undoes.md) | Before the fence, a trustee read "Nothing is undone" of a recovery that took a buyer's block away |
| [board-five-sittings-hang-on-one-key](board-five-sittings-hang-on-one-key.md) | "Have every trustee sit" left every base with a bare quorum |
| [board-many-member-keys-strand-the-signatures](board-many-member-keys-strand-the-signatures.md) | With new keys for over 320 members, the trustees' signatures never reached the commander |
| [board-many-witnesses-keep-trustees-from-ready](board-many-witnesses-keep-trustees-from-ready.md) | With about 550 cosignatures on a checkpoint, no trustee could say that it was ready |
| [board-recover-says-nothing-is-stopped](board-recover-says-nothing-is-stopped.md) | In an epoch that was fenced already, `recover` said "Nothing is stopped yet" |
| [board-status-says-writes-are-stopped](board-status-says-writes-are-stopped.md) | `incident status` said that writes were stopped while changes were still saved |
| [board2-flood-lets-recover-fence-on-a-disk-too-small](board2-flood-lets-recover-fence-on-a-disk-too-small.md) | After a flood, `recover` fenced on a disk that was too small to finish |
| [board2-hole-changes-the-records-version](board2-hole-changes-the-records-version.md) | A recovery with a hole announced version 3, and then said CHANGED |
| [board2-one-fenced-witness-passes-for-stopped-writes](board2-one-fenced-witness-passes-for-stopped-writes.md) | One fenced witness passed for stopped writes |
| [board2-one-old-party-strands-many-member-keys](board2-one-old-party-strands-many-member-keys.md) | With an earlier commander or trustee, many members' keys still strand the signatures (open) |
| [board2-running-attend-is-deaf-after-a-rival-record](board2-running-attend-is-deaf-after-a-rival-record.md) | A running `attend` was told that it would see the next proposal, and did not |
| [board2-trustees-copy-refutes-a-hole-only-after-the-fence](board2-trustees-copy-refutes-a-hole-only-after-the-fence.md) | Trustees who held the lost entries said so only once writes were stopped |
| [bogus-abandoned-line-passes-unsaved-round](bogus-abandoned-line-passes-unsaved-round.md) | One made-up `abandoned` line got an unsaved round past `trustee check` |
| [branch-a-hole-lets-an-unsaved-branch-be-cut-at](branch-a-hole-lets-an-unsaved-branch-be-cut-at.md) | A branch in a hole was offered as a cut |
| [brim-stored-documents-take-the-logs-room](brim-stored-documents-take-the-logs-room.md) | With no mirrors, nearly full replicas stay out of Raft after an erasure and a restart |
| [busy-worker-is-taken-for-cut-off](busy-worker-is-taken-for-cut-off.md) | A busy worker is taken for cut off, and its work is done again |
| [cascaded-key-passes-while-verdicts-are-late](cascaded-key-passes-while-verdicts-are-late.md) | While verdicts were late, a key that stemmed from a stolen one counted as the holder's own |
| [cases-audit-waits-for-one-silent-mirror](cases-audit-waits-for-one-silent-mirror.md) | One silent mirror holds up an audit, and the end of a recovery, for 15 s |
| [catch-up-starts-over-when-a-connection-breaks](catch-up-starts-over-when-a-connection-breaks.md) | A catch-up never ended on a link that broke once in every chunk |
| [certificate-vouches-for-a-rival-opening](certificate-vouches-for-a-rival-opening.md) | After a `rival-opening` ruling, `verify` says that every saved update is in the head |
| [changed-reason-is-ignored](changed-reason-is-ignored.md) | A changed `--reason` was silently ignored once the fence was drafted |
| [check-left-given-up-entries-out-of-the-effect](check-left-given-up-entries-out-of-the-effect.md) | A trustee's check left given-up entries out of the effect |
| [check-refuses-the-ruling-that-keeps-all](check-refuses-the-ruling-that-keeps-all.md) | One lying mirror made `trustee check` call every possible record wrong |
| [check-signs-before-a-slow-witness-shows-a-rival](check-signs-before-a-slow-witness-shows-a-rival.md) | A check signs before a slow witness shows a rival record |
| [chosen-size-adopts-another-round](chosen-size-adopts-another-round.md) | A ruling that chose one round in doubt applied any other of its size |
| [clerk-explain-drops-a-certified-exception](clerk-explain-drops-a-certified-exception.md) | `explain --rule stolen` undid a sale that an earlier recovery had ruled genuine |
| [clerk-old-certificate-passes-an-undone-answer](clerk-old-certificate-passes-an-undone-answer.md) | `verify` passed a saved answer or history with an outdated certificate |
| [clerk-rerun-repeats-a-saved-change](clerk-rerun-repeats-a-saved-change.md) | A command that was run again to settle it undid a colleague's change |
| [clerk-rule-reads-its-flags-twice](clerk-rule-reads-its-flags-twice.md) | `rule` called a key stolen that nobody had named |
| [client-clock-step-stops-following](client-clock-step-stops-following.md) | After its clock was put back, a running client could not follow a recovery |
| [client-concurrent-calls-take-stale-answer](client-concurrent-calls-take-stale-answer.md) | While one call looked for a newer checkpoint, the others returned the old one |
| [client-create-wipes-after-restamp](client-create-wipes-after-restamp.md) | `record create` and `contact add` wiped a colleague's change |
| [client-cut-assignments-uncounted](client-cut-assignments-uncounted.md) | An assignment across the edge of a range was not counted |
| [client-dead-url-makes-refusals-unknown](client-dead-url-makes-refusals-unknown.md) | A URL that drops requests made refusals unknown for good |
| [client-ditto-marks-swallow-a-row](client-ditto-marks-swallow-a-row.md) | Ditto marks in a CSV file hid a row |
| [client-empty-argument-changes-meaning](client-empty-argument-changes-meaning.md) | An empty argument was taken for one that was left out |
| [client-export-keeps-a-commented-org](client-export-keeps-a-commented-org.md) | The export named a holder for the pool's numbers if the org had a comment |
| [client-export-names-a-holder-for-free-numbers](client-export-names-a-holder-for-free-numbers.md) | The export named a holder for numbers that the pool holds |
| [client-far-client-misses-recovery](client-far-client-misses-recovery.md) | A client 260 ms away never followed a recovery that moved the replicas |
| [client-gateway-error-called-refused](client-gateway-error-called-refused.md) | A proxy's error in JSON made a saved change "refused" |
| [client-goes-back-for-an-instant](client-goes-back-for-an-instant.md) | A busy client could read from before a change for which it had a receipt |
| [client-history-pages-hide-a-recovery](client-history-pages-hide-a-recovery.md) | A history with pages of two epochs showed a voided theft as kept |
| [client-holdings-denies-prefixed-holder](client-holdings-denies-prefixed-holder.md) | `holdings holder:HANDLE` proved that the holder did not exist |
| [client-import-frees-an-allocated-block](client-import-frees-an-allocated-block.md) | An import silently gave the pool a block that the dump allocated |
| [client-in-doubt-skips-drop-check](client-in-doubt-skips-drop-check.md) | After an unknown outcome, a transfer dropped assignments unasked |
| [client-js-signs-what-was-not-meant](client-js-signs-what-was-not-meant.md) | The JavaScript example signed malformed operations with another meaning |
| [client-killed-after-save-repeats](client-killed-after-save-repeats.md) | A command that died before its report made a second change |
| [client-killed-submit-called-refused](client-killed-submit-called-refused.md) | `change submit`, run again after a kill, called a saved change refused |
| [client-object-shown-with-two-holders](client-object-shown-with-two-holders.md) | RDAP and WHOIS gave a holder numbers that another held |
| [client-old-certificate-unmarks-a-theft](client-old-certificate-unmarks-a-theft.md) | An old certificate turned a proven "set aside" into "kept" |
| [client-one-replica-hides-verdicts](client-one-replica-hides-verdicts.md) | One replica kept a recovery's verdicts from `watch` and `history` |
| [client-pages-of-two-states](client-pages-of-two-states.md) | `lookup --all` printed a mixture of two states as proven at one checkpoint |
| [client-paused-process-hangs-all](client-paused-process-hangs-all.md) | One stopped client hung every other that shared its memory |
| [client-rerun-enrols-the-wrong-key](client-rerun-enrols-the-wrong-key.md) | A corrected `enrol` saved the mistaken one, whose only contact was another key |
| [client-rerun-makes-a-second-change](client-rerun-makes-a-second-change.md) | A command that was run again made a second change, against the numbers' next holder |
| [client-returning-reader-needs-a-mirror](client-returning-reader-needs-a-mirror.md) | A newly seeded replica cannot serve a returning client while no other copy answers |
| [client-settling-drops-other-note](client-settling-drops-other-note.md) | Settling one change dropped the note of a later one |
| [client-shared-memory-hides-recovery](client-shared-memory-hides-recovery.md) | A running client was not told of a recovery that another process met first |
| [client-slow-clock-misses-recovery](client-slow-clock-misses-recovery.md) | With a clock that is behind, a client took a closed epoch's state for fresh |
| [client-slow-clock-silences-watch](client-slow-clock-silences-watch.md) | With a clock that is behind, `watch` never warned |
| [client-slow-link-never-finishes](client-slow-link-never-finishes.md) | On a slow link, a large document could be neither fetched nor sent |
| [client-slow-replica-hangs-calls](client-slow-replica-hangs-calls.md) | One slow replica held a call for ever |
| [client-status-denies-working-writes](client-status-denies-working-writes.md) | `status` said that writes were refused when it only could not reach the leader |
| [client-sync-judges-crossing-by-pieces](client-sync-judges-crossing-by-pieces.md) | A sync judged crossing by the pieces of a record, and the leader by its runs |
| [client-sync-late-restore-outlives-a-prune](client-sync-late-restore-outlives-a-prune.md) | A late step that restored a record undid a later prune |
| [client-sync-leaves-stale-note](client-sync-leaves-stale-note.md) | After `record sync`, a repeated command said "Saved" and changed nothing |
| [client-sync-misses-a-run-into-another-holder](client-sync-misses-a-run-into-another-holder.md) | A sync sends a row that crosses a record shared with another holder |
| [client-sync-never-writes-lost-receipts](client-sync-never-writes-lost-receipts.md) | A sync that was run again never wrote the receipts that it had missed |
| [client-sync-prunes-a-listed-remainder](client-sync-prunes-a-listed-remainder.md) | A sync pruned the remainder that its row listed, once that had two pieces |
| [client-sync-remove-spares-no-bare-row](client-sync-remove-spares-no-bare-row.md) | A late deletion removes a row with no values, even under `--empty-cells remove` |
| [client-sync-restore-wipes-a-saved-edit](client-sync-restore-wipes-a-saved-edit.md) | A sync that made a record whole wiped a saved edit |
| [client-sync-revives-a-saved-deletion](client-sync-revives-a-saved-deletion.md) | A sync brought back a record whose deletion another run had saved |
| [client-sync-stopped-by-a-field-it-keeps](client-sync-stopped-by-a-field-it-keeps.md) | A record that had lost a part stopped a sync over a field with no column |
| [client-sync-stuck-on-a-split-record](client-sync-stuck-on-a-split-record.md) | A sync could not prune or restore a split record with another assignment in it |
| [client-sync-undone-by-a-late-step](client-sync-undone-by-a-late-step.md) | Three kinds of unknown step still undid a later sync |
| [client-two-liars-use-up-a-call](client-two-liars-use-up-a-call.md) | A lying replica got 10 s of a read |
| [client-verify-passes-undone-answer](client-verify-passes-undone-answer.md) | `verify --certificate` exited 0 for answers that the recovery undid |
| [client-watch-calls-own-sale-stolen](client-watch-calls-own-sale-stolen.md) | After one failed history, a watch carried the holder's own sale as stolen for good |
| [client-watch-follows-the-handle](client-watch-follows-the-handle.md) | Moving a handle turned a resumed watch to another holder |
| [client-watch-held-by-one-mirror](client-watch-held-by-one-mirror.md) | One dragging mirror kept a watch silent for minutes |
| [client-watch-loses-revisions](client-watch-loses-revisions.md) | A watch that ended before the verdicts came never revised anything |
| [client-watch-misses-numbers-given-back](client-watch-misses-numbers-given-back.md) | A running watch did not follow the numbers that a recovery gave back |
| [client-watch-misses-unnamed-theft](client-watch-misses-unnamed-theft.md) | A resumed watch printed nothing for a forged allocation of the holder's numbers |
| [client-watch-once-blinded](client-watch-once-blinded.md) | `watch --once` passed over a theft that two mirrors served |
| [client-watch-position-outgrows-an-argument](client-watch-position-outgrows-an-argument.md) | A watch printed a position that no command could be given |
| [client-watch-revises-only-named](client-watch-revises-only-named.md) | A resumed watch revised only the changes that name the holder |
| [client-watch-stays-with-old-mirrors](client-watch-stays-with-old-mirrors.md) | A running watch went blind when an epoch replaced the mirrors |
| [client-watch-trusts-a-relisted-key](client-watch-trusts-a-relisted-key.md) | A resumed watch took a theft by a removed key for the holder's own sale |
| [client-whois-denies-aut-nums](client-whois-denies-aut-nums.md) | WHOIS proved that a holder had no `aut-num`, and showed one when asked for it |
| [client-whois-m-skips-an-assignment](client-whois-m-skips-an-assignment.md) | WHOIS `-m` left out an assignment that lies across two holdings |
| [client-whois-more-specific](client-whois-more-specific.md) | WHOIS `-M` listed an object twice across pages, and `-b` inherited nothing with it |
| [client-wide-verdict-blocks-history](client-wide-verdict-blocks-history.md) | One partly applied change made unrelated histories unreadable |
| [client-withdraw-believes-a-history](client-withdraw-believes-a-history.md) | A replica that hid a sale got status 0 for withdrawing it |
| [client-withdraw-says-too-late](client-withdraw-says-too-late.md) | `change withdraw` said "too late" of a transfer that was never submitted |
| [clients-export-goes-back-behind-its-last-run](clients-export-goes-back-behind-its-last-run.md) | `export` went back behind its own last run |
| [clients-feed-advises-a-watch-that-shows-nothing](clients-feed-advises-a-watch-that-shows-nothing.md) | The command that a feed advised showed nothing of the past |
| [clients-feed-hides-what-a-cut-gave-up](clients-feed-hides-what-a-cut-gave-up.md) | A feed did not say that a recovery had cut the log |
| [clients-filter-is-empty-for-a-foreign-set-with-a-depth](clients-filter-is-empty-for-a-foreign-set-with-a-depth.md) | `bgpq4 -S` with `-L` or `EXCEPT` got an empty filter for a foreign set |
| [clients-record-create-overwrites-another-customer](clients-record-create-overwrites-another-customer.md) | `record create` replaced another customer's values |
| [clients-rerun-after-an-unrelated-change-undoes-a-colleague](clients-rerun-after-an-unrelated-change-undoes-a-colleague.md) | A rerun after any saved change undid a colleague's |
| [clients-set-edits-silence-every-holders-feed](clients-set-edits-silence-every-holders-feed.md) | One member's edits of a large AS set froze every feed |
| [clients-sync-publishes-a-withdrawn-row](clients-sync-publishes-a-withdrawn-row.md) | `record sync` published a row that had been taken out of the file |
| [clients-verify-passes-a-whois-answer-with-blanked-lines](clients-verify-passes-a-whois-answer-with-blanked-lines.md) | `verify` passed a WHOIS answer whose lines a terminal hid |
| [clients-watch-from-0-with-relist-drops-imported-numbers](clients-watch-from-0-with-relist-drops-imported-numbers.md) | A watch from 0 with --relist watched no imported numbers |
| [clients-watch-of-two-misses-changes-after-a-cut](clients-watch-of-two-misses-changes-after-a-cut.md) | After a cut, a watch of two holders skipped one holder's changes |
| [clients-whois-lists-every-covering-route](clients-whois-lists-every-covering-route.md) | WHOIS listed every covering route |
| [clients2-export-changes-a-bought-blocks-country](clients2-export-changes-a-bought-blocks-country.md) | A sale of other numbers changed a bought block's country |
| [clients2-reconcile-says-done-while-its-last-run-can-land](clients2-reconcile-says-done-while-its-last-run-can-land.md) | `reconcile` exited 0 while its last run's false route could still arrive |
| [clients2-settling-exits-0-for-an-overwritten-change](clients2-settling-exits-0-for-an-overwritten-change.md) | Two ways to settle a change hid that it had been written over |
| [clients2-sync-forgets-a-step-that-is-still-saved](clients2-sync-forgets-a-step-that-is-still-saved.md) | `record sync` forgot a step that was then saved |
| [clients2-undo-of-an-unknown-change-says-nothing-is-there](clients2-undo-of-an-unknown-change-says-nothing-is-there.md) | Undoing a change of unknown outcome said that nothing was there |
| [clients2-upgrade-step-strands-a-utf16-locked-key](clients2-upgrade-step-strands-a-utf16-locked-key.md) | The advice for a passphrase in UTF-16 locked its owner out |
| [clients2-watch-from-an-index-hides-a-forgery](clients2-watch-from-an-index-hides-a-forgery.md) | A watch from an index hid a forgery at numbers that had since left the holder |
| [clock-auditors-slow-clock-passes-a-lapsed-sale](clock-auditors-slow-clock-passes-a-lapsed-sale.md) | An audit on a machine with a slow clock passed a lapsed sale |
| [clock-export-and-reconcile-go-behind-a-receipt](clock-export-and-reconcile-go-behind-a-receipt.md) | `reconcile` and `export` went behind a checkpoint that their memory had |
| [clock-follower-stops-reads-without-witnesses](clock-follower-stops-reads-without-witnesses.md) | Without witnesses, a follower stopped answering after a restart, a pause or a step of its clock |
| [clock-new-leaders-clock-ends-confirmed-holds](clock-new-leaders-clock-ends-confirmed-holds.md) | A new leader's wrong clock ended confirmed holds |
| [clock-no-mirrors-recovery-calls-read-replicas-unread](clock-no-mirrors-recovery-calls-read-replicas-unread.md) | With no mirrors, a recovery could not finish its report on a document that was gone |
| [clock-slow-clock-serves-old-answers](clock-slow-clock-serves-old-answers.md) | A lagging replica with a slow clock went on serving old answers |
| [clock-stock-witnesses-fail-a-pause](clock-stock-witnesses-fail-a-pause.md) | Nothing said that stock witnesses do not count for a pause |
| [cluster-epoch-lowers-the-rules](cluster-epoch-lowers-the-rules.md) | An upkeep could lower the version of the rules |
| [cluster-failed-node-waits-for-its-json](cluster-failed-node-waits-for-its-json.md) | Under `--json`, a node that had failed did not exit while its standard output was stalled |
| [cluster-far-mirrors-fail-a-pause](cluster-far-mirrors-fail-a-pause.md) | With mirrors that took 0.7 s, a new leader of a fenced epoch confirmed no pause |
| [cluster-flood-behind-a-proxy](cluster-flood-behind-a-proxy.md) | Behind a proxy, a flood at the mirrors had writes refused |
| [cluster-flood-of-bundles-stops-writes](cluster-flood-of-bundles-stops-writes.md) | One address that posted the trust file to two mirrors stopped writes |
| [cluster-hung-copy-holds-up-absent-documents](cluster-hung-copy-holds-up-absent-documents.md) | Hung copies were waited out for documents that had been sought in vain |
| [cluster-hung-witnesses-hold-up-a-restart](cluster-hung-witnesses-hold-up-a-restart.md) | A replica that restarted answered nothing for 25 s while the witnesses hung |
| [cluster-last-replica-lacks-the-last-note](cluster-last-replica-lacks-the-last-note.md) | The last replica left never served the last saved round |
| [cluster-late-resume-of-an-old-program](cluster-late-resume-of-an-old-program.md) | A failed resume by the program of 0.11.0 undid a confirmed pause |
| [cluster-moved-witnesses-strand-an-upkeep](cluster-moved-witnesses-strand-an-upkeep.md) | An upkeep that named witnesses' new URLs fenced the epoch, and was then refused |
| [cluster-replaced-key-in-an-old-peer-list](cluster-replaced-key-in-an-old-peer-list.md) | A replaced replica's key counts again if `--peer` still names it (an accepted limit) |
| [cluster-resume-confirmed-in-a-closed-epoch](cluster-resume-confirmed-in-a-closed-epoch.md) | A resume or release was confirmed in an epoch whose successor had opened |
| [cluster-slow-mirrors-hide-an-upkeep](cluster-slow-mirrors-hide-an-upkeep.md) | Slow mirrors never told restored replicas of an upkeep |
| [cluster-slow-witness-strands-an-upkeep](cluster-slow-witness-strands-an-upkeep.md) | With a needed witness that took 6 s, an upkeep fenced the epoch and could never finish |
| [cluster-thawed-follower-serves-ended-routes](cluster-thawed-follower-serves-ended-routes.md) | A thawed follower gave filters from before its pause |
| [cluster-thawed-replica-serves-old-answers](cluster-thawed-replica-serves-old-answers.md) | A thawed replica answered from before its freeze |
| [cluster-unread-replies-at-the-private-port](cluster-unread-replies-at-the-private-port.md) | Unread replies at a replica's private port took its memory |
| [cluster-unread-replies-stop-writes](cluster-unread-replies-stop-writes.md) | Four connections that read no reply stopped writes |
| [cluster-untold-witnesses-hide-an-upkeep](cluster-untold-witnesses-hide-an-upkeep.md) | Restored replicas believed replaced witnesses, served an old state and lost a confirmed pause |
| [cluster-votes-go-without-a-copy](cluster-votes-go-without-a-copy.md) | A mirror that kept a lost round counted as a copy of its rival |
| [cluster-witnesses-with-the-record-miss-the-holds](cluster-witnesses-with-the-record-miss-the-holds.md) | New witnesses that had an upkeep's record already were never given the pause |
| [compare-passes-over-aspas](compare-passes-over-aspas.md) | `route compare` passed over a thief's list of providers |
| [complete-archive-keeps-its-sources-open](complete-archive-keeps-its-sources-open.md) | A complete archive kept files of its sources open |
| [complete-is-said-too-soon](complete-is-said-too-soon.md) | A node called its archive complete without a recovery's verdicts, or on an old seed |
| [connection-past-the-limit-gets-no-reply](connection-past-the-limit-gets-no-reply.md) | A change on a connection past the limit ended as unknown |
| [control-group-limit-unseen](control-group-limit-unseen.md) | A process in a systemd unit, or under version 1 of control groups, does not see its memory limit |
| [core-answers-of-0.3.0-called-altered](core-answers-of-0.3.0-called-altered.md) | `verify` called true RDAP and WHOIS answers of 0.3.0 altered |
| [core-catch-up-capped-at-a-minute](core-catch-up-capped-at-a-minute.md) | A replica that was behind by large entries never caught up on a modest link |
| [core-catch-up-outlasts-sigterm](core-catch-up-outlasts-sigterm.md) | A catch-up did not end when the node was told to stop |
| [core-complete-after-a-failed-catch-up](core-complete-after-a-failed-catch-up.md) | "The archive is complete" was logged by a node that knew that it was behind |
| [core-complete-while-known-behind](core-complete-while-known-behind.md) | A replica that knew its disk was old reported a complete archive |
| [core-damaged-document-not-mended](core-damaged-document-not-mended.md) | A document that rotted on a running node stayed damaged until the daily check |
| [core-empty-replica-exits-after-move-to-tls](core-empty-replica-exits-after-move-to-tls.md) | After the mirrors moved to TLS, a replica with an empty disk could not start |
| [core-fixed-timeouts-turn-slow-into-never](core-fixed-timeouts-turn-slow-into-never.md) | Several fixed timeouts failed every time against a node that was only slow |
| [core-follower-with-hung-disk-wins-election](core-follower-with-hung-disk-wins-election.md) | A follower whose disk hung won an election, and led without doing anything |
| [core-frozen-peers-hold-catch-up](core-frozen-peers-hold-catch-up.md) | Frozen peers held a catch-up, though a mirror answered |
| [core-frozen-tls-witnesses-use-up-descriptors](core-frozen-tls-witnesses-use-up-descriptors.md) | The leader leaked two sockets a second for each frozen HTTPS witness |
| [core-frozen-witness-holds-a-call](core-frozen-witness-holds-a-call.md) | One frozen witness held a call while all nodes restarted |
| [core-full-disk-passes-healthz](core-full-disk-passes-healthz.md) | A cosigner on a full disk said that it was well |
| [core-hung-majority-never-refuses](core-hung-majority-never-refuses.md) | While a majority's disks hung, the leader refused no change |
| [core-hung-reads-delay-a-write](core-hung-reads-delay-a-write.md) | A replica whose disk reads hung answered writes late |
| [core-lagging-mirror-is-fed-for-ever](core-lagging-mirror-is-fed-for-ever.md) | A mirror that was behind by two minutes of documents never caught up once it was needed |
| [core-last-replica-refuses-reads-in-an-outage](core-last-replica-refuses-reads-in-an-outage.md) | With no witness quorum, the last replica answers no read if it restarts behind |
| [core-leader-clock-logs-lapsed-sale](core-leader-clock-logs-lapsed-sale.md) | The leader's clock decided whether a transfer had lapsed |
| [core-leader-with-hung-disk-keeps-the-lead](core-leader-with-hung-disk-keeps-the-lead.md) | A leader whose disk hung outside one fsync kept the lead |
| [core-log-copy-restarts-on-thin-links](core-log-copy-restarts-on-thin-links.md) | On thin links, one replica that could not call out stopped writes for 83 s |
| [core-lost-leader-passes-two-seconds](core-lost-leader-passes-two-seconds.md) | With cosigners 250 ms away, a lost leader makes updates take over 2 s |
| [core-lost-round-stops-writes-for-good](core-lost-round-stops-writes-for-good.md) | After a round is lost with its mirrors' copies, writes never resume unaided |
| [core-lower-quorum-logs-a-change-twice](core-lower-quorum-logs-a-change-twice.md) | After an upkeep lowered the trustees' quorum, a saved change was logged again |
| [core-mirror-repair-blocks-cosigning](core-mirror-repair-blocks-cosigning.md) | A mirror cosigned nothing while it repaired itself from a slow or silent copy |
| [core-missed-replacement-strands-a-replica](core-missed-replacement-strands-a-replica.md) | A replica that missed a replacement never rejoined while the new replica led |
| [core-missing-verdicts-stay-missing](core-missing-verdicts-stay-missing.md) | A recovery's verdicts stayed missing though a copy had them |
| [core-new-leader-goes-by-own-clock](core-new-leader-goes-by-own-clock.md) | A new leader judged transfers by its own clock |
| [core-new-mirrors-drop-fed-documents](core-new-mirrors-drop-fed-documents.md) | New mirrors threw away documents that a recovery fed them |
| [core-newer-seed-on-a-full-disk-exits](core-newer-seed-on-a-full-disk-exits.md) | A replica on a full disk exited if its seed was newer |
| [core-old-address-beats-signed-url](core-old-address-beats-signed-url.md) | An old unsigned address hid the URL that an upkeep signed, and writes stopped |
| [core-old-leader-saves-part-of-a-group](core-old-leader-saves-part-of-a-group.md) | An upgraded replica had a leader of 0.14.0 save a part of a group |
| [core-old-replicas-show-old-whois-together](core-old-replicas-show-old-whois-together.md) | Replicas that all started on old disks undid a saved edit in WHOIS and RDAP |
| [core-one-thin-link-holds-a-catch-up](core-one-thin-link-holds-a-catch-up.md) | One thin link held a returning replica, and writes with it |
| [core-recover-never-ends-with-operators-key](core-recover-never-ends-with-operators-key.md) | With the operator's key, `recover` exited 6 for ever over a missing document |
| [core-refused-for-a-rival-that-is-lost](core-refused-for-a-rival-that-is-lost.md) | A valid change was refused because of a sale that was never logged |
| [core-replaced-replica-key-counts-again](core-replaced-replica-key-counts-again.md) | A replaced replica's key voted again after a recovery |
| [core-replica-panics-as-its-log-reloads](core-replica-panics-as-its-log-reloads.md) | A replica panicked just after its disk was well again |
| [core-restart-saves-a-lapsed-sale](core-restart-saves-a-lapsed-sale.md) | A sale that lapsed while the replicas were down was saved when they returned |
| [core-saved-order-refused-under-old-leader](core-saved-order-refused-under-old-leader.md) | In a rolling upgrade, a saved order was later refused for its own fault |
| [core-slow-cosigners-topple-every-leader](core-slow-cosigners-topple-every-leader.md) | If the quorum took over 5 s, every leader resigned in its second round |
| [core-slow-mirror-disk-refuses-most-writes](core-slow-mirror-disk-refuses-most-writes.md) | With a slow disk in the quorum, the leader refused half of all changes |
| [core-slow-mirror-syncs-stop-writes](core-slow-mirror-syncs-stop-writes.md) | With syncs of 6 s at two mirrors, no round was saved |
| [core-slow-tls-mirrors-never-repair](core-slow-tls-mirrors-never-repair.md) | A copy behind a slow TLS handshake was never reached |
| [core-slow-witness-clock-makes-replicas-say-stalled](core-slow-witness-clock-makes-replicas-say-stalled.md) | One witness's slow clock made every idle replica say `stalled` |
| [core-slow-witnesses-get-writes-refused](core-slow-witnesses-get-writes-refused.md) | When needed witnesses turn slow, writes are refused for about half a minute |
| [core-stalled-round-saves-a-lapsed-sale](core-stalled-round-saves-a-lapsed-sale.md) | A sale that lapsed while a round waited for cosigners was saved as they returned |
| [core-starting-follower-is-silent-in-an-outage](core-starting-follower-is-silent-in-an-outage.md) | While witnesses hang, a follower that restarts answers no read for 15 s |
| [core-steps-starve-old-mirrors](core-steps-starve-old-mirrors.md) | A mirror of 0.4.0 was fed only the first step of a package's documents |
| [core-stock-and-offline-block-recovery](core-stock-and-offline-block-recovery.md) | With 6 stock witnesses and 12 offline, a recovery stopped writes and could not finish (partly open) |
| [core-stock-witnesses-block-a-recovery](core-stock-witnesses-block-a-recovery.md) | With 6 stock witnesses and 12 others offline, writes went on and no recovery could stop them |
| [core-tls-move-leaves-mirrors-old-peers](core-tls-move-leaves-mirrors-old-peers.md) | The move to TLS left the first mirrors with `http://` peers |
| [core-two-stale-mirrors-hide-the-far-one](core-two-stale-mirrors-hide-the-far-one.md) | Two stale mirrors that answered first hid the one that had the log |
| [core-unlogged-order-saved-after-rotation](core-unlogged-order-saved-after-rotation.md) | After a trustee was replaced, an order that was never logged was called saved |
| [core-unsent-fence-stops-writes-later](core-unsent-fence-stops-writes-later.md) | One honest signature on an abandoned fence lets two stolen keys stop writes months later (open) |
| [core-upkeep-past-32-mib-stops-writes-for-good](core-upkeep-past-32-mib-stops-writes-for-good.md) | An upkeep that took the epochs' records past 32 MiB stopped writes for good |
| [core-voided-erasure-loses-the-document](core-voided-erasure-loses-the-document.md) | A thief's erasure that was passed on destroys a saved document (open) |
| [core-wiped-follower-goes-back](core-wiped-follower-goes-back.md) | A follower that had lost its directory answered at an older checkpoint |
| [core2-catch-up-parts-a-resent-groups-answer](core2-catch-up-parts-a-resent-groups-answer.md) | A replica that caught up in mid-reply called half a saved group refused |
| [core2-restart-parts-a-group-with-a-saved-change](core2-restart-parts-a-group-with-a-saved-change.md) | After a restart, a saved change stopped its group |
| [core2-restarted-replica-is-silent-while-cosigners-hang](core2-restarted-replica-is-silent-while-cosigners-hang.md) | A replica that restarted among hung cosigners answered no read for over 30 s (partly open) |
| [core2-restore-after-retired-cosigners-never-finds-the-registry](core2-restore-after-retired-cosigners-never-finds-the-registry.md) | Restored replicas never found the registry once upkeeps had retired every cosigner that they knew |
| [core2-two-groups-merge-over-a-gap](core2-two-groups-merge-over-a-gap.md) | Two groups with one number joined over a gap |
| [cores-decide-what-is-revived](cores-decide-what-is-revived.md) | The number of cores decided whether the replay without the ruling was given up |
| [cosigner-audit-calls-a-hole-damage](cosigner-audit-calls-a-hole-damage.md) | After a `give_up`, every audit called sound copies damaged |
| [cosigner-far-witness-never-rejoins](cosigner-far-witness-never-rejoins.md) | A far witness that restarted cosigned nothing while members kept writing |
| [cosigner-full-disk-rewind-drops-saved-entries](cosigner-full-disk-rewind-drops-saved-entries.md) | On a full disk, a rewind cut below what the mirror had cosigned |
| [cosigner-log-key-empties-mirrors-after-upkeep](cosigner-log-key-empties-mirrors-after-upkeep.md) | After an upkeep, the log key could make every mirror drop the saved log |
| [cosigner-mirror-keeps-a-false-certificate](cosigner-mirror-keeps-a-false-certificate.md) | Honest nodes served a certificate that did not verify |
| [cosigner-mirror-misses-an-erasure-order](cosigner-mirror-misses-an-erasure-order.md) | A mirror that restarted just after an order kept the document |
| [cosigner-mirror-never-takes-a-hole](cosigner-mirror-never-takes-a-hole.md) | After entries were given up, the mirrors that had lost them stayed incomplete for ever |
| [cosigner-new-key-hides-witness-history](cosigner-new-key-hides-witness-history.md) | A witness that changed its key gave none of its earlier history |
| [cosigner-one-request-kills-a-witness](cosigner-one-request-kills-a-witness.md) | One unsigned statement cost a node 3 GB |
| [cosigner-one-witness-dates-the-future](cosigner-one-witness-dates-the-future.md) | One witness dated a checkpoint in the year 292277026596 |
| [cosigner-plain-uploads-kill-a-mirror](cosigner-plain-uploads-kill-a-mirror.md) | Each connection could take 16 MiB of a mirror's memory |
| [cosigner-replay-shuts-out-restarted-witness](cosigner-replay-shuts-out-restarted-witness.md) | Replaying a public checkpoint kept a restarted cosigner from cosigning |
| [cosigner-slow-witnesses-stop-every-restart](cosigner-slow-witnesses-stop-every-restart.md) | Slow witnesses counted for a checkpoint, but not for a survey |
| [cosigner-takes-a-round-with-no-term](cosigner-takes-a-round-with-no-term.md) | A cosigner took a lost round that came with no term |
| [cosigner-upkeep-saves-sale-without-evidence](cosigner-upkeep-saves-sale-without-evidence.md) | An upkeep let a change be saved whose evidence no mirror had |
| [cosigner-witness-cosigns-as-a-mirror](cosigner-witness-cosigns-as-a-mirror.md) | A running witness cosigned as a mirror |
| [costly-tail-discards-the-monitors-proof](costly-tail-discards-the-monitors-proof.md) | Costly changes made a recovery discard the progress that proved a forgery |
| [crowd-clocks-of-many-witnesses-time-out-together](crowd-clocks-of-many-witnesses-time-out-together.md) | A trustee on a narrow link heard the clocks of none of 700 witnesses |
| [crowd-each-witness-sends-the-new-record](crowd-each-witness-sends-the-new-record.md) | A program that lacked a record fetched it from every witness |
| [crowd-frozen-witness-delays-the-recoverys-base](crowd-frozen-witness-delays-the-recoverys-base.md) | One frozen witness held up a recovery's base for 30 s |
| [crowd-invented-tree-has-the-whole-log-read](crowd-invented-tree-has-the-whole-log-read.md) | One lying witness could make a trustee read the whole log from every mirror |
| [current-disk-called-old-after-upkeep](current-disk-called-old-after-upkeep.md) | Replicas with current disks refused reads after an upkeep whose head was an open round |
| [cut-none-behind-the-latest-record](cut-none-behind-the-latest-record.md) | No cut goes behind the latest record (fixed for records of version 3) |
| [cut-off-follower-gives-old-filters](cut-off-follower-gives-old-filters.md) | A follower that was cut off gave `bgpq4` ended routes |
| [cut-off-id-names-another-holder](cut-off-id-names-another-holder.md) | A cut-off last line gave its row to another holder |
| [cut-off-replica-holds-an-update](cut-off-replica-holds-an-update.md) | Updates took over 2 s at a site that was cut off from all but its clients |
| [cut-records-block-recovery](cut-records-block-recovery.md) | Large records that were cut many times ran a recovery out of memory |
| [daily-check-reads-the-cache](daily-check-reads-the-cache.md) | The daily check missed rot behind the page cache |
| [damaged-progress-ends-every-run](damaged-progress-ends-every-run.md) | Damage to one part of a saved state ended every run |
| [dates-misjudge-some-dumps](dates-misjudge-some-dumps.md) | `reconcile` misjudges the age of some dumps |
| [dead-branch-blinds-the-monitor](dead-branch-blinds-the-monitor.md) | The monitor dated a lapsed sale by a branch that was given up |
| [dead-branch-undates-later-sales](dead-branch-undates-later-sales.md) | A branch that was given up kept later sales from being dated |
| [dead-connections-delay-the-handover](dead-connections-delay-the-handover.md) | Dead connections kept a leader that was cut off from handing over for 5 s |
| [dead-sources-silence-the-monitor](dead-sources-silence-the-monitor.md) | Two dead `--source` replicas kept the monitor from raising `withheld` |
| [deliver-calls-a-serving-replica-undelivered](deliver-calls-a-serving-replica-undelivered.md) | A second `recover --deliver` listed serving replicas as undelivered |
| [denied-round-is-forced](denied-round-is-forced.md) | A round that the witnesses showed they never signed was the only choice |
| [dense-dead-branch-drops-a-saved-round](dense-dead-branch-drops-a-saved-round.md) | An earlier epoch's dead branch made the ruling on offer drop a saved round |
| [dense-dead-branch-makes-since-early](dense-dead-branch-makes-since-early.md) | After a dense dead branch a ruling's `since` fell into the epoch before |
| [dense-dead-branch-misdates-sales](dense-dead-branch-misdates-sales.md) | After a dense dead branch an honest sale was called lapsed |
| [depot-early-hole-ends-exports-for-good](depot-early-hole-ends-exports-for-good.md) | After a recovery gave up the log's first entries, no export worked again |
| [depot-hole-at-an-upkeep-fences-for-good](depot-hole-at-an-upkeep-fences-for-good.md) | A lost tile at the latest record's head could not be given up |
| [depot-lost-erasure-is-undone](depot-lost-erasure-is-undone.md) | An erasure is lost with its entry (open) |
| [depot-no-trustee-can-check-a-receipt](depot-no-trustee-can-check-a-receipt.md) | No trustee could check a record whose head needed a receipt |
| [depot-recovery-revives-a-retired-custodian](depot-recovery-revives-a-retired-custodian.md) | A recovery gave a retired custodian's key its power back |
| [depot-voided-erasure-spoils-every-backup](depot-voided-erasure-spoils-every-backup.md) | An erasure that was passed on and then voided keeps every sign of loss on |
| [desk-cache-before-witnesses-hides-an-epoch](desk-cache-before-witnesses-hides-an-epoch.md) | A stock cache before witnesses or mirrors hid a fence and a new epoch |
| [desk-freed-id-stops-a-holders-reconciling](desk-freed-id-stops-a-holders-reconciling.md) | An id that another holder once had stopped a holder's reconciling |
| [desk-moved-id-names-the-wrong-holder](desk-moved-id-names-the-wrong-holder.md) | An id that a dump had moved named its former holder |
| [desk-report-search-misses-changes](desk-report-search-misses-changes.md) | The report's search left out undone changes |
| [disk-and-many-checkpoints-drop-a-sale](disk-and-many-checkpoints-drop-a-sale.md) | A saved sale on a mirror's disk is still given up after 3,600 checkpoints |
| [disk-backup-lacks-older-verdicts](disk-backup-lacks-older-verdicts.md) | A backup silently left out an earlier recovery's verdicts |
| [disk-blocked-command-ignores-signals](disk-blocked-command-ignores-signals.md) | A command that waited in `open` or `flock` could not be stopped |
| [disk-cached-words-hide-bit-rot](disk-cached-words-hide-bit-rot.md) | A node's check did not read the dictionary from the disk |
| [disk-check-misses-held-middle](disk-check-misses-held-middle.md) | `trustee check` missed entries in the middle of a hole |
| [disk-damaged-alarms-file-is-overwritten](disk-damaged-alarms-file-is-overwritten.md) | A damaged `alarms.json` was overwritten by the next alarm |
| [disk-damaged-checkpoint-shuts-out-the-seed](disk-damaged-checkpoint-shuts-out-the-seed.md) | A damaged checkpoint made a replica ignore its seed and the mirrors |
| [disk-export-passes-over-a-slow-source](disk-export-passes-over-a-slow-source.md) | An export passed over a slow source, and replaced the published file with an older one |
| [disk-failed-load-is-never-retried](disk-failed-load-is-never-retried.md) | Damaged replicas that started before the mirrors never served again |
| [disk-full-and-torn-disk-stops-the-start](disk-full-and-torn-disk-stops-the-start.md) | A node with a torn tail did not start on a full disk |
| [disk-half-copied-seed-is-taken-for-good](disk-half-copied-seed-is-taken-for-good.md) | A founding seed that was cut short was accepted, and the whole one was then ignored |
| [disk-honest-mirrors-block-a-hole](disk-honest-mirrors-block-a-hole.md) | Honest mirrors that had lost a tile kept the trustees from giving it up |
| [disk-junk-record-in-seed-wipes-replicas](disk-junk-record-in-seed-wipes-replicas.md) | A junk file in the seed cut replicas back to it, and then hid a real recovery's seed |
| [disk-last-resort-ignored-by-pause](disk-last-resort-ignored-by-pause.md) | Trustees' signatures counted as an order for a holder that had refused them |
| [disk-new-mirror-is-never-complete](disk-new-mirror-is-never-complete.md) | A mirror that started empty did not log that its archive is complete |
| [disk-overlapping-exports-go-back](disk-overlapping-exports-go-back.md) | Of two exports with one `--dir`, the slower put the file and the progress back |
| [disk-pipe-in-a-source-hangs](disk-pipe-in-a-source-hangs.md) | A named pipe in a copy hung `backup --from` and a node's `--seed` |
| [disk-rebuilt-tree-forgets-holes](disk-rebuilt-tree-forgets-holes.md) | A rebuilt tree file had no holes, so the node stayed incomplete for good |
| [disk-replica-buffers-a-whole-pack](disk-replica-buffers-a-whole-pack.md) | A replica held a whole pack of documents in memory for each request |
| [disk-replica-buffers-a-whole-pack-again](disk-replica-buffers-a-whole-pack-again.md) | A replica that had just started kept a copy of each document that it sent |
| [disk-replicas-ignore-a-moved-mirror](disk-replicas-ignore-a-moved-mirror.md) | Replicas ignored the trust file's address of a cosigner whose URL an upkeep had once changed |
| [disk-restore-ignores-the-dropped-mirrors](disk-restore-ignores-the-dropped-mirrors.md) | Replicas that were restored during an upkeep never asked its old mirrors |
| [disk-seeded-mirror-revives-erased-data](disk-seeded-mirror-revives-erased-data.md) | Personal data that every mirror had erased came back with a mirror's seed |
| [disk-state-file-shared-with-seed](disk-state-file-shared-with-seed.md) | A replica's state file was a hard link to the seed's, so one flipped bit spoiled both |
| [disk-stopping-leader-drops-admitted](disk-stopping-leader-drops-admitted.md) | A stopping leader abandoned a change whose round took over 2 s |
| [disputes-borrowed-buyers-key-hides-a-theft](disputes-borrowed-buyers-key-hides-a-theft.md) | A thief hid a sale from the leads by making the buyer's key the victim's contact |
| [disputes-borrowed-registrar-key-hides-a-theft](disputes-borrowed-registrar-key-hides-a-theft.md) | A thief hid a sale from the leads by making the registrar's key the victim's contact |
| [disputes-buyers-confirmation-keeps-a-theft](disputes-buyers-confirmation-keeps-a-theft.md) | A buyer's confirmation excepted the seller's stolen key |
| [disputes-confirmation-needs-a-second-run](disputes-confirmation-needs-a-second-run.md) | A confirmed change fell in the run that ruled its key stolen |
| [disputes-contradicted-file-is-not-doubted](disputes-contradicted-file-is-not-doubted.md) | The questions doubted a locked-out owner, and not the thief |
| [disputes-corrected-answer-keeps-a-theft](disputes-corrected-answer-keeps-a-theft.md) | A holder's earlier confirmation outweighed its accepted dispute |
| [disputes-early-confirmation-hides-a-theft](disputes-early-confirmation-hides-a-theft.md) | A thief's confirmation closed the lead to a second victim |
| [disputes-forged-gift-takes-an-allocation](disputes-forged-gift-takes-an-allocation.md) | A thief's dispute undid an honest member's allocation |
| [disputes-late-tidying-ends-a-set](disputes-late-tidying-ends-a-set.md) | An order's late removal of a page ended a saved AS set |
| [disputes-locked-out-owner-is-overruled](disputes-locked-out-owner-is-overruled.md) | A thief won a conflict of disputes by removing the owner's key |
| [disputes-orders-pages-fill-a-small-holder](disputes-orders-pages-fill-a-small-holder.md) | Orders on a large AS set used up a small holder's addresses |
| [disputes-registrars-exception-clears-a-theft](disputes-registrars-exception-clears-a-theft.md) | An exception for the registrar's approval let a thief confirm the sale |
| [disputes-rehearsal-leaves-a-command-uncounted](disputes-rehearsal-leaves-a-command-uncounted.md) | The rehearsal of a ruling left a needed command uncounted |
| [disputes-true-confirmation-closes-no-lead](disputes-true-confirmation-closes-no-lead.md) | `explain leads: --disputes` closed no lead |
| [disputes-void-overrides-the-trustees-exception](disputes-void-overrides-the-trustees-exception.md) | An unconfirmed dispute voided a sale that the trustees had excepted |
| [document-erased-in-the-new-epoch-called-missing](document-erased-in-the-new-epoch-called-missing.md) | A document erased in the new epoch was reported missing, and honest mirrors were blamed |
| [document-request-expires-as-an-outage-ends](document-request-expires-as-an-outage-ends.md) | A request for a document expired as an outage ended |
| [documents-delivered-seeds-miss-late-documents](documents-delivered-seeds-miss-late-documents.md) | Documents that a later run found never reached replicas with delivered seeds |
| [documents-moved-mirrors-cannot-hand-over](documents-moved-mirrors-cannot-hand-over.md) | A mirror that had moved could not hand its documents to its successors |
| [documents-new-mirrors-revive-erased-data](documents-new-mirrors-revive-erased-data.md) | Erased personal data came back when seeded mirrors replaced all the old ones |
| [documents-rekeyed-mirrors-shut-out-a-replica](documents-rekeyed-mirrors-shut-out-a-replica.md) | A replica could not start after it missed the replacement of two moved mirrors |
| [documents-retired-mirrors-are-awaited-again](documents-retired-mirrors-are-awaited-again.md) | Mirrors waited for ever for retired ones that they had already heard out |
| [documents-retired-trustee-revives-erased-data](documents-retired-trustee-revives-erased-data.md) | A restored mirror served erased data once a signer of the erasure was replaced |
| [documents-silent-mirror-lets-an-upgrade-stop-writes](documents-silent-mirror-lets-an-upgrade-stop-writes.md) | A document stopped all writes if a moved mirror was down while the replicas upgraded |
| [documents-stale-addresses-stop-all-reads](documents-stale-addresses-stop-all-reads.md) | No replica started, and so all reads stopped, if two mirrors' addresses were out of date |
| [documents-upgrade-stops-writes-at-moved-mirrors](documents-upgrade-stops-writes-at-moved-mirrors.md) | An upgraded leader stopped all writes at the first document, if most mirrors had moved |
| [draft-leaves-seals-for-good](draft-leaves-seals-for-good.md) | A draft that was tried once left a closed epoch's seals to a scan |
| [drafts-need-one-that-was-withdrawn](drafts-need-one-that-was-withdrawn.md) | A draft needed one that was withdrawn |
| [drafts-revive-what-was-ended-long-ago](drafts-revive-what-was-ended-long-ago.md) | A notice's drafts revived what was ended long ago |
| [drafts-sell-without-the-sale-back](drafts-sell-without-the-sale-back.md) | A sale was drafted without the sale back |
| [dragging-mirror-gets-the-replicas-second-try](dragging-mirror-gets-the-replicas-second-try.md) | A mirror that dragged got the second try that is meant for slow replicas |
| [drill-misses-slow-nodes-and-skips-faults](drill-misses-slow-nodes-and-skips-faults.md) | The fault drill had no narrow link or slow cosigner, and could skip faults unnoticed |
| [drill-takes-a-second-copy-for-a-new-change](drill-takes-a-second-copy-for-a-new-change.md) | The fault drill could end a calm before any new change was saved |
| [drills-run-out-of-descriptors](drills-run-out-of-descriptors.md) | The fault tests ran out of file descriptors on a busy machine |
| [dripping-mirror-holds-a-scan](dripping-mirror-holds-a-scan.md) | A mirror that dripped its tiles held a scan for eight minutes, and was then called rewritten |
| [dump-cut-loses-an-object-that-spans-rows](dump-cut-loses-an-object-that-spans-rows.md) | A cut dump deleted an object that spans rows |
| [dump-cut-loses-assignments-in-a-sold-block](dump-cut-loses-assignments-in-a-sold-block.md) | A cut dump deleted the assignments in a sold block |
| [dump-forgotten-omit-passes-in-new-objects](dump-forgotten-omit-passes-in-new-objects.md) | A forgotten `--omit` publishes a field that only new objects have (open) |
| [dump-hold-withdraws-a-route-before-its-successor](dump-hold-withdraws-a-route-before-its-successor.md) | A hold left its neighbour with no route |
| [dump-large-aut-num-blocks-its-transfer](dump-large-aut-num-blocks-its-transfer.md) | A record that no leader takes kept sold numbers with their seller |
| [dump-left-out-object-of-a-member-fails-the-job](dump-left-out-object-of-a-member-fails-the-job.md) | A member's own route or set failed the nightly run |
| [dump-left-out-set-holds-its-namesakes](dump-left-out-set-holds-its-namesakes.md) | A set that was never imported failed every run |
| [dump-new-organisation-turns-off-the-omit-check](dump-new-organisation-turns-off-the-omit-check.md) | One new organisation let a forgotten `--omit` publish every holder's field |
| [dump-no-rpsl-file-counts-as-whole](dump-no-rpsl-file-counts-as-whole.md) | A run with no RPSL file deleted imported objects |
| [dump-older-file-undoes-a-return-to-the-pool](dump-older-file-undoes-a-return-to-the-pool.md) | An older file undid a return to the pool |
| [dump-one-remark-turns-off-the-omit-check](dump-one-remark-turns-off-the-omit-check.md) | One remark let a forgotten `--omit remarks` publish all others |
| [dump-other-commands-hide-a-stopped-sync](dump-other-commands-hide-a-stopped-sync.md) | Other writes kept a sync waiting behind a stopped one |
| [dump-pause-holds-back-unrelated-routes](dump-pause-holds-back-unrelated-routes.md) | A pause of transfers kept a withdrawn route published |
| [dump-pause-withdraws-a-route-before-its-successor](dump-pause-withdraws-a-route-before-its-successor.md) | A pause left unsold numbers with no route |
| [dump-refused-assignment-blocks-its-neighbours](dump-refused-assignment-blocks-its-neighbours.md) | One refused assignment kept sound new ones out |
| [dump-sellers-bad-assignment-keeps-the-buyers-out](dump-sellers-bad-assignment-keeps-the-buyers-out.md) | A seller's refused assignment kept the buyer's out |
| [dump-sellers-large-object-keeps-the-buyers-out](dump-sellers-large-object-keeps-the-buyers-out.md) | A seller's refused record left the buyer with no record or route |
| [dump-stopped-sync-hangs-all-later-ones](dump-stopped-sync-hangs-all-later-ones.md) | A stopped `record sync` hung all later ones |
| [dump-sync-prunes-for-a-crowded-row](dump-sync-prunes-for-a-crowded-row.md) | `record sync --prune` deletes for a row that the limit of 32 records refuses (open) |
| [dump-sync-through-a-follower-prunes-under-a-hold](dump-sync-through-a-follower-prunes-under-a-hold.md) | `record sync` pruned for a held row if it could not ask the leader |
| [dump-transfer-ends-an-imported-set-name](dump-transfer-ends-an-imported-set-name.md) | A sale of its AS number ended an imported set's name |
| [earlier-change-drops-a-running-note](earlier-change-drops-a-running-note.md) | An earlier change ended the note of a command that was still running |
| [empty-set-has-null-members](empty-set-has-null-members.md) | `route as-set show --json` gave `"members": null` for an empty set |
| [end-mark-joins-the-last-value](end-mark-joins-the-last-value.md) | A dump's end mark became part of its last value |
| [ended-set-comes-back](ended-set-comes-back.md) | A recovery brought back an AS set that its holder had ended |
| [engine-decoy-hides-irregular-records](engine-decoy-hides-irregular-records.md) | One decoy hid any number of irregular records |
| [engine-epoch-opens-at-two-entries](engine-epoch-opens-at-two-entries.md) | Replicas opened an upkeep's epoch one entry later than an audit did |
| [engine-hidden-change-voids-honest-sales](engine-hidden-change-voids-honest-sales.md) | After a hidden change to the pool, `--irregular void` undid what honest staff had approved |
| [engine-member-raises-a-false-alarm](engine-member-raises-a-false-alarm.md) | Three ordinary edits by a new member raised an alarm |
| [engine-stalled-round-saves-a-lapsed-sale](engine-stalled-round-saves-a-lapsed-sale.md) | A sale that arrived just before its expiry made an honest log raise an alarm |
| [engine-tried-ruling-refused-after-fence](engine-tried-ruling-refused-after-fence.md) | A ruling that had once been tried was refused after the fence |
| [engine-void-takes-a-restored-record](engine-void-takes-a-restored-record.md) | `--irregular void` undid the record that a robbed holder wrote again |
| [engine-void-takes-an-honest-claim](engine-void-takes-an-honest-claim.md) | `--irregular void` undid a member's honest claim |
| [engine-void-takes-the-signed-copy](engine-void-takes-the-signed-copy.md) | Voiding a stripped copy also voided the saved sale |
| [engine-watch-misses-merge-under-rules-4](engine-watch-misses-merge-under-rules-4.md) | Under rules 4, one key ended a holder's routes with a merge, and `watch` gave no mark |
| [engine-workers-certify-a-wrong-state](engine-workers-certify-a-wrong-state.md) | A recovery on workers certified a wrong state from an honest log |
| [engine-workers-void-honest-set-edits](engine-workers-void-honest-set-edits.md) | On workers, `--irregular void` took an AS set back to an older list |
| [enrolments-are-not-listed-for-review](enrolments-are-not-listed-for-review.md) | Enrolments were not listed for review |
| [entity-claims-make-country-a-new-field](entity-claims-make-country-a-new-field.md) | `country` counted as new once every holder was claimed |
| [entity-eof-joins-the-last-value](entity-eof-joins-the-last-value.md) | `# EOF` still joined a dump's last value |
| [entity-hold-replaces-ids-for-good](entity-hold-replaces-ids-for-good.md) | A hold replaced holders' ids for good |
| [entity-links-to-a-wider-record](entity-links-to-a-wider-record.md) | RDAP's entity listed networks whose self links led to another |
| [entity-new-organisation-frees-a-holders-id](entity-new-organisation-frees-a-holders-id.md) | A new organisation freed its holder's id |
| [entity-omit-is-forgotten-without-a-source](entity-omit-is-forgotten-without-a-source.md) | A forgotten `--omit` passed if no object had a `source` |
| [entity-renamed-member-is-enrolled-again](entity-renamed-member-is-enrolled-again.md) | A member that changed its handle was enrolled again |
| [entity-version-6-keeps-a-withdrawn-route](entity-version-6-keeps-a-withdrawn-route.md) | A registry of version 6 kept a withdrawn route |
| [equal-heads-stick-two-records](equal-heads-stick-two-records.md) | Two records whose heads have one size and different roots stick the registry |
| [escrow-draft-licenses-a-future-erasure](escrow-draft-licenses-a-future-erasure.md) | The trustees passed on an erasure that was not logged yet |
| [escrow-failed-document-keeps-the-last-free-space](escrow-failed-document-keeps-the-last-free-space.md) | A document that did not fit kept the last free space |
| [escrow-half-cosigned-round-forces-a-lapsed-sale](escrow-half-cosigned-round-forces-a-lapsed-sale.md) | An expired sale that no witness could date was certified unseen |
| [escrow-old-log-key-jams-the-mirrors-past-the-fence](escrow-old-log-key-jams-the-mirrors-past-the-fence.md) | Uploads that the stolen log key sent before the fence shut the recovery out of every mirror |
| [escrow-padded-packs-hide-evidence](escrow-padded-packs-hide-evidence.md) | Documents that no entry names hid the evidence behind them |
| [escrow-padded-packs-stop-a-recovery](escrow-padded-packs-stop-a-recovery.md) | Documents that no entry names got a recovery refused as `no-quorum` |
| [escrow-second-recovery-erases-what-was-set-aside](escrow-second-recovery-erases-what-was-set-aside.md) | A second recovery made mirrors carry out an erasure that the first had set aside |
| [escrow-seeded-mirror-cosigns-without-evidence](escrow-seeded-mirror-cosigns-without-evidence.md) | A mirror that started from an intruder's backup cosigned a change without its evidence |
| [escrow-stranger-spends-the-recoverys-rewind](escrow-stranger-spends-the-recoverys-rewind.md) | A stranger used up each of a recovery's rewinds |
| [escrow-unsigned-erasures-burden-nodes-for-ever](escrow-unsigned-erasures-burden-nodes-for-ever.md) | Erasures that a recovery had set aside took a core and their memory at every node, for ever |
| [exception-is-undone-by-the-next-step](exception-is-undone-by-the-next-step.md) | The next step of `rule` voided a change that the trustees had excepted |
| [explain-audits-on-other-evidence](explain-audits-on-other-evidence.md) | `explain --rule` showed a ruling's effect on other evidence than the audit's |
| [explain-denies-a-key-ruled-stolen](explain-denies-a-key-ruled-stolen.md) | `explain key:DIGITS` denied a key that had been ruled stolen |
| [explain-empty-selection-moves-a-theft](explain-empty-selection-moves-a-theft.md) | A second `--rule stolen` that selected nothing moved the theft to the head |
| [explain-forgets-kept-entries](explain-forgets-kept-entries.md) | `explain` could not read a log whose end was in `open-round` or an upkeep's directory |
| [explain-holds-a-whole-chain-of-title](explain-holds-a-whole-chain-of-title.md) | `explain` of a resource took memory for each forged transfer of it |
| [explain-id-misses-review-file](explain-id-misses-review-file.md) | `explain ID` denied that a change in `review.jsonl` was under review |
| [export-after-an-upkeep-goes-back](export-after-an-upkeep-goes-back.md) | After an upkeep, a replica's public log could go back |
| [export-drops-providers](export-drops-providers.md) | An RPSL export dropped providers, and did not say so |
| [export-gives-sold-as-numbers-to-the-seller](export-gives-sold-as-numbers-to-the-seller.md) | The RPSL export gave sold AS numbers to their seller |
| [export-gives-the-state-before-a-recovery](export-gives-the-state-before-a-recovery.md) | An export gave the state that a recovery had undone |
| [export-hides-why-it-refuses-in-an-outage](export-hides-why-it-refuses-in-an-outage.md) | An export's refusal no longer named the witnesses |
| [export-holds-every-undone-change](export-holds-every-undone-change.md) | `export --since` held every undone change in memory |
| [export-keeps-a-forged-handle-on-holdings](export-keeps-a-forged-handle-on-holdings.md) | Differences left a forged handle on the holder's holdings |
| [export-keeps-the-old-handle](export-keeps-the-old-handle.md) | The RPSL export named a holder by a handle that it had given up |
| [export-new-allocation](export-new-allocation.md) | An edit key rewrote the registry's statistics, and a new allocation had no country or date |
| [export-of-several-registries-does-not-import](export-of-several-registries-does-not-import.md) | After a sale, an export of several registries' rows did not import as it was |
| [export-org-dangles-after-organisation-edit](export-org-dangles-after-organisation-edit.md) | Objects named an organisation that the export no longer had |
| [export-org-of-mixed-case-id](export-org-of-mixed-case-id.md) | The export lost an org whose case differed from its row's id |
| [export-right-after-a-start-finds-no-checkpoint](export-right-after-a-start-finds-no-checkpoint.md) | An export or backup could end before a saved change, or find no checkpoint |
| [export-row-follows-records](export-row-follows-records.md) | An edit of part of a holding cut its row in the statistics |
| [export-trails-the-witnesses](export-trails-the-witnesses.md) | With no replica in reach, an export lacked saved rounds and exited 0 |
| [export-writes-an-irregular-change](export-writes-an-irregular-change.md) | An export wrote an irregular change with no word |
| [exports-and-lookups-drift-from-the-old-database](exports-and-lookups-drift-from-the-old-database.md) | Exports and lookups drift from the old database |
| [failed-flush-hides-a-saved-change](failed-flush-hides-a-saved-change.md) | A failed fsync of a receipt hid that the change was saved |
| [failed-fsync-leaves-pages-cached](failed-fsync-leaves-pages-cached.md) | After a failed fsync, a restart could read unwritten pages as stored |
| [failed-search-is-repeated-after-the-fence](failed-search-is-repeated-after-the-fence.md) | A failed search of the copies was made again after the fence |
| [fallen-order-restores-sets-unlisted](fallen-order-restores-sets-unlisted.md) | Sets that came back when an order fell were in no list |
| [false-claim-hidden-by-a-sale](false-claim-hidden-by-a-sale.md) | A sale or a new fact hid a false claim from every later audit |
| [feeding-mirrors-outlasts-recover](feeding-mirrors-outlasts-recover.md) | Feeding a flood to empty mirrors took several runs of `recover` |
| [feeds-drafts-of-routes-refuse-each-other](feeds-drafts-of-routes-refuse-each-other.md) | A notice's drafts for one prefix refused each other |
| [feeds-export-names-a-set-that-it-lacks](feeds-export-names-a-set-that-it-lacks.md) | An RPSL export renamed an imported set, and not the members that name it |
| [feeds-failed-replace-blocks-the-next](feeds-failed-replace-blocks-the-next.md) | After one unfinished `as-set replace`, a large set could no longer be signed |
| [feeds-order-on-a-set-is-outrun](feeds-order-on-a-set-is-outrun.md) | A holder's key could make the trustees' order on an AS set do nothing |
| [feeds-recovery-ends-an-innocent-set](feeds-recovery-ends-an-innocent-set.md) | A recovery ended the whole AS set of an innocent buyer |
| [feeds-refused-replace-breaks-a-saved-set](feeds-refused-replace-breaks-a-saved-set.md) | A refused `as-set replace` destroyed the set that a colleague had just saved |
| [feeds-replace-signs-its-own-undoing](feeds-replace-signs-its-own-undoing.md) | An intruder had `as-set replace` sign a second change that erased the list just saved |
| [feeds-restart-brings-an-ended-route-back](feeds-restart-brings-an-ended-route-back.md) | A follower that crashed in an outage rewrote its feeds at an older checkpoint |
| [feeds-restored-routes-are-called-lost](feeds-restored-routes-are-called-lost.md) | A notice called routes lost that the recovery had restored |
| [feeds-restored-set-is-not-listed](feeds-restored-set-is-not-listed.md) | A recovery brought an AS set back, or left one incomplete, and told nobody |
| [feeds-stuck-file-freezes-filters](feeds-stuck-file-freezes-filters.md) | One feed file that hung froze a follower's filters and other files |
| [feeds-whole-prefix-cannot-be-routed-again](feeds-whole-prefix-cannot-be-routed-again.md) | A holder that had bought part of a block back could not route the block |
| [fence-signed-just-after-an-upkeep](fence-signed-just-after-an-upkeep.md) | A fence that was signed just after an upkeep ended `recover --wait` |
| [fenced-hung-site-starves-a-new-mirror](fenced-hung-site-starves-a-new-mirror.md) | A hung site kept a new mirror from being fed |
| [fenced-restarted-minority-lacks-the-last-round](fenced-restarted-minority-lacks-the-last-round.md) | Replicas that restarted with no leader did not serve a fenced epoch's last round |
| [fenced-slow-peer-starves-a-new-mirror](fenced-slow-peer-starves-a-new-mirror.md) | One slow peer kept a new mirror from being fed |
| [few-large-fields-unprove-a-forgery](few-large-fields-unprove-a-forgery.md) | A few edits of a large holder turned a proven forgery into an untried one |
| [filter-is-of-another-source-or-short](filter-is-of-another-source-or-short.md) | A filter could be of the wrong registry's set, or lack another registry's, with no sign |
| [final-report-leaves-documents-unread](final-report-leaves-documents-unread.md) | A recovery's final report left every document unread |
| [first-no-mirrors-serve-no-certificate](first-no-mirrors-serve-no-certificate.md) | With no mirrors, no node serves a certificate |
| [first-program-with-registrar-first-loses-an-update](first-program-with-registrar-first-loses-an-update.md) | A program that put the registrar's signature first could lose an update |
| [first-slow-worker-gets-every-shard](first-slow-worker-gets-every-shard.md) | When all workers were slow to open a replay, the first got every shard |
| [first-tile-keeps-replicas-unasked](first-tile-keeps-replicas-unasked.md) | A mirror that withheld a round's first tile kept the replicas unasked |
| [first-watch-believes-a-history](first-watch-believes-a-history.md) | A first watch counted a key whose removal a replica hides |
| [first-watch-hides-a-set-in-force](first-watch-hides-a-set-in-force.md) | A first watch did not show an AS set that a thief had already changed |
| [first-watch-hides-a-stolen-keys-sale](first-watch-hides-a-stolen-keys-sale.md) | A first `watch` printed no earlier sale that a stolen key had signed |
| [flood-behind-a-proxy-shares-the-leaders-turns](flood-behind-a-proxy-shares-the-leaders-turns.md) | Behind a proxy, a flood goes before the leader at a witness |
| [flood-of-irregular-changes-hides-a-lead](flood-of-irregular-changes-hides-a-lead.md) | A flood of irregular changes hid the thief from the leads |
| [flood-of-uncounted-cuts-kills-a-scan](flood-of-uncounted-cuts-kills-a-scan.md) | A flood of small voided cuts could make a scan run out of memory |
| [flood-time-grows-faster-than-its-size](flood-time-grows-faster-than-its-size.md) | A flood of forgeries took time that grew faster than its size |
| [flooded-leader-loses-the-lead](flooded-leader-loses-the-lead.md) | A flooded leader lost or gave up the lead, and changes ended as unknown |
| [floor-no-cut-past-a-lost-floor-with-few-mirrors](floor-no-cut-past-a-lost-floor-with-few-mirrors.md) | With one mirror or none, a hole at the latest record left no cut |
| [floor-peers-send-every-record-every-second](floor-peers-send-every-record-every-second.md) | Replicas sent each other every record, every second |
| [follower-is-silent-in-an-outage](follower-is-silent-in-an-outage.md) | A follower that started or thawed in an outage was silent for 15 to 35 s (partly open) |
| [follower-names-a-contacts-copy](follower-names-a-contacts-copy.md) | A follower that lagged behind an upkeep could call an order saved at a contact's copy |
| [follower-with-a-damaged-record-goes-back](follower-with-a-damaged-record-goes-back.md) | A follower with a damaged epoch record served an older checkpoint than before |
| [forgotten-list-lowers-the-threshold](forgotten-list-lowers-the-threshold.md) | After a recovery, `watch` counts an ordered key at threshold 1 |
| [forgotten-omit-passes-in-new-objects](forgotten-omit-passes-in-new-objects.md) | Without the founding's `--omit`, `reconcile` published a field of new objects |
| [forgotten-omit-passes-in-the-first-objects](forgotten-omit-passes-in-the-first-objects.md) | A forgotten `--omit` published a field of the first objects of a kind |
| [forgotten-omit-passes-once-objects-are-gone](forgotten-omit-passes-once-objects-are-gone.md) | A forgotten `--omit` passed once a run had removed all objects |
| [former-custodian-still-reads-documents](former-custodian-still-reads-documents.md) | A former custodian read the documents of a holder that the appointment had missed |
| [four-hung-liars-cost-twenty-seconds](four-hung-liars-cost-twenty-seconds.md) | Four witnesses that hung added 20 s to a fenced recovery |
| [frame-in-an-entry-hides-a-tail](frame-in-an-entry-hides-a-tail.md) | A frame inside a member's entry hid the rest of a damaged tail |
| [fresh-junk-fails-every-check](fresh-junk-fails-every-check.md) | After a flood, a mirror that showed fresh junk failed every `trustee check` |
| [frozen-cosigner-lengthens-the-stop](frozen-cosigner-lengthens-the-stop.md) | One frozen cosigner added 20 to 45 s to a recovery's stop of writes |
| [frozen-mirror-holds-up-the-changeover](frozen-mirror-holds-up-the-changeover.md) | One frozen mirror holds up the first record of version 3 |
| [frozen-worker-test-hangs](frozen-worker-test-hangs.md) | A frozen worker was not always reported as having stopped answering |
| [full-disk-offers-give-up](full-disk-offers-give-up.md) | A full disk became a refusal that offered to give entries up |
| [full-newcomers-pass-the-roll-call](full-newcomers-pass-the-roll-call.md) | An upkeep's roll call counted new cosigners whose disks took no write |
| [full-witness-passes-the-fence-check](full-witness-passes-the-fence-check.md) | A witness with a full disk passed the check before a fence |
| [gavel-certified-exception-refuses-the-next-recovery](gavel-certified-exception-refuses-the-next-recovery.md) | A certified exception got the next recovery refused |
| [gavel-excepted-set-of-version-6-loses-its-pages](gavel-excepted-set-of-version-6-loses-its-pages.md) | An excepted set of version 6 lost its pages |
| [gavel-old-worker-hides-a-change-that-lacks-keys](gavel-old-worker-hides-a-change-that-lacks-keys.md) | A worker of 0.12.0 hid a change that lacks keys |
| [gavel-recovery-replays-again-after-its-fence](gavel-recovery-replays-again-after-its-fence.md) | A recovery replayed again after its fence |
| [gavel-sets-of-a-deleted-record-are-not-listed-after-an-adoption](gavel-sets-of-a-deleted-record-are-not-listed-after-an-adoption.md) | The sets of a deleted record were not listed after an adoption |
| [gavel-upgrade-drops-the-progress-from-before-a-loss](gavel-upgrade-drops-the-progress-from-before-a-loss.md) | An upgrade dropped the progress from before a loss |
| [gifted-victim-that-sells-is-not-listed](gifted-victim-that-sells-is-not-listed.md) | A victim that got a forged gift, and then sold its numbers, was not listed |
| [given-up-entry-keeps-its-document](given-up-entry-keeps-its-document.md) | A document whose entry was given up could not be erased |
| [grant-falls-with-a-lifted-range](grant-falls-with-a-lifted-range.md) | A grant falls with a thief's lifting of a range (open) |
| [group-goes-on-past-a-malformed-change](group-goes-on-past-a-malformed-change.md) | A group went on past a malformed change |
| [group-member-keeps-a-pause-from-being-confirmed](group-member-keeps-a-pause-from-being-confirmed.md) | Any member could keep a pause or hold from being confirmed |
| [group-moved-key-names-the-wrong-holder](group-moved-key-names-the-wrong-holder.md) | An organisation's key that had moved named its former holder |
| [group-old-leader-ends-unsold-routes](group-old-leader-ends-unsold-routes.md) | During an upgrade, a pause made `reconcile` end the routes of unsold numbers |
| [half-closed-filter-query-is-dropped](half-closed-filter-query-is-dropped.md) | A filter query on a half-closed connection was dropped under load |
| [hangup-killed-a-node](hangup-killed-a-node.md) | SIGHUP killed a node, and a renewed certificate needed a restart |
| [hangup-takes-a-broken-certificate](hangup-takes-a-broken-certificate.md) | SIGHUP replaced a good certificate with one that clients refuse |
| [held-back-order-crosses-holders](held-back-order-crosses-holders.md) | A held-back order undid a later one for another holder |
| [held-back-order-undoes-one-of-version-4](held-back-order-undoes-one-of-version-4.md) | A held-back order undid a later one that was saved under version 4 |
| [hijacked-route-pages-nobody](hijacked-route-pages-nobody.md) | A route that a stolen key signed never reached `watch --exec` |
| [history-balancer-fails-reads-at-a-new-epoch](history-balancer-fails-reads-at-a-new-epoch.md) | Behind a load balancer, reads failed at a new epoch |
| [history-balancer-with-a-lagging-follower](history-balancer-with-a-lagging-follower.md) | Behind a load balancer, reads failed if one follower trailed |
| [history-clean-stop-is-slower-than-a-kill](history-clean-stop-is-slower-than-a-kill.md) | Stopping the leader cleanly delayed updates more than killing it |
| [history-late-release-undoes-a-hold](history-late-release-undoes-a-hold.md) | A release that had failed arrived late, and undid a confirmed hold |
| [history-needs-the-whole-archive](history-needs-the-whole-archive.md) | A node that lacks the log, and has nobody to search for it, refuses `history` (an accepted limit) |
| [history-rerun-ignores-a-changed-list](history-rerun-ignores-a-changed-list.md) | After an unknown outcome, `route providers` and `route reverse` ignored a changed list |
| [history-rerun-of-a-set-command-wipes-a-member](history-rerun-of-a-set-command-wipes-a-member.md) | `as-set replace`, run again after status 3, made a second change and wiped a colleague's member |
| [history-sale-outside-a-hold-ends-its-route](history-sale-outside-a-hold-ends-its-route.md) | A sale outside a held range ended its route |
| [history-set-shown-as-broken-during-a-replace](history-set-shown-as-broken-during-a-replace.md) | `as-set show` called a sound set broken while it was being replaced |
| [history-site-loss-passes-two-seconds](history-site-loss-passes-two-seconds.md) | Edits took over 2 s when the leader's site was lost |
| [hold-is-dated-early](hold-is-dated-early.md) | A leader could confirm a hold that was already over |
| [holder-locks-itself-out-of-its-routes](holder-locks-itself-out-of-its-routes.md) | A holder could lock itself out of its routes |
| [holes-are-agreed-to-by-size](holes-are-agreed-to-by-size.md) | Agreeing to lose a copy that ends in a hole loses any other of its size |
| [honest-sales-hide-a-false-seal](honest-sales-hide-a-false-seal.md) | About 580 honest sales use up the allowance of the check of seals, so a later false seal goes unreported |
| [hung-disk-holds-the-log-and-the-lead](hung-disk-holds-the-log-and-the-lead.md) | A leader whose log file was on its hung disk never handed over |
| [hung-key-file-holds-the-lead](hung-key-file-holds-the-lead.md) | A replica whose log key's file hung won an election, and then stopped all writes |
| [hung-key-file-stops-a-rotation](hung-key-file-stops-a-rotation.md) | A leader whose key file hung stopped all writes at a rotation of the log key |
| [hung-replica-hides-anothers-round](hung-replica-hides-anothers-round.md) | One replica that hangs hides from a check the round that another serves |
| [idle-restart-refuses-documents](idle-restart-refuses-documents.md) | After five idle minutes, restarted replicas refused a member's documents |
| [import-drops-abuse-contacts](import-drops-abuse-contacts.md) | An import dropped whole classes, and the abuse mailboxes in them |
| [import-drops-an-aut-nums-source](import-drops-an-aut-nums-source.md) | An import lost a bare `aut-num`'s own `source` |
| [import-drops-routing-attributes](import-drops-routing-attributes.md) | An import dropped most attributes of routes, domains and sets with no count |
| [import-garbles-other-charsets](import-garbles-other-charsets.md) | An import garbled text in another character set, for good |
| [import-loses-organisation-key](import-loses-organisation-key.md) | An imported organisation's key was proven not to exist |
| [import-object-over-several-rows](import-object-over-several-rows.md) | Rows hid the registration that they were parts of |
| [import-passes-a-second-holder-inside-a-row](import-passes-a-second-holder-inside-a-row.md) | An import passed over a second holder inside a row |
| [import-refuses-deleted-objects](import-refuses-deleted-objects.md) | An import refused IRRd's deleted objects, and no flag helped |
| [import-signs-a-route-marked-invalid](import-signs-a-route-marked-invalid.md) | An import made a route that its dump marked invalid the holder's own |
| [import-takes-a-cut-dump](import-takes-a-cut-dump.md) | Another producer's dump that was cut between two objects was imported with no sign |
| [incident-check-ignores-the-agreed-ruling](incident-check-ignores-the-agreed-ruling.md) | `trustee check --wait --ruling` ignored that file if the record was there already |
| [incident-confirmation-saves-nothing](incident-confirmation-saves-nothing.md) | A dispute that only confirmed a change did not save it |
| [incident-dispute-voids-others-changes-uncautioned](incident-dispute-voids-others-changes-uncautioned.md) | A dispute voided other holders' changes with no caution |
| [incident-earlier-mirrors-are-never-asked](incident-earlier-mirrors-are-never-asked.md) | A recovery never asked the mirrors that an upkeep had dropped |
| [incident-edited-theft-drops-a-certified-exception](incident-edited-theft-drops-a-certified-exception.md) | A theft that was dated back in the ruling's file undid a certified exception |
| [incident-keys-at-hand-fence-before-reading](incident-keys-at-hand-fence-before-reading.md) | With the trustees' keys at hand, `recover` fenced before it had read the log |
| [incident-killed-rule-blocks-its-directory](incident-killed-rule-blocks-its-directory.md) | After a killed `rule`, the same command failed until an audit |
| [incident-late-documents-reach-no-delivered-replica](incident-late-documents-reach-no-delivered-replica.md) | Documents that were restored late reached no replica of `--deliver` |
| [incident-later-start-forgets-earlier-decisions](incident-later-start-forgets-earlier-decisions.md) | `rule --stolen KEY@LATER` forgot exceptions, and what a dispute had disowned |
| [incident-lone-node-is-believed](incident-lone-node-is-believed.md) | An audit believed one node if the rest were down or slow |
| [incident-member-key-is-tried-after-the-fence](incident-member-key-is-tried-after-the-fence.md) | A mistyped `--member-key` was refused only once writes had stopped |
| [incident-monitor-alarms-at-a-mirror-outage](incident-monitor-alarms-at-a-mirror-outage.md) | The monitor exited seconds into an outage of the mirrors |
| [incident-one-bit-moves-a-ruling](incident-one-bit-moves-a-ruling.md) | One flipped bit moved a theft to entry 0, and another cleared a false seal |
| [incident-own-copy-hides-lost-entries](incident-own-copy-hides-lost-entries.md) | A recovery exited 0 while only its own directory had some saved entries |
| [incident-rerun-seeds-an-erased-document](incident-rerun-seeds-an-erased-document.md) | A later run put a document in the seed that the new epoch had erased |
| [incident-ruling-hides-an-irregular-route](incident-ruling-hides-an-irregular-route.md) | A ruling made an intruder's route regular, and nothing listed it |
| [incident-stolen-approval-of-a-record-unlisted](incident-stolen-approval-of-a-record-unlisted.md) | A route or a fact that a stolen key approved was listed nowhere |
| [incident-stripped-copy-voids-a-saved-sale](incident-stripped-copy-voids-a-saved-sale.md) | A stripped copy in the same round marked a saved sale for loss |
| [incident-two-weak-keys-pass-a-dispute](incident-two-weak-keys-pass-a-dispute.md) | A stolen key lent its manage role to an edit key, and the thief's dispute was taken |
| [incident-void-takes-an-honest-claim](incident-void-takes-an-honest-claim.md) | Every claim that a clerk approved fell with the clerk's appointment |
| [intent-distant-mirrors-put-the-log-in-the-seed](intent-distant-mirrors-put-the-log-in-the-seed.md) | Mirrors that answered late were taken to hold nothing |
| [intent-one-slow-mirror-holds-up-the-fence](intent-one-slow-mirror-holds-up-the-fence.md) | One slow mirror held up a prepared audit, and the fence |
| [interrupted-first-audit-starts-again](interrupted-first-audit-starts-again.md) | A first audit that was interrupted replayed from entry 0 |
| [intruder-splits-a-record-unlisted](intruder-splits-a-record-unlisted.md) | The log key split a record without bound, and no audit listed it |
| [intruder-swells-a-path-unlisted](intruder-swells-a-path-unlisted.md) | The log key swelled the records on one path, and no audit listed it |
| [javascript-example-forgets-its-checkpoint](javascript-example-forgets-its-checkpoint.md) | The JavaScript example went back after a restart |
| [junk-replicas-exhaust-a-check](junk-replicas-exhaust-a-check.md) | Hostile replicas can make `trustee check` run out of memory |
| [keep-covers-unread-changes](keep-covers-unread-changes.md) | `--irregular keep` covered changes that were logged after the trustees read the list |
| [keep-is-refused-for-a-recoverys-own-reading](keep-is-refused-for-a-recoverys-own-reading.md) | A recovery's own reading before the fence got `--irregular keep` refused after it |
| [keeper-finished-upkeep-reports-false-success](keeper-finished-upkeep-reports-false-success.md) | An earlier upkeep that was run again said that writes had resumed in a fenced epoch |
| [keeper-move-to-tls-stops-writes](keeper-move-to-tls-stops-writes.md) | The steps for a move to TLS stopped writes at the second mirror |
| [keeper-resumed-first-watch-omits-a-lost-key](keeper-resumed-first-watch-omits-a-lost-key.md) | A first watch that was stopped just before a recovery omitted the lost key |
| [keeper-rotation-stops-backups-of-a-moved-replica](keeper-rotation-stops-backups-of-a-moved-replica.md) | Rotating the log key stopped backups from a replica at an unsigned address |
| [keeper-signed-record-in-trust-file-drops-the-pause](keeper-signed-record-in-trust-file-drops-the-pause.md) | Restored replicas whose trust file had an upkeep's record dropped the pause |
| [keeper-withheld-histories-hold-up-a-first-watch](keeper-withheld-histories-hold-up-a-first-watch.md) | Withheld histories held up a first watch's alarms |
| [kept-decoy-hides-later-swelling](kept-decoy-hides-later-swelling.md) | A swollen path that one recovery kept hid every lighter one for good |
| [key-added-since-the-start-is-a-stranger](key-added-since-the-start-is-a-stranger.md) | A running `watch` takes a key that was added since its start for a stranger's |
| [key-new-is-plain-at-a-terminal](key-new-is-plain-at-a-terminal.md) | At a terminal, `key new` wrote a plain key in silence if its output was redirected |
| [key-under-aes-gcm-is-refused](key-under-aes-gcm-is-refused.md) | An OpenSSH key under AES-GCM was refused with no way on |
| [killed-backup-blocks-the-next](killed-backup-blocks-the-next.md) | A backup that was killed as it moved its files blocked the next |
| [killed-follower-raises-a-settled-alarm](killed-follower-raises-a-settled-alarm.md) | A follower that was killed just after a recovery raised the old alarm, and served the voided state |
| [known-damaged-draft-ruling-blocks-recovery](known-damaged-draft-ruling-blocks-recovery.md) | One flipped bit in a draft's ruling blocked a signed recovery |
| [known-k10-contact-blocks-an-order](known-k10-contact-blocks-an-order.md) | A stolen key blocked its own removal, if a later order arrived first |
| [known-k12-lapsed-sale-escapes-the-audit](known-k12-lapsed-sale-escapes-the-audit.md) | A sale that was logged after its expiry was certified, and never listed |
| [known-k14-honest-change-called-a-forgery](known-k14-honest-change-called-a-forgery.md) | An honest member's change was called a forgery, and its key was listed as the one that signed it |
| [known-k17-two-records-stick-the-registry](known-k17-two-records-stick-the-registry.md) | Two records for one epoch stopped the registry for good |
| [known-k18-resumed-recovery-misses-damage](known-k18-resumed-recovery-misses-damage.md) | A resumed recovery was certified though no source held 2,048 saved entries |
| [known-k19-flood-crowds-out-a-like-forgery](known-k19-flood-crowds-out-a-like-forgery.md) | A flood crowds a like forgery out of the report |
| [known-k23-frozen-audit-calls-mirrors-unread](known-k23-frozen-audit-calls-mirrors-unread.md) | After a pause of the command, an honest mirror was reported as too slow and as tainted |
| [known-k4-wide-changes-over-many-claims](known-k4-wide-changes-over-many-claims.md) | Judging n wide changes over n forged transfers took n × n steps |
| [known-k5-each-forgery-takes-memory](known-k5-each-forgery-takes-memory.md) | Each distinct forgery took memory in a recovery |
| [known-k5-each-irregular-change-takes-memory](known-k5-each-irregular-change-takes-memory.md) | Each irregular change took memory in an audit |
| [known-k5-huge-entries-take-unbounded-memory](known-k5-huge-entries-take-unbounded-memory.md) | One chunk of huge entries took several times its size in memory |
| [known-k6-copies-wrong-by-turns](known-k6-copies-wrong-by-turns.md) | A recovery offered to give up a round of which every entry was in a source |
| [known-k7-lying-mirror-holds-a-recovery](known-k7-lying-mirror-holds-a-recovery.md) | One mirror held a recovery by dragging a tail that only it had |
| [known-k9-lying-mirror-relays-a-rewind](known-k9-lying-mirror-relays-a-rewind.md) | A lying mirror kept an honest one from catching up, by relaying rewinds |
| [known-keep-at-least-ignored](known-keep-at-least-ignored.md) | `keep_at_least` was ignored when the answers settled a head |
| [known-no-notice-after-unopened-epoch](known-no-notice-after-unopened-epoch.md) | Victims of a recovery that was overtaken got no notice |
| [known-unheld-document-never-complete](known-unheld-document-never-complete.md) | A quarantined forgery that named a made-up document kept every node incomplete |
| [known-upkeep-takes-a-made-up-head](known-upkeep-takes-a-made-up-head.md) | Trustees signed an upkeep whose head did not exist |
| [known-void-flag-overrides-except](known-void-flag-overrides-except.md) | `--irregular void` voided a change that the ruling excepted |
| [known-withheld-silent-with-a-mirror-down](known-withheld-silent-with-a-mirror-down.md) | With one mirror down, the monitor never raised `withheld` |
| [large-set-needs-addresses-and-no-draft](large-set-needs-addresses-and-no-draft.md) | A holder with two keys, or no addresses, could sign only a small AS set |
| [large-tile-blocks-the-log-scan](large-tile-blocks-the-log-scan.md) | One tile over 8 MiB stopped every client's reading of the log |
| [last-doubt-lets-trustees-sign-a-deletion-by-name](last-doubt-lets-trustees-sign-a-deletion-by-name.md) | One lost submission let trustees make an order of a deletion by name |
| [last-late-hold-loses-a-rows-route](last-late-hold-loses-a-rows-route.md) | A hold that began during a run left a neighbouring row with no route |
| [last-replica-two-rounds-behind-refuses-reads](last-replica-two-rounds-behind-refuses-reads.md) | A restarted replica that cannot catch up answers no read |
| [last-resort-fails-every-check](last-resort-fails-every-check.md) | The last resort that a refusal names is WRONG at every check |
| [last-sale-cuts-a-route-whose-successor-is-held](last-sale-cuts-a-route-whose-successor-is-held.md) | A sale ended a route whose successor was held |
| [last-seal-replay-has-no-memory-bound](last-seal-replay-has-no-memory-bound.md) | The replay without the ruling ran out of memory |
| [last-waiting-route-keeps-a-withdrawn-origin](last-waiting-route-keeps-a-withdrawn-origin.md) | A withdrawn origin stayed authorised behind another origin's successor |
| [late-checkpoint-hides-a-stall](late-checkpoint-hides-a-stall.md) | A replica with no leader stopped saying `stalled`, for 2.5 s |
| [late-edit-changes-a-kept-assignment](late-edit-changes-a-kept-assignment.md) | A late edit wiped the fields of an assignment that the next sync had kept |
| [late-hold-ends-a-route](late-hold-ends-a-route.md) | A hold that began during a run cost unsold numbers their route |
| [late-refusal-keeps-a-call-asking](late-refusal-keeps-a-call-asking.md) | A late refusal kept a call asking until its timeout |
| [late-replica-deposes-the-first-leader](late-replica-deposes-the-first-leader.md) | A replica that started late deposed the first leader |
| [late-signature-says-nothing-was-fenced](late-signature-says-nothing-was-fenced.md) | After one more signature on a sent order, `upkeep` could say that nothing was fenced |
| [late-votes-stop-writes](late-votes-stop-writes.md) | Votes that took over a second tripled a round, and stopped writes |
| [later-erasure-past-a-million-documents](later-erasure-past-a-million-documents.md) | Past a million absent documents, an audit counted an erased one as missing |
| [later-flood-unchecks-earlier-seals](later-flood-unchecks-earlier-seals.md) | A flood at the end of an epoch leaves unchecked the false seals before it |
| [later-sale-lends-its-hasty-date](later-sale-lends-its-hasty-date.md) | A later sale's hasty date had an honest sale called lapsed |
| [lead-connections-earn-a-witnesses-headroom](lead-connections-earn-a-witnesses-headroom.md) | One address's connections earn the headroom that was meant for witnesses |
| [lead-damaged-stitch-goes-into-seed](lead-damaged-stitch-goes-into-seed.md) | A stitched chunk that was damaged after the audit went into the seed |
| [lead-enrolment-above-its-contacts](lead-enrolment-above-its-contacts.md) | The leader saved an enrolment whose threshold nobody could meet |
| [lead-full-replica-takes-an-erased-document-back](lead-full-replica-takes-an-erased-document-back.md) | A replica with a full disk took an erased document back |
| [lead-history-misses-a-fork](lead-history-misses-a-fork.md) | `history` took a fork of the same size for a bad proof |
| [lead-new-registry-loses-its-bases](lead-new-registry-loses-its-bases.md) | A new registry lost its bases at its first recovery if four witnesses were down |
| [lead-one-bit-in-a-backups-tail-forces-a-cut](lead-one-bit-in-a-backups-tail-forces-a-cut.md) | One flipped bit in a backup's tail forced a cut |
| [lead-opening-is-one-part-longer](lead-opening-is-one-part-longer.md) | A witness could refuse the true opening of an outdated epoch |
| [lead-pack-not-read-past-damage](lead-pack-not-read-past-damage.md) | Damage hid every later document of a pack, and the node then deleted them |
| [lead-recover-replaces-a-foundings-seed](lead-recover-replaces-a-foundings-seed.md) | `recover --dir` replaced a founding's seed |
| [lead-replace-keeps-a-forged-claim](lead-replace-keeps-a-forged-claim.md) | After `contact replace`, a theft by the removed key was classed as dependent |
| [lead-rerun-ignores-a-changed-file](lead-rerun-ignores-a-changed-file.md) | A command whose file could not be used reported the earlier change as its own |
| [lead-review-list-keeps-whole-changes](lead-review-list-keeps-whole-changes.md) | Valid changes by a registrar's key cost an audit four times their size in memory |
| [lead-seal-check-trusts-bad-signatures](lead-seal-check-trusts-bad-signatures.md) | Past 2^22 bad signatures, the check of seals applied forgeries |
| [lead-stale-chunk-hides-a-true-tail](lead-stale-chunk-hides-a-true-tail.md) | After a kill in a rewind, a dead chunk hid the saved entries on that disk |
| [lead-sync-overtaken-by-its-unknown](lead-sync-overtaken-by-its-unknown.md) | A step that a sync left unknown landed after a later sync |
| [lead-void-pass-applies-a-forgery](lead-void-pass-applies-a-forgery.md) | One run of `recover --irregular void` certified an unchecked theft |
| [lead-watch-revives-removed-key](lead-watch-revives-removed-key.md) | An old order or grant, logged again, made a theft look like the holder's own change |
| [leader-on-thin-link-keeps-the-lead](leader-on-thin-link-keeps-the-lead.md) | A leader whose links alone were thin kept the lead, and stopped all writes |
| [leader-resigns-before-a-waiting-upkeep](leader-resigns-before-a-waiting-upkeep.md) | Leaders resigned one after another, and none took the upkeep |
| [leader-saves-a-part-of-a-group](leader-saves-a-part-of-a-group.md) | A leader saved a part of a group |
| [leader-with-slow-archive-keeps-the-lead](leader-with-slow-archive-keeps-the-lead.md) | A leader whose archive was slow, and whose Raft log was quick, kept the lead |
| [leads-of-rulings-and-seals](leads-of-rulings-and-seals.md) | Five leads about rulings and seals |
| [leads-on-members-clients](leads-on-members-clients.md) | Eight leads on members' commands |
| [leap-after-lost-disks-lands-too-low](leap-after-lost-disks-lands-too-low.md) | A confirmed pause was lost when two replicas returned to three that had lost their disks |
| [learn-without-a-quorum](learn-without-a-quorum.md) | An old recovery could pass for the latest |
| [ledger-damaged-record-is-not-mended-from-mirrors](ledger-damaged-record-is-not-mended-from-mirrors.md) | A replica with a damaged epoch record never got it from the mirrors |
| [ledger-hung-node-starves-a-new-mirror](ledger-hung-node-starves-a-new-mirror.md) | One hung node kept a new mirror from being fed |
| [ledger-one-mirror-down-gets-the-others-accused](ledger-one-mirror-down-gets-the-others-accused.md) | With one mirror down, an audit accused the honest ones |
| [ledger-third-command-is-answered-by-the-first](ledger-third-command-is-answered-by-the-first.md) | After two lost replies, a removal said "Saved", and the key stayed |
| [ledger-watch-ends-lookups-in-a-fence](ledger-watch-ends-lookups-in-a-fence.md) | In a fenced epoch, one watch made every later lookup fail |
| [letter-draft-of-a-transfer-ends-later-evidence](letter-draft-of-a-transfer-ends-later-evidence.md) | A notice's draft of a transfer ended later evidence |
| [letter-draft-revives-what-a-later-sale-ended](letter-draft-revives-what-a-later-sale-ended.md) | A notice's draft revived what a later change had ended |
| [letter-drafts-of-a-record-that-fell-in-part-are-refused](letter-drafts-of-a-record-that-fell-in-part-are-refused.md) | Drafts of records were refused |
| [letter-drafts-return-numbers-and-do-not-give-them-back](letter-drafts-return-numbers-and-do-not-give-them-back.md) | A notice's drafts returned numbers, and did not give them back |
| [letter-earlier-client-calls-a-given-up-sale-kept](letter-earlier-client-calls-a-given-up-sale-kept.md) | An earlier client still called a given-up sale kept |
| [letter-large-set-edit-loses-its-draft](letter-large-set-edit-loses-its-draft.md) | A large edit of a set lost its draft |
| [letter-sellers-draft-gets-the-buyers-refused](letter-sellers-draft-gets-the-buyers-refused.md) | A seller's draft gets the buyer's refused (open for assignments) |
| [letter-verify-proves-a-set-absent-before-version-7](letter-verify-proves-a-set-absent-before-version-7.md) | Replicas and `verify` still proved a set absent before version 7 |
| [letter-whole-replacement-ends-a-short-name-unsaid](letter-whole-replacement-ends-a-short-name-unsaid.md) | `--whole` ended a set's short name with no warning |
| [liar-makes-a-follower-fetch-the-last-chunk](liar-makes-a-follower-fetch-the-last-chunk.md) | A lying mirror made each turn fetch the last chunk twice |
| [liar-reply-takes-gigabytes](liar-reply-takes-gigabytes.md) | One lying replica's reply took 11 GiB of a client's memory |
| [limits-busy-feed-drops-changes](limits-busy-feed-drops-changes.md) | A busy follower's feed lacked its holder's changes |
| [limits-far-follower-never-serves-again](limits-far-follower-never-serves-again.md) | After a short outage, a distant follower does not serve again while the peak lasts |
| [limits-far-replica-never-catches-up](limits-far-replica-never-catches-up.md) | After a short outage at the peak, a distant replica never settles again |
| [limits-large-document-never-crosses-a-slow-link](limits-large-document-never-crosses-a-slow-link.md) | On a slow link, a large document is neither saved nor fetched, however often one tries |
| [limits-monitor-cries-intrusion-at-a-backlog](limits-monitor-cries-intrusion-at-a-backlog.md) | Facing a backlog on a slow link, the monitor raises a false alarm and exits |
| [list-shows-raw-routing-fields](list-shows-raw-routing-fields.md) | WHOIS `-M` and `-m` printed the raw routing fields of a split record |
| [listed-attend-never-returns-to-a-passed-over-draft](listed-attend-never-returns-to-a-passed-over-draft.md) | `attend` waited for ever on a dead commander's draft |
| [listed-bare-phone-number-is-published](listed-bare-phone-number-is-published.md) | A phone number in three groups was published with no consent |
| [listed-big-junk-stops-a-limited-audit](listed-big-junk-stops-a-limited-audit.md) | Large junk entries stopped an audit under a memory limit |
| [listed-cut-leaves-early-receipts-undecided](listed-cut-leaves-early-receipts-undecided.md) | After a cut, `verify --certificate` could not say that an early receipt stands |
| [listed-dropped-base-lives-on-in-the-next](listed-dropped-base-lives-on-in-the-next.md) | `--drop-base` left the later bases that honest trustees had derived from the false one |
| [listed-erasures-draft-blames-honest-mirrors](listed-erasures-draft-blames-honest-mirrors.md) | `erasures draft` blamed honest mirrors, and missed a new erasure |
| [listed-first-watch-hides-a-route-in-force](listed-first-watch-hides-a-route-in-force.md) | A first watch did not show a route that a thief had already added |
| [listed-forgotten-omit-publishes-private-remarks](listed-forgotten-omit-publishes-private-remarks.md) | A forgotten `--omit remarks` published private remarks |
| [listed-hold-is-over-when-it-is-confirmed](listed-hold-is-over-when-it-is-confirmed.md) | A leader confirmed a hold that was already over |
| [listed-import-takes-a-short-cut-dump](listed-import-takes-a-short-cut-dump.md) | An import asked nothing about a dump that was cut to 100 objects |
| [listed-lookup-goes-behind-a-watch-with-a-full-disk](listed-lookup-goes-behind-a-watch-with-a-full-disk.md) | With a full disk, a lookup went back behind the sale that a watch had shown |
| [listed-monitor-is-silent-when-every-mirror-loses-entries](listed-monitor-is-silent-when-every-mirror-loses-entries.md) | The monitor stayed silent while every mirror said that it had lost entries |
| [listed-old-file-beside-a-new-one-restores-a-route](listed-old-file-beside-a-new-one-restores-a-route.md) | A new file hid a stale one of its class |
| [listed-older-file-undoes-a-return-to-the-pool](listed-older-file-undoes-a-return-to-the-pool.md) | An older delegated file gave a returned block back |
| [listed-parcels-swell-a-replicas-memory](listed-parcels-swell-a-replicas-memory.md) | Small parcels from a replica's key took another replica past twice its memory limit |
| [listed-passed-on-erasure-is-served-from-a-backup](listed-passed-on-erasure-is-served-from-a-backup.md) | After a cut, replicas serve data whose erasure the trustees had passed on |
| [listed-past-alarms-miss-a-second-false-state](listed-past-alarms-miss-a-second-false-state.md) | `--past-alarms` misses a second false state if its round has a change (open) |
| [listed-reconcile-withdraws-the-first-sources-routes](listed-reconcile-withdraws-the-first-sources-routes.md) | One network of a second source made `reconcile` withdraw the first source's routes |
| [listed-recovery-drops-an-edit-inside-a-keys-range](listed-recovery-drops-an-edit-inside-a-keys-range.md) | A recovery took a key's edit role, and its saved edits |
| [listed-recovery-undoes-an-erasure-that-it-saw](listed-recovery-undoes-an-erasure-that-it-saw.md) | A cut undid an erasure that the recovery's own directory had seen |
| [listed-report-omits-a-route-that-is-not-restored](listed-report-omits-a-route-that-is-not-restored.md) | Nothing said that a thief's removal of a route was not undone |
| [listed-retired-trustees-hide-a-sale-after-a-recovery](listed-retired-trustees-hide-a-sale-after-a-recovery.md) | Retired trustees' false base hid a sale from `watch` after a recovery |
| [listed-thinning-hides-a-lapsed-sale](listed-thinning-hides-a-lapsed-sale.md) | A late audit raised no alarm at a sale that was logged two days past its expiry |
| [listed-thinning-lists-an-honest-sale-as-lapsed](listed-thinning-lists-an-honest-sale-as-lapsed.md) | A late audit listed an honest sale as lapsed |
| [listed-untold-cosigners-keep-a-replica-in-the-old-epoch](listed-untold-cosigners-keep-a-replica-in-the-old-epoch.md) | Dropped cosigners that missed an upkeep kept a restored replica in the closed epoch |
| [listed-upkeep-after-the-backup-empties-the-registry](listed-upkeep-after-the-backup-empties-the-registry.md) | An upkeep after the last backup made a recovery give up that whole backup |
| [listed-version-2-record-leaves-no-cut](listed-version-2-record-leaves-no-cut.md) | After an ordinary upkeep, no recovery could finish from an earlier backup |
| [load-binds-a-key-that-was-ruled-stolen](load-binds-a-key-that-was-ruled-stolen.md) | `bench serve` could not run after a ruling on one of its keys |
| [load-cuts-its-own-updates-off](load-cuts-its-own-updates-off.md) | The load cuts its own updates off, and calls them unknown |
| [local-proxy-passes-plain-http](local-proxy-passes-plain-http.md) | A proxy on the node's machine could forward documents in plain HTTP |
| [lone-mirror-costs-a-saved-chunk](lone-mirror-costs-a-saved-chunk.md) | One mirror made a recovery lose a chunk of saved entries |
| [lone-mirror-keeps-replicas-unasked](lone-mirror-keeps-replicas-unasked.md) | One bad mirror kept a recovery from asking the replicas |
| [lone-replica-answers-no-rdap](lone-replica-answers-no-rdap.md) | A replica that starts while no cosigner or peer can be heard answers no RDAP or WHOIS |
| [lone-replica-shows-old-rdap](lone-replica-shows-old-rdap.md) | A replica that started alone served its old state in RDAP and WHOIS |
| [long-limits-hold-up-the-leader](long-limits-hold-up-the-leader.md) | A question to silent cosigners outlasted their outage |
| [long-list-of-verdicts-is-never-fetched](long-list-of-verdicts-is-never-fetched.md) | A true list of verdicts could be too long to fetch, and a false one was held in memory |
| [long-position-ignores-the-remedy](long-position-ignores-the-remedy.md) | A watch put back numbers that were taken out of a shortened position |
| [longer-rival-hides-a-disks-sale](longer-rival-hides-a-disks-sale.md) | A longer rival round hid the saved sale on a mirror's disk |
| [lookout-first-watch-forgets-numbers-between-batches](lookout-first-watch-forgets-numbers-between-batches.md) | In a long log, a first watch missed other holders' transfers of its numbers |
| [lookout-first-watch-misses-a-second-theft](lookout-first-watch-misses-a-second-theft.md) | A first watch missed a second theft of recovered numbers, in another's name |
| [lookout-imported-holder-keeps-a-moved-id](lookout-imported-holder-keeps-a-moved-id.md) | An imported holder could not take an id that cannot be its handle |
| [lookup-fails-at-a-fence-behind-a-balancer](lookup-fails-at-a-fence-behind-a-balancer.md) | Behind a load balancer, a lookup failed as a fence fell |
| [lost-key-makes-a-proven-forgery](lost-key-makes-a-proven-forgery.md) | An honest change was called a proven forgery, since the entry that added its key was lost |
| [lost-log-reader-kills-replicas](lost-log-reader-kills-replicas.md) | Replicas whose log's reader had gone all died at the next election |
| [lying-mirror-holds-a-recovery-while-another-is-silent](lying-mirror-holds-a-recovery-while-another-is-silent.md) | One mirror held a recovery for as long as another was down |
| [make-test-times-out-on-two-cores](make-test-times-out-on-two-cores.md) | `make test` failed on two cores |
| [manual-contradicts-itself](manual-contradicts-itself.md) | The manual contradicted itself and the programs |
| [many-checkpoints-push-out-a-saved-sale](many-checkpoints-push-out-a-saved-sale.md) | 3,600 checkpoints made the ruling on offer drop a saved sale |
| [many-keys-end-unknown](many-keys-end-unknown.md) | Orders that bound many keys stopped all writes, and ended as unknown |
| [many-revived-changes-cannot-be-decided](many-revived-changes-cannot-be-decided.md) | Very many revived changes could not be decided on |
| [member-assigned-needs-no-registrar](member-assigned-needs-no-registrar.md) | The manual said that `status=ASSIGNED` needs the registrar |
| [member-keys-order-falls-with-one-holder](member-keys-order-falls-with-one-holder.md) | The order of `recover --member-key` fell whole with one holder |
| [member-old-replica-confirms-an-undone-change](member-old-replica-confirms-an-undone-change.md) | A replica that a recovery had left behind confirmed a change that was set aside |
| [member-own-change-hides-a-conflict](member-own-change-hides-a-conflict.md) | After its own threshold or removal, a key overwrote a colleague's unseen change |
| [member-refused-bundle-is-saved](member-refused-bundle-is-saved.md) | After a bundle's unknown outcome, another copy of it was called unsent |
| [member-refused-claim-is-saved](member-refused-claim-is-saved.md) | `custodian submit` called a claim refused while its first copy was on its way |
| [member-sale-drops-hidden-assignments](member-sale-drops-hidden-assignments.md) | A sale with neither flag dropped the assignments that a thief had hidden |
| [member-settled-note-swallows-a-removal](member-settled-note-swallows-a-removal.md) | A note outlived its settled change, so a later `contact remove` did nothing |
| [member-slow-sync-undoes-a-later-one](member-slow-sync-undoes-a-later-one.md) | A slow `record sync` overwrote what a later run had saved |
| [member-sync-prunes-before-a-bad-value](member-sync-prunes-before-a-bad-value.md) | `record sync --prune` deleted assignments whose replacement was then refused |
| [member-text-shown-as-custody](member-text-shown-as-custody.md) | A member's own text made answers call it custodial |
| [member-trustee-out-replaces-the-trust-file](member-trustee-out-replaces-the-trust-file.md) | `trustee sign --out` replaced a change, a record or a trust file with a fence order |
| [member-verify-passes-a-stripped-verdict](member-verify-passes-a-stripped-verdict.md) | `verify` exited 0 for a history whose verdict was taken out |
| [member-voided-holders-data-cannot-be-erased](member-voided-holders-data-cannot-be-erased.md) | Nobody could erase the personal data of a voided enrolment |
| [member-whois-loses-the-allocation](member-whois-loses-the-allocation.md) | WHOIS "proved" that nothing lay around a network inside an allocation |
| [members-erasure-never-reaches-the-mirrors](members-erasure-never-reaches-the-mirrors.md) | A member's erasure never reached the mirrors |
| [members-left-out-object-is-an-alarm](members-left-out-object-is-an-alarm.md) | A member's object that the importer left out raised an alarm |
| [members2-create-in-an-outage-mixes-two-customers](members2-create-in-an-outage-mixes-two-customers.md) | A creation in an outage mixed two customers' fields |
| [members2-erase-exits-0-and-leaves-the-present-details](members2-erase-exits-0-and-leaves-the-present-details.md) | `contact erase` exited 0 and left the present details |
| [members2-leftover-file-restores-a-route](members2-leftover-file-restores-a-route.md) | An old RPSL file beside the new one brought a withdrawn route back |
| [members2-manifest-skips-reconciles-guards](members2-manifest-skips-reconciles-guards.md) | `reconcile` took a manifest, and checked neither its sources nor its age |
| [members2-page-tab-overwrites-a-change-on-its-way](members2-page-tab-overwrites-a-change-on-its-way.md) | A second tab overwrote a change that was on its way |
| [members2-quiet-run-forgets-a-new-own-source](members2-quiet-run-forgets-a-new-own-source.md) | A run with no changes did not keep a new `--own-source` |
| [members2-rerun-stays-unknown-after-a-sibling-change](members2-rerun-stays-unknown-after-a-sibling-change.md) | A rerun exited 3 for ever after a change beside it |
| [members2-sync-publishes-what-reconcile-withdrew](members2-sync-publishes-what-reconcile-withdrew.md) | `record sync` published a value that `reconcile` had withdrawn |
| [members2-undo-still-misses-an-unknown-change](members2-undo-still-misses-an-unknown-change.md) | Five ways to undo an unknown change said that nothing was there |
| [members3-bundle-mixes-two-customers](members3-bundle-mixes-two-customers.md) | A bundle in an outage mixes two customers' fields |
| [members3-bundle-notes-pile-up](members3-bundle-notes-pile-up.md) | Each submission of an unsettled bundle leaves another note |
| [members3-erase-waits-for-another-contact](members3-erase-waits-for-another-contact.md) | An erasure waits for another contact's details |
| [members3-parallel-creations-queue](members3-parallel-creations-queue.md) | Parallel creations of different records queue |
| [members3-rerun-revives-a-withdrawn-sale](members3-rerun-revives-a-withdrawn-sale.md) | A rerun revives a withdrawn sale |
| [members3-sync-misses-a-bundle-on-its-way](members3-sync-misses-a-bundle-on-its-way.md) | A sync misses a bundle that is on its way |
| [mender-ignores-other-headers-and-tables](mender-ignores-other-headers-and-tables.md) | A lost header or block table lost entries that the file still held |
| [merge-drafted-edit-revives-an-assignment](merge-drafted-edit-revives-an-assignment.md) | A drafted edit revived an assignment, and a deletion still stopped other orders |
| [mirror-disk-holds-the-sale-given-up](mirror-disk-holds-the-sale-given-up.md) | A ruling gave up a saved sale that a mirror's disk held |
| [mirror-keeps-documents-that-no-entry-names](mirror-keeps-documents-that-no-entry-names.md) | A mirror keeps any amount of documents that no entry names |
| [mirror-misses-a-new-roster](mirror-misses-a-new-roster.md) | A mirror that slept through a new roster never rejoined |
| [mirror-origin-size](mirror-origin-size.md) | The mirror could not read an upload in tlog-mirror v0.1.0 |
| [mirror-serves-a-padded-checkpoint](mirror-serves-a-padded-checkpoint.md) | Anyone could pad a mirror's served checkpoint to 2 MB |
| [mirror-with-dead-round-never-rejoins](mirror-with-dead-round-never-rejoins.md) | A mirror that held a long unsaved round never rejoined the log |
| [model-cosigned-details-half-an-order](model-cosigned-details-half-an-order.md) | Details that their own key and the trustees signed ranked as an order, and were not marked as one |
| [model-ruling-refused-for-what-had-fallen](model-ruling-refused-for-what-had-fallen.md) | A ruling was refused for changes that an earlier recovery had set aside |
| [monitor-blind-to-slow-witnesses](monitor-blind-to-slow-witnesses.md) | Witnesses that always took over 2 s blinded the monitor |
| [monitor-misses-upkeep-of-all-witnesses](monitor-misses-upkeep-of-all-witnesses.md) | A monitor stayed in the old epoch after an upkeep replaced all the witnesses |
| [monitor-slow-clock-delays-its-warning](monitor-slow-clock-delays-its-warning.md) | A slow clock delayed the monitor's warning that the registry had stopped |
| [more-limits-turn-slow-into-never](more-limits-turn-slow-into-never.md) | More limits failed every time on a link that was only slow |
| [moved-cosigner-serves-abandoned-record](moved-cosigner-serves-abandoned-record.md) | A cosigner that left its record went on serving it |
| [moved-key-leads-to-a-departed-holder](moved-key-leads-to-a-departed-holder.md) | An organisation's key led to a holder that had lost it |
| [moved-organisation-swaps-holders](moved-organisation-swaps-holders.md) | An organisation that moved to another id spoilt both ids |
| [narrow-link-times-out-honest-mirrors](narrow-link-times-out-honest-mirrors.md) | On a narrow link, honest mirrors were timed out and read twice |
| [narrow-uplink-drops-healthy-replicas](narrow-uplink-drops-healthy-replicas.md) | On a narrow link, `recover --deliver` took healthy replicas for stalled |
| [needless-cut-gives-up-an-unsaved-round](needless-cut-gives-up-an-unsaved-round.md) | A cut at the head that the answers settle said that saved entries may be lost |
| [new-replica-seems-ready-for-writes](new-replica-seems-ready-for-writes.md) | A replica with no leader yet said that it was ready for writes |
| [new-trustee-signs-an-older-draft-unasked](new-trustee-signs-an-older-draft-unasked.md) | Offline, a new trustee's key signs an older draft unasked (open) |
| [newcomer-reads-a-departed-holders-documents](newcomer-reads-a-departed-holders-documents.md) | A newcomer with a departed holder's id became that holder, and read its documents |
| [nginx-example-shuns-servers-that-are-back](nginx-example-shuns-servers-that-are-back.md) | The manual's nginx answered 502 while its servers were up |
| [nginx-spools-and-holds-back-excerpts](nginx-spools-and-holds-back-excerpts.md) | nginx spooled excerpts to its disk, and held back their keep-alives |
| [no-alert-for-a-server-that-keeps-dying](no-alert-for-a-server-that-keeps-dying.md) | No alert fired for a monitor or follower that kept dying |
| [no-notice-of-given-up-transfers](no-notice-of-given-up-transfers.md) | No notice told of a transfer that was given up |
| [nodes-limping-replica-fails-a-download](nodes-limping-replica-fails-a-download.md) | A replica that sends a document steadily but slowly makes the download fail |
| [nodes-mirror-that-is-behind-vouches-for-a-follower](nodes-mirror-that-is-behind-vouches-for-a-follower.md) | One mirror that is behind lets a follower with an old directory give old RDAP answers |
| [nodes-thin-link-is-shared-among-all-copies](nodes-thin-link-is-shared-among-all-copies.md) | On a thin link that drops packets, the monitor raises a false alarm, and a follower does not catch up |
| [nodes-transfer-never-ends-beside-silent-copies](nodes-transfer-never-ends-beside-silent-copies.md) | A follower that is catching up when its upstreams hang never follows a recovery |
| [nodes2-audit-blames-a-node-that-withholds](nodes2-audit-blames-a-node-that-withholds.md) | An audit blamed the nodes that withheld a document as their seed said |
| [nodes2-backup-check-passes-a-planted-withheld-list](nodes2-backup-check-passes-a-planted-withheld-list.md) | A list that was planted in a backup hid evidence |
| [nodes2-released-document-is-left-in-the-backup](nodes2-released-document-is-left-in-the-backup.md) | The way to keep a document whose erasure was lost left it only in a backup |
| [nodes2-restarted-old-replica-serves-stolen-keys](nodes2-restarted-old-replica-serves-stolen-keys.md) | An old replica that restarted served stolen keys again |
| [nodes2-restore-from-a-backup-serves-a-withheld-document](nodes2-restore-from-a-backup-serves-a-withheld-document.md) | A restored replica serves data whose erasure a recovery gave up |
| [nodes2-rival-record-hides-a-recovery](nodes2-rival-record-hides-a-recovery.md) | A rival record kept an old replica from hearing of a recovery |
| [nodes3-dead-tail-of-a-later-chunk-blames-a-mirror](nodes3-dead-tail-of-a-later-chunk-blames-a-mirror.md) | After a cut, a tail that was set aside in a later chunk makes an audit blame a sound mirror |
| [nodes3-set-aside-tail-hides-new-damage](nodes3-set-aside-tail-hides-new-damage.md) | A tail that was set aside hides new damage from `audit --scan` |
| [note-outlives-a-change-settled-elsewhere](note-outlives-a-change-settled-elsewhere.md) | A command reports its earlier run, which was settled from another memory |
| [notices-after-a-flood-omit-the-new-theft](notices-after-a-flood-omit-the-new-theft.md) | After a flood, a holder's notice left out the theft |
| [notices-omit-a-withdrawn-short-name](notices-omit-a-withdrawn-short-name.md) | A recovery's lists left out the short names that it withdrew or restored |
| [notices-withhold-drafts-after-a-false-seal](notices-withhold-drafts-after-a-false-seal.md) | A member who relied on a false seal lost the drafts in its notice |
| [offered-ruling-drops-a-saved-sale](offered-ruling-drops-a-saved-sale.md) | One lying mirror got a ruling offered that dropped a saved sale |
| [offered-ruling-drops-a-weakly-shown-round](offered-ruling-drops-a-weakly-shown-round.md) | The ruling on offer can drop a saved round that is weakly shown |
| [offered-ruling-still-drops-a-saved-sale](offered-ruling-still-drops-a-saved-sale.md) | The ruling on offer still dropped a saved sale |
| [offline-review-shows-a-moved-name](offline-review-shows-a-moved-name.md) | An offline review showed an imported name as a party's handle |
| [old-audit-turns-left-seals-into-lost](old-audit-turns-left-seals-into-lost.md) | An audit by 0.6.0 turned `left` seals into lost ones |
| [old-batch-gets-no-answer](old-batch-gets-no-answer.md) | A batch of old changes, sent again, got no answer |
| [old-database-is-shown-as-a-registry](old-database-is-shown-as-a-registry.md) | WHOIS said that numbers had left for `olddb` |
| [old-disk-answers-a-round-short](old-disk-answers-a-round-short.md) | An old disk that had caught up from a mirror answered while it was a round short |
| [old-disk-serves-below-an-upkeeps-head](old-disk-serves-below-an-upkeeps-head.md) | An old disk served reads from below an upkeep's head |
| [old-disks-serve-once-one-round-short](old-disks-serve-once-one-round-short.md) | A replica on an old disk served once it was only one round short |
| [old-draft-keeps-no-unsaved-end](old-draft-keeps-no-unsaved-end.md) | A draft of 0.6.0 never got a copy of its head's end |
| [old-epoch-blinds-plain-audits](old-epoch-blinds-plain-audits.md) | One change voided in a closed epoch kept plain audits from all later seals |
| [old-index-outlives-a-recovery](old-index-outlives-a-recovery.md) | A replica that was seeded over its old disk believed that disk's index |
| [old-operator-key-outlives-a-recovery](old-operator-key-outlives-a-recovery.md) | The old operator's key still read personal data after a recovery |
| [old-progress-hides-swelling](old-progress-hides-swelling.md) | Progress saved by release 0.5.0 hid swollen answers |
| [old-rules-list-no-unapproved-name](old-rules-list-no-unapproved-name.md) | Before version 5 of the rules, no audit listed a change that lacked keys |
| [old-ruling-adopts-a-backups-tail](old-ruling-adopts-a-backups-tail.md) | A ruling for the witnessed head adopted the end of a backup that came later |
| [old-signer-strips-keeps](old-signer-strips-keeps.md) | A copy that 0.6.0 had signed turned `keeps` off |
| [old-wording-proves-a-false-list](old-wording-proves-a-false-list.md) | A replica could choose wording 3, and have a false "no entries found" verified as complete |
| [one-503-hides-a-mirrors-tail](one-503-hides-a-mirrors-tail.md) | One 503 made `audit --scan` call a rewritten mirror true to its end |
| [one-absent-witness-undoes-until](one-absent-witness-undoes-until.md) | With a bare quorum, one witness that had been away made `explain --until` select too much |
| [one-bucket-bounds-allocations-and-lookups](one-bucket-bounds-allocations-and-lookups.md) | A bucket's size stops sparse allocations, and an intruder's records stop its neighbours' lookups |
| [one-copy-of-a-rival-turns-a-recovery-away](one-copy-of-a-rival-turns-a-recovery-away.md) | One copy of another record turns away the recovery that a quorum holds |
| [one-failed-tile-untaints-a-forged-mirror](one-failed-tile-untaints-a-forged-mirror.md) | One failed tile took `tainted` from a forged mirror |
| [one-key-gets-round-a-demand-for-two](one-key-gets-round-a-demand-for-two.md) | The log key and one edit key got round a demand for two |
| [one-lost-tile-discards-the-replicas-entries](one-lost-tile-discards-the-replicas-entries.md) | One tile that the replicas lack discards the saved entries that they serve |
| [one-member-takes-all-wide-turns](one-member-takes-all-wide-turns.md) | One member could take all the turns for wide changes |
| [one-mirror-forces-an-unwitnessed-sale](one-mirror-forces-an-unwitnessed-sale.md) | One mirror and the log key force an unwitnessed round into the recovered state |
| [one-peer-keeps-a-replica-behind](one-peer-keeps-a-replica-behind.md) | One false or slow peer kept a replica behind |
| [one-proxied-address-takes-all-places-for-pasts](one-proxied-address-takes-all-places-for-pasts.md) | One caller behind a proxy took all of a node's places for pasts |
| [one-requests-cancellation-fails-another](one-requests-cancellation-fails-another.md) | One request's cancellation failed another, so a live node looked down |
| [one-sale-renames-the-export](one-sale-renames-the-export.md) | One member's IPv6 sale renamed the whole export |
| [one-sale-swells-many-records-unlisted](one-sale-swells-many-records-unlisted.md) | One transfer swelled a path past 8 MiB, and no audit listed it |
| [one-size-names-two-histories](one-size-names-two-histories.md) | Agreeing to lose one history lost any other of its size |
| [one-slow-witness-holds-each-lapsed-sale](one-slow-witness-holds-each-lapsed-sale.md) | One slow witness was waited for at every lapsed sale |
| [one-slow-witness-holds-each-since](one-slow-witness-holds-each-since.md) | One slow witness was waited for at every `since` of a ruling |
| [open-round-documents-fetched-once](open-round-documents-fetched-once.md) | A recovery that was interrupted never fetched the open round's documents |
| [operator-backup-restores-no-replica](operator-backup-restores-no-replica.md) | A backup that passed its check could not start a replica |
| [operator-check-accepts-stolen-registrar](operator-check-accepts-stolen-registrar.md) | `backup check` accepted a registrar's key that a recovery had ruled stolen |
| [operator-checked-backup-drops-entries](operator-checked-backup-drops-entries.md) | A re-signed backup with a false hole passed its check, and hollowed out every node seeded from it |
| [operator-damaged-certificate-advice-fails](operator-damaged-certificate-advice-fails.md) | Deleting a damaged certificate, as advised, made every run fail |
| [operator-erased-list-is-believed](operator-erased-list-is-believed.md) | A line in a disk's list of erasures made evidence vanish, with a clean check |
| [operator-export-doubles-aut-nums](operator-export-doubles-aut-nums.md) | The RPSL export had two objects for one AS number |
| [operator-export-org-taken-by-a-field](operator-export-org-taken-by-a-field.md) | One member's field made the RPSL export show it as another's organisation |
| [operator-failed-backup-deletes-a-good-one](operator-failed-backup-deletes-a-good-one.md) | A backup that failed deleted the finished backup of another run |
| [operator-full-disk-backup-drops-verdicts](operator-full-disk-backup-drops-verdicts.md) | A backup onto a full disk left the verdicts out, and blamed the nodes |
| [operator-import-drops-a-handle](operator-import-drops-a-handle.md) | An import dropped an organisation's `handle:` attribute unseen |
| [operator-import-passes-two-holders](operator-import-passes-two-holders.md) | An import said nothing when the row and the object named different holders |
| [operator-late-signature-sticks-a-recovery](operator-late-signature-sticks-a-recovery.md) | One more trustee's signature left a recovery refused for ever |
| [operator-old-roster-undoes-rotation](operator-old-roster-undoes-rotation.md) | A roster printed from an old trust file put retired keys back |
| [operator-order-keeps-a-stolen-trustee](operator-order-keeps-a-stolen-trustee.md) | A stolen trustee's signature got the members' order refused |
| [operator-public-trust-drops-addresses](operator-public-trust-drops-addresses.md) | A recovery's `public.trust` lost the addresses of nodes that had moved |
| [operator-record-too-large-to-open](operator-record-too-large-to-open.md) | Trustees signed a record too large for any program to read |
| [operator-recovery-publishes-a-bad-url](operator-recovery-publishes-a-bad-url.md) | `recover --replica` put a password or an impossible address in the record |
| [operator-recovery-takes-a-former-registrar-key](operator-recovery-takes-a-former-registrar-key.md) | A recovery took a key that had been the registrar's during an intrusion |
| [operator-replace-says-done-and-is-not](operator-replace-says-done-and-is-not.md) | `operator replace` printed "Replaced" when it had changed nothing |
| [operator-returning-key-exits-for-good](operator-returning-key-exits-for-good.md) | A replica that was given its place back exited at every start |
| [operator-second-recovery-forgets-registrars](operator-second-recovery-forgets-registrars.md) | `--new-keys` counted the registrar's keys of an old epoch |
| [operator-slow-link-backup-lacks-documents](operator-slow-link-backup-lacks-documents.md) | A backup by URL lacked the documents that did not fit into 30 seconds |
| [operator-trustee-signs-two-records](operator-trustee-signs-two-records.md) | One key signed two records for an epoch, when both runs came at once |
| [operator-unusable-registrar-key](operator-unusable-registrar-key.md) | A recovery took a registrar's key that nobody can sign with |
| [operator-upgrade-after-recovery-stops-writes](operator-upgrade-after-recovery-stops-writes.md) | A mirror without a recovery's verdicts stopped an idle leader |
| [operator-upkeep-takes-key-with-two-roles](operator-upkeep-takes-key-with-two-roles.md) | An upkeep took a registrar's key as a trustee's |
| [operator-voided-erasure-stays-erased](operator-voided-erasure-stays-erased.md) | An erasure that a recovery set aside stayed in force on old directories |
| [operator-without-room-downloads-in-the-stop](operator-without-room-downloads-in-the-stop.md) | An operator with no room downloaded the log while writes were stopped |
| [ops-audit-during-refusal-hides-incident](ops-audit-during-refusal-hides-incident.md) | An audit while the opening was refused left the finished recovery without its findings |
| [ops-audit-overwrites-state-before-loss](ops-audit-overwrites-state-before-loss.md) | An audit after a loss saved over the state that tells whose numbers moved |
| [ops-backup-of-a-closed-epoch-exits-0](ops-backup-of-a-closed-epoch-exits-0.md) | `backup` exited 0 for a copy from before the latest recovery |
| [ops-backup-signs-for-dropped-url](ops-backup-signs-for-dropped-url.md) | `backup` signed requests for a URL that the trust file had dropped |
| [ops-checked-backup-restores-nothing](ops-checked-backup-restores-nothing.md) | `backup check` passed a backup from which no replica would start |
| [ops-declined-record-stays-in-ledger](ops-declined-record-stays-in-ledger.md) | A record that a trustee's agent declined stayed in the ledger |
| [ops-decoy-hides-a-revived-forgery](ops-decoy-hides-a-revived-forgery.md) | One unsigned decoy hid a revived forgery from the refusal |
| [ops-each-start-rechecks-all-certificates](ops-each-start-rechecks-all-certificates.md) | Each start checked every certificate many times |
| [ops-erasures-draft-passes-lagging-mirror](ops-erasures-draft-passes-lagging-mirror.md) | `erasures draft` called a mirror clear that was behind and still held the data |
| [ops-explain-calls-a-revived-forgery-clean](ops-explain-calls-a-revived-forgery-clean.md) | explain said nothing of a revived forgery |
| [ops-failed-resume-undoes-confirmed-pause](ops-failed-resume-undoes-confirmed-pause.md) | A resume that had failed was carried out later, and undid a confirmed pause |
| [ops-forged-erasure-hides-a-lost-document](ops-forged-erasure-hides-a-lost-document.md) | A forged erasure after an audit's head hid a lost document |
| [ops-full-disk-serves-erased-document](ops-full-disk-serves-erased-document.md) | A replica with a full disk served and kept an erased document |
| [ops-full-mirror-keeps-serving-stolen-keys](ops-full-mirror-keeps-serving-stolen-keys.md) | A mirror with a full disk served documents to keys that a recovery had retired |
| [ops-full-replica-misses-the-fence-and-the-recovery](ops-full-replica-misses-the-fence-and-the-recovery.md) | A replica with a full disk never heard of a fence or a recovery |
| [ops-full-replica-says-writes-are-ok](ops-full-replica-says-writes-are-ok.md) | Replicas with full disks said that writes were ok |
| [ops-given-up-entries-make-seal-false](ops-given-up-entries-make-seal-false.md) | Given-up entries made the final findings call a true seal false |
| [ops-given-up-entry-revives-a-forgery](ops-given-up-entry-revives-a-forgery.md) | Giving up the entry that removed a key made that key's forgery valid |
| [ops-interrupted-recover-fences-old-epoch](ops-interrupted-recover-fences-old-epoch.md) | After Ctrl-C, or a run without the network, the same `recover` was refused for good |
| [ops-killed-recover-fences-recovered-epoch](ops-killed-recover-fences-recovered-epoch.md) | A killed `recover`, run again, fenced the epoch that another recovery had opened |
| [ops-liars-get-lapsed-sale-certified](ops-liars-get-lapsed-sale-certified.md) | Lying witnesses got a lapsed sale certified with no decision |
| [ops-live-erasure-called-damage](ops-live-erasure-called-damage.md) | A member's erasure during an audit was reported as damage to the replica |
| [ops-monitor-exits-after-a-recovery](ops-monitor-exits-after-a-recovery.md) | After a recovery, a short outage of the mirrors still ended the monitor |
| [ops-monitor-exits-in-seal-check](ops-monitor-exits-in-seal-check.md) | The monitor exited if the mirrors were out of reach while it checked seals |
| [ops-monitor-offline-cries-withheld](ops-monitor-offline-cries-withheld.md) | A monitor that lost its own network raised `withheld` |
| [ops-monitor-outage-becomes-alarm](ops-monitor-outage-becomes-alarm.md) | A short loss of the link to the mirrors made the monitor accuse an honest registry |
| [ops-new-mirrors-drop-data-a-thief-erased](ops-new-mirrors-drop-data-a-thief-erased.md) | New mirrors called their archives complete without the personal data that a thief had erased |
| [ops-newer-seed-is-ignored](ops-newer-seed-is-ignored.md) | The manual's remedy for an old disk, a newer `--seed`, did nothing |
| [ops-no-alert-for-a-monitor-that-keeps-failing](ops-no-alert-for-a-monitor-that-keeps-failing.md) | No alert fired for a monitor that failed in every first audit |
| [ops-no-alert-for-a-replica-stuck-on-a-full-disk](ops-no-alert-for-a-replica-stuck-on-a-full-disk.md) | No alert fired for replicas that were stuck on full disks |
| [ops-old-backup-serves-the-theft](ops-old-backup-serves-the-theft.md) | Replicas that were restored from before a recovery served the theft as healthy |
| [ops-old-disk-revives-operator-key](ops-old-disk-revives-operator-key.md) | An old disk gave a stolen operator's key its powers back |
| [ops-old-draft-revives-a-forgery](ops-old-draft-revives-a-forgery.md) | Keys at hand signed an earlier release's draft, though it revived a forgery |
| [ops-outdated-registry-says-writes-are-ok](ops-outdated-registry-says-writes-are-ok.md) | A registry that refused every change said that writes were ok |
| [ops-protected-new-keys-stop-recover](ops-protected-new-keys-stop-recover.md) | Once the new keys were under a passphrase, the same `recover` command failed |
| [ops-recover-panics-on-later-erasure](ops-recover-panics-on-later-erasure.md) | `recover` crashed if an absent document was erased while it checked the documents |
| [ops-report-holds-a-recovery](ops-report-holds-a-recovery.md) | The report held back the seed after wide sales over scattered forgeries |
| [ops-revival-replay-blocks-recovery](ops-revival-replay-blocks-recovery.md) | The search for revived forgeries could run a recovery out of memory (partly open) |
| [ops-rewritten-seed-never-reaches-notices](ops-rewritten-seed-never-reaches-notices.md) | Once a seed had been written again, `notices` failed for good |
| [ops-ruling-calls-true-seal-false](ops-ruling-calls-true-seal-false.md) | Trying a ruling made `audit` call a true seal false |
| [ops-second-replay-undoes-a-rulings-relief](ops-second-replay-undoes-a-rulings-relief.md) | One forged sale made a recovery replay the costly changes that its ruling voids |
| [ops-slow-agent-fails-pause-and-backup](ops-slow-agent-fails-pause-and-backup.md) | A slow `ssh-agent` failed a pause and a backup |
| [ops-status-exits-0-while-every-change-is-refused](ops-status-exits-0-while-every-change-is-refused.md) | `status` exited 0 while every change was refused, unless it reached the leader |
| [ops-superseded-twin-outlives-a-void](ops-superseded-twin-outlives-a-void.md) | The twin of a voided theft took effect, and the recovery certified it |
| [ops-undated-sale-is-certified](ops-undated-sale-is-certified.md) | A recovery certified a lapsed sale that the witnesses had failed to date |
| [ops-unsigned-address-gets-documents](ops-unsigned-address-gets-documents.md) | An unsigned address in a trust file got the registry's documents |
| [ops-upkeep-after-restore-drops-the-pause](ops-upkeep-after-restore-drops-the-pause.md) | An upkeep to new witnesses dropped a confirmed pause in silence |
| [ops-upkeep-fences-through-sick-replica](ops-upkeep-fences-through-sick-replica.md) | An upkeep through a replica with no leader fenced the epoch, and then failed |
| [ops2-attend-is-stranded-on-the-rival-record](ops2-attend-is-stranded-on-the-rival-record.md) | `attend` wrote a record that never opened into the trust file |
| [ops2-config-takes-a-variable-inside-a-path](ops2-config-takes-a-variable-inside-a-path.md) | A variable inside a path started a server on an empty directory |
| [ops2-outage-in-the-import-names-no-mirror](ops2-outage-in-the-import-names-no-mirror.md) | An outage was reported as a lost import |
| [ops2-recover-fences-on-a-disk-too-small](ops2-recover-fences-on-a-disk-too-small.md) | `recover` fenced on a disk that could not take the seed |
| [ops2-rerun-never-waits-for-slow-mirrors](ops2-rerun-never-waits-for-slow-mirrors.md) | After a kill, `recover` never finished if the mirrors were slow to open |
| [ops2-short-outage-still-spoils-an-audit](ops2-short-outage-still-spoils-an-audit.md) | A few seconds without mirrors still ended an audit in a refusal |
| [ops2-slow-clock-drops-the-proposal-for-good](ops2-slow-clock-drops-the-proposal-for-good.md) | A trustee with a slow clock passed over a sound proposal for good |
| [ops2-waiting-check-signs-a-rival-record](ops2-waiting-check-signs-a-rival-record.md) | A check that began before the fence signed a rival record |
| [ops2-wrong-clock-keeps-the-fence-unasked](ops2-wrong-clock-keeps-the-fence-unasked.md) | One trustee's wrong clock kept every trustee from being asked |
| [order-new-keys-for-all-make-buyers-their-sellers](order-new-keys-for-all-make-buyers-their-sellers.md) | New keys for all organisations make buyers their sellers (open) |
| [organisation-key-proven-absent](organisation-key-proven-absent.md) | An organisation's key was denied if it came later, or before 0.8.0 |
| [outage-ends-fetching-ahead](outage-ends-fetching-ahead.md) | A short outage ended a trustee's fetching ahead |
| [outage-lets-a-hold-part-a-group](outage-lets-a-hold-part-a-group.md) | A hold parted a group if the witnesses paused |
| [outage-refuses-an-audit](outage-refuses-an-audit.md) | Seven seconds without mirrors spoiled a whole audit |
| [outlet-export-stays-behind-an-upkeep](outlet-export-stays-behind-an-upkeep.md) | An export stayed behind an upkeep that moved the nodes |
| [outlet-history-proves-a-given-up-sale-kept](outlet-history-proves-a-given-up-sale-kept.md) | A history proved that a given-up sale was kept |
| [outlet-lookup-proves-a-set-absent-before-version-7](outlet-lookup-proves-a-set-absent-before-version-7.md) | Before version 7, a lookup proved an existing set absent |
| [outlet-notice-draft-of-a-transfer-ends-later-routes](outlet-notice-draft-of-a-transfer-ends-later-routes.md) | A notice's drafts of transfers ended later routes and sets |
| [outlet-notice-draft-undoes-a-later-set-edit](outlet-notice-draft-undoes-a-later-set-edit.md) | A notice's draft undid a later edit of an AS set |
| [outlet-notice-offers-drafts-that-no-leader-takes](outlet-notice-offers-drafts-that-no-leader-takes.md) | A notice offered drafts that no leader takes |
| [outlet-old-certificate-keeps-a-refetched-receipt](outlet-old-certificate-keeps-a-refetched-receipt.md) | An outdated certificate kept a receipt that was fetched later |
| [outlet-redrafted-allocation-has-no-date](outlet-redrafted-allocation-has-no-date.md) | An allocation made again from a notice's draft had no date |
| [outlet-replacing-an-aut-num-ends-a-sets-short-name](outlet-replacing-an-aut-num-ends-a-sets-short-name.md) | Replacing an AS number's record ended its sets' short names |
| [outlet-set-aside-large-set-is-called-refused](outlet-set-aside-large-set-is-called-refused.md) | A large set change that was set aside came back as refused |
| [outlet-verify-misses-an-undone-set-answer](outlet-verify-misses-an-undone-set-answer.md) | `verify` missed that an answer about a set was undone |
| [outside-feed-backdates-its-alarm](outside-feed-backdates-its-alarm.md) | A feed dated its alarm at midnight |
| [outside-feed-hides-an-edit-in-a-long-field](outside-feed-hides-an-edit-in-a-long-field.md) | A feed showed the same text before and after an edit of a long field |
| [outside-feed-shows-damaged-notes](outside-feed-shows-damaged-notes.md) | One flipped bit in a chronicle put false values in a feed |
| [outside-import-never-decodes-iso-2022-jp-beside-utf-8](outside-import-never-decodes-iso-2022-jp-beside-utf-8.md) | `--charset utf-8,iso-2022-jp` decoded no line |
| [outside-joiners-are-shown-as-damage](outside-joiners-are-shown-as-damage.md) | Persian words were shown with U+FFFD for their joiner |
| [outside-page-blocks-its-own-ipv6-nodes](outside-page-blocks-its-own-ipv6-nodes.md) | The page's content policy blocked a node at an IPv6 address |
| [outside-page-never-reopens-its-storage](outside-page-never-reopens-its-storage.md) | Once the browser closed the page's storage, every lookup failed with "I/O error" |
| [outside-prompt-drops-letters-of-a-passphrase](outside-prompt-drops-letters-of-a-passphrase.md) | The prompt dropped letters of a passphrase |
| [outside-recover-forgets-the-private-network](outside-recover-forgets-the-private-network.md) | After `recover --replica-config`, replicas on a private network never met |
| [overlapping-appointments-leave-both-keys](overlapping-appointments-leave-both-keys.md) | Two appointments could leave a holder both custodians' keys for good |
| [own-copy-rests-on-one-nodes-word](own-copy-rests-on-one-nodes-word.md) | An audit took one node's word for old entries, and `recover` was slow to end |
| [own-rpsl-export-calls-for-edits](own-rpsl-export-calls-for-edits.md) | A registry of rows differed from its own RPSL export |
| [pack-waits-for-its-own-linker](pack-waits-for-its-own-linker.md) | `pack` never ended |
| [page-all-digit-handle-is-not-pointed-to](page-all-digit-handle-is-not-pointed-to.md) | The page said that nothing is registered for a holder's all-digit handle |
| [page-answer-never-ages](page-answer-never-ages.md) | An answer stayed green and one second old for ever |
| [page-back-empties-a-form](page-back-empties-a-form.md) | Going back emptied a form |
| [page-bad-certificate-blocks-verify](page-bad-certificate-blocks-verify.md) | A bad certificate in a folded field had every file refused |
| [page-buries-the-flagged-entry](page-buries-the-flagged-entry.md) | Changes buried a flagged entry under 1,100 edits, and left 100 out |
| [page-cannot-name-a-routed-block](page-cannot-name-a-routed-block.md) | A routed block could be given a name only by ending its route |
| [page-cannot-verify-a-fence](page-cannot-verify-a-fence.md) | Verify could not read the evidence of a fence that the page had saved |
| [page-changes-spins-without-mirrors](page-changes-spins-without-mirrors.md) | Changes spun for minutes when nodes were silent |
| [page-dispute-excepts-any-entry](page-dispute-excepts-any-entry.md) | A dispute's "later entries" took earlier ones, and those of other keys |
| [page-dispute-has-bare-keys](page-dispute-has-bare-keys.md) | A dispute offered bare keys, and called an intruder's key a contact |
| [page-drafts-what-the-leader-refuses](page-drafts-what-the-leader-refuses.md) | Half an assignment, or a taken handle, was refused only after everyone had signed |
| [page-forged-file-looks-like-a-picture](page-forged-file-looks-like-a-picture.md) | A forged file got the same amber notice as a picture |
| [page-form-brings-a-removed-contact-back](page-form-brings-a-removed-contact-back.md) | Editing a contact brought a removed key back |
| [page-form-overwrites-a-line-it-never-showed](page-form-overwrites-a-line-it-never-showed.md) | An edit form wrote over a value that had changed since it was opened |
| [page-forms-misread-three-inputs](page-forms-misread-three-inputs.md) | A repeated field name replaced its value, and `/24` was refused as a length |
| [page-home-screen-shows-a-stale-fence](page-home-screen-shows-a-stale-fence.md) | The home screen showed a fence that had ended, and none that held |
| [page-link-to-the-same-screen-does-nothing](page-link-to-the-same-screen-does-nothing.md) | Clicking Changes showed the old list as proven |
| [page-lists-fallen-entries-twice](page-lists-fallen-entries-twice.md) | Changes listed each fallen entry twice after a recovery |
| [page-offers-a-useless-signature](page-offers-a-useless-signature.md) | Sign was offered on a saved sale, and during a fence |
| [page-reload-says-draft-it-anew](page-reload-says-draft-it-anew.md) | After a reload, the page advised drafting again what might be saved |
| [page-replace-it-keeps-the-fields](page-replace-it-keeps-the-fields.md) | "Replace it" kept fields that the review said would go |
| [page-sale-review-names-no-losses](page-sale-review-names-no-losses.md) | A sale's review named neither the assignments that it deletes nor the keys that it idles |
| [page-shows-gos-own-errors](page-shows-gos-own-errors.md) | Go's own errors reached the member |
| [page-signs-beyond-a-keys-range](page-signs-beyond-a-keys-range.md) | The page let a key sign outside its range or role |
| [page-superseded-certificate-is-green](page-superseded-certificate-is-green.md) | A superseded certificate was plain green |
| [page-two-tabs-both-save-one-field](page-two-tabs-both-save-one-field.md) | Two tabs that signed at once both said "Saved" |
| [page-upkeep-warns-of-a-recovery](page-upkeep-warns-of-a-recovery.md) | A routine upkeep warned that a recovery may undo the answer |
| [page-verdict-is-of-the-earlier-file](page-verdict-is-of-the-earlier-file.md) | Verify showed an earlier file's green verdict for a tampered one |
| [parts-start-over-at-each-leader](parts-start-over-at-each-leader.md) | An upload in parts started over at each leader |
| [passphrase-in-utf16-locks-a-key](passphrase-in-utf16-locks-a-key.md) | A passphrase's file in UTF-16 locked a key under bytes that nobody could type |
| [pause-confirmed-before-a-lost-round](pause-confirmed-before-a-lost-round.md) | A pause succeeded, and a sale in a lost round was saved after it |
| [pause-lost-though-two-holders-answer](pause-lost-though-two-holders-answer.md) | A confirmed pause was lost, although two replicas that held it answered |
| [pause-lost-with-its-holders](pause-lost-with-its-holders.md) | A pause was lost when three replicas failed |
| [peer-order-is-not-named](peer-order-is-not-named.md) | A replica whose `--peer` list was in another order said to start more replicas |
| [personal-columns-run-together](personal-columns-run-together.md) | Columns such as `PhoneNumber` went into the permanent log |
| [phone-number-in-free-text-is-published](phone-number-in-free-text-is-published.md) | A phone number in `descr` was published for good, with no consent |
| [pieces-read-from-a-reused-proof](pieces-read-from-a-reused-proof.md) | A split record's pieces were read from memory that the next proof reuses |
| [pilot-appointment-seizes-members-and-pool](pilot-appointment-seizes-members-and-pool.md) | Trustees who signed a custodian's appointment could be signing away members and the pool |
| [pilot-await-seed-keeps-an-emptied-replica-waiting](pilot-await-seed-keeps-an-emptied-replica-waiting.md) | A replica that got its seed by `--deliver` waited for ever after a new disk |
| [pilot-backup-passes-what-its-check-rejects](pilot-backup-passes-what-its-check-rejects.md) | `backup` exited 0 for a backup that its check called no backup |
| [pilot-claim-of-the-pool-makes-a-registrar](pilot-claim-of-the-pool-makes-a-registrar.md) | Approving a "claim" of the pool made an outsider a registrar |
| [pilot-claimed-holder-loses-its-records](pilot-claimed-holder-loses-its-records.md) | The manual's steps for a stolen custodian's key lost the records of a member that claimed meanwhile |
| [pilot-explain-says-stolen-key-stands](pilot-explain-says-stolen-key-stands.md) | `explain` listed a stolen key among what stands |
| [pilot-forgotten-omit-publishes-a-field](pilot-forgotten-omit-publishes-a-field.md) | A forgotten `--omit` published what the founding had withheld |
| [pilot-last-incidents-ruling-drops-every-base](pilot-last-incidents-ruling-drops-every-base.md) | The last incident's ruling made trustees replay from its theft, and dropped every base since |
| [pilot-late-sitter-misdates-entries](pilot-late-sitter-misdates-entries.md) | A trustee who sat late, or missed a sitting, got false dates |
| [pilot-new-custodian-falls-with-one-holder](pilot-new-custodian-falls-with-one-holder.md) | Voiding one enrolment undid a custodian's appointment for up to 900 other holders |
| [pilot-older-dump-undoes-an-allocation](pilot-older-dump-undoes-an-allocation.md) | An older delegated file undid today's allocation |
| [pilot-reconcile-alarms-on-a-true-dump](pilot-reconcile-alarms-on-a-true-dump.md) | After a claimed holder's transfer, every run raised an alarm |
| [pilot-reconcile-hides-refusals-behind-status-4](pilot-reconcile-hides-refusals-behind-status-4.md) | An alarm hid the refusals of a reconciliation |
| [pilot-reconcile-misses-a-false-other-registry](pilot-reconcile-misses-a-false-other-registry.md) | `reconcile` missed a custodial holder that a thief had made another registry |
| [pilot-reconcile-refuses-nested-assignments](pilot-reconcile-refuses-nested-assignments.md) | `reconcile` refused its own changes where a transfer cut nested assignments |
| [pilot-reconcile-splits-an-organisation](pilot-reconcile-splits-an-organisation.md) | An organisation that got its first numbers became two holders |
| [pilot-reconciled-organisation-proven-absent](pilot-reconciled-organisation-proven-absent.md) | An organisation that `reconcile` brought in was proven not to exist |
| [pilot-refused-reconcile-deletes-records](pilot-refused-reconcile-deletes-records.md) | `reconcile` deleted records whose replacements were then refused |
| [pilot-trustee-signs-without-a-yes](pilot-trustee-signs-without-a-yes.md) | With no terminal, a trustee's key signed unasked, even after the answer "no" |
| [pilot-unfinished-claim-speaks-for-the-registry](pilot-unfinished-claim-speaks-for-the-registry.md) | A member that kept its custody mark was exported as the registry's word |
| [pilot-wrong-advice-for-custodial-holders](pilot-wrong-advice-for-custodial-holders.md) | `rule` and `questions.txt` gave custodial holders wrong advice |
| [plain-audit-passes-an-unsealed-head](plain-audit-passes-an-unsealed-head.md) | A plain audit passed a head that ends in no seal |
| [pools-id-reads-as-as0](pools-id-reads-as-as0.md) | The pool's id was read as AS0 |
| [ports-full-intake-refuses-saved-changes](ports-full-intake-refuses-saved-changes.md) | A leader whose room for parcels was full called saved changes refused |
| [ports-histories-exhaust-memory](ports-histories-exhaust-memory.md) | Searches of history over large changes took gigabytes |
| [ports-parallel-filters-are-dropped](ports-parallel-filters-are-dropped.md) | A script that built many filters at once had a third of them fail |
| [postdated-sale-escapes-its-withdrawal](postdated-sale-escapes-its-withdrawal.md) | A postdated sale escapes a withdrawal from before a `watch`'s first run |
| [power-loss-hides-open-round-from-recovery](power-loss-hides-open-round-from-recovery.md) | After a loss of power, the replicas' disks did not give a recovery their open round |
| [printed-check-has-no-dir](printed-check-has-no-dir.md) | The printed check left out the trustee's directory |
| [probe-full-round-parts-a-group](probe-full-round-parts-a-group.md) | A full round parted a group, and a hold then refused its rest |
| [proxy-body-limit-stops-all-writes](proxy-body-limit-stops-all-writes.md) | Behind nginx's defaults, one document over 1 MiB stopped all writes |
| [prune-stuck-cutting-both-ends](prune-stuck-cutting-both-ends.md) | A pruning sync could not cut both ends of a record around a part inside another |
| [pusher-reads-documents-past-its-deadline](pusher-reads-documents-past-its-deadline.md) | A push to a mirror read documents past its caller's deadline |
| [q1-liars-and-a-wiped-witness-force-a-cut](q1-liars-and-a-wiped-witness-force-a-cut.md) | Liars and a wiped witness could get a new tree cosigned in an outdated epoch |
| [q66-a-copy-brings-no-cut](q66-a-copy-brings-no-cut.md) | A good copy could bring no cut into the list |
| [q8-late-order-passes-once-the-record-is-overwritten](q8-late-order-passes-once-the-record-is-overwritten.md) | The leader saved a held-back order once the holder had written over the later one |
| [q85-paused-coordinator-loses-its-workers](q85-paused-coordinator-loses-its-workers.md) | A coordinator that paused for over 30 s lost its workers for good |
| [quick-witnesses-call-a-sale-lapsed](quick-witnesses-call-a-sale-lapsed.md) | Quick witnesses that missed a round had an honest sale called lapsed |
| [quick-witnesses-still-postdate-a-theft](quick-witnesses-still-postdate-a-theft.md) | The 19 quickest witnesses could still postdate a theft |
| [raft-large-document-holds-back-an-erasure](raft-large-document-holds-back-an-erasure.md) | A document that did not fit kept erased data in a Raft log |
| [raft-reserve-outlasts-an-erasure](raft-reserve-outlasts-an-erasure.md) | Erased data can outlast its erasure beside a replica's Raft log (partly open) |
| [raft-snapshot-drops-the-last-copy-of-a-document](raft-snapshot-drops-the-last-copy-of-a-document.md) | A Raft snapshot replaces the last copy of a saved document |
| [rdap-domain-breaks-the-profile](rdap-domain-breaks-the-profile.md) | RDAP broke four demands of the profile that it claims |
| [rdap-geofeed-link](rdap-geofeed-link.md) | RDAP had no geofeed link |
| [rdap-parent-handle-differs](rdap-parent-handle-differs.md) | RDAP's `parentHandle` differed from the handle at its `up` link |
| [rdap-stale-last-changed](rdap-stale-last-changed.md) | RDAP gave a "last changed" from before the last edit |
| [rdap-under-a-path](rdap-under-a-path.md) | RDAP could not be published under a path |
| [reach-final-report-clears-a-tampered-directory](reach-final-report-clears-a-tampered-directory.md) | The final findings counted no bad documents in a directory that had lost some |
| [reach-handing-on-reads-the-seed-for-each-batch](reach-handing-on-reads-the-seed-for-each-batch.md) | Handing on documents read the whole seed again for every 16 MiB |
| [reach-mirror-that-missed-the-record-counts-as-in-reach](reach-mirror-that-missed-the-record-counts-as-in-reach.md) | A dropped mirror that missed the new record was relied on for documents |
| [reader-bundle-skips-its-own-checks](reader-bundle-skips-its-own-checks.md) | A bundle's later change destroyed what its earlier one had made, with no flag |
| [reader-fenced-watch-misses-the-last-round](reader-fenced-watch-misses-the-last-round.md) | In a fenced epoch, `watch --once` exited 0 and left out a saved sale |
| [reader-lookalike-id-stops-all-notices](reader-lookalike-id-stops-all-notices.md) | One junk entry stopped every notice |
| [reader-lookup-goes-back-behind-the-watch](reader-lookup-goes-back-behind-the-watch.md) | After `watch` had shown a sale, a lookup with the same memory showed the old holder |
| [reader-old-checkpoints-hide-a-fence-from-followers](reader-old-checkpoints-hide-a-fence-from-followers.md) | Old checkpoints hid a fence from a follower |
| [reader-resubmitted-bundle-does-not-wait](reader-resubmitted-bundle-does-not-wait.md) | A bundle that was submitted again did not wait out an overload |
| [reader-stripped-copy-gets-a-clean-receipt](reader-stripped-copy-gets-a-clean-receipt.md) | A copy that lacked a needed signature got a clean receipt |
| [reader-thief-takes-the-name-pool](reader-thief-takes-the-name-pool.md) | A thief with the registrar's key took the name `pool`, and got the numbers of a closure |
| [reader-unsealed-rounds-freeze-followers](reader-unsealed-rounds-freeze-followers.md) | Rounds with no seal froze followers in silence |
| [reader-verify-proves-a-hidden-departure](reader-verify-proves-a-hidden-departure.md) | `verify` called an answer whole from which a departure had been cut |
| [reader-watch-forgets-its-place-under-another-name](reader-watch-forgets-its-place-under-another-name.md) | Under another name for its holder, a watch skipped its downtime |
| [reader-watch-lowers-its-demand-for-a-dead-change](reader-watch-lowers-its-demand-for-a-dead-change.md) | `watch` lowered its demand for a change that the rules skipped |
| [reader-watch-misses-a-change-of-details](reader-watch-misses-a-change-of-details.md) | `watch` gave no mark when a stolen key rewrote a contact's details |
| [reader-watch-misses-wiped-facts](reader-watch-misses-wiped-facts.md) | `watch` gave no mark when one key wiped a holding's facts |
| [reader-whois-lists-what-it-proves-absent](reader-whois-lists-what-it-proves-absent.md) | WHOIS listed a network with `-M`, and "proved" with `-x` that there was none |
| [ready-at-a-stale-head](ready-at-a-stale-head.md) | A waiting trustee said `ready` at a stale head |
| [ready-trustee-sees-no-effects](ready-trustee-sees-no-effects.md) | A trustee signed the fence before seeing what the recovery would do |
| [really-full-witness-passes-the-fence-check](really-full-witness-passes-the-fence-check.md) | A cosigner on a full disk still passed `/healthz`, and the check before a fence |
| [reconcile-takes-an-old-dump](reconcile-takes-an-old-dump.md) | `reconcile` took an old RPSL dump, and brought an ended route back |
| [reconciled-rows-exported-as-one](reconciled-rows-exported-as-one.md) | After `reconcile`, an export had other rows under an object than the dump |
| [record-audit-accuses-mirrors-for-ever](record-audit-accuses-mirrors-for-ever.md) | Every audit accused all the mirrors of losing a quarantined entry's document |
| [record-audit-across-an-opening-blames-witnesses](record-audit-across-an-opening-blames-witnesses.md) | An audit that an epoch's opening overtook said that the witnesses did not answer |
| [record-before-a-purchase-is-never-revised](record-before-a-purchase-is-never-revised.md) | A resumed `watch` never revises the seller's record from before a purchase |
| [record-far-mirrors-never-repair](record-far-mirrors-never-repair.md) | Replicas on old disks never caught up from mirrors that took over 500 ms |
| [record-frozen-mirror-stalls-repair](record-frozen-mirror-stalls-repair.md) | One frozen mirror stopped writes for 30 s for each document of a lost round |
| [record-hung-disk-serves-stale-as-healthy](record-hung-disk-serves-stale-as-healthy.md) | A replica whose disk hung, or turned read-only, served its old state as healthy |
| [record-hung-sync-hides-the-fence](record-hung-sync-hides-the-fence.md) | A replica whose syncs hung heard of a fence, and answered without the warning |
| [record-is-signed-for-mirrors-that-are-gone](record-is-signed-for-mirrors-that-are-gone.md) | The trustees signed a record that could never open |
| [record-known-k1-unwitnessed-round-applied](record-known-k1-unwitnessed-round-applied.md) | A recovery applied a round that no quorum had witnessed |
| [record-known-k11-witnesses-stranded](record-known-k11-witnesses-stranded.md) | Witnesses that signed a lost round cosign nothing more in that epoch |
| [record-known-k15-frozen-replica-not-refused](record-known-k15-frozen-replica-not-refused.md) | In an outage, changes went to a frozen replica and ended unknown |
| [record-known-k16-old-disks-serve-stale](record-known-k16-old-disks-serve-stale.md) | Replicas on old disks served a state from before a saved change |
| [record-known-k2-lost-round-and-liar](record-known-k2-lost-round-and-liar.md) | After a lost round, one lying witness stopped writes |
| [record-known-k3-fence-among-liars](record-known-k3-fence-among-liars.md) | A recovery needed a ruling when the fence cut a round among liars |
| [record-mirror-keeps-dropped-copy](record-mirror-keeps-dropped-copy.md) | Mirrors kept a dropped round's copy of an erased document |
| [record-old-disk-asks-once](record-old-disk-asks-once.md) | A replica on an old disk that missed the witnesses at its start went on serving old answers |
| [record-resent-batch-stays-unknown](record-resent-batch-stays-unknown.md) | A saved batch that was sent again timed out at every try |
| [record-restart-hides-a-damaged-tail](record-restart-hides-a-damaged-tail.md) | A node's restart hid the rest of its damaged tail from a recovery, which then cut saved updates |
| [record-slow-cosigners-let-a-backup-serve](record-slow-cosigners-let-a-backup-serve.md) | Restored replicas served the backup's state while slow cosigners were all up |
| [record-slow-witnesses-block-a-restart](record-slow-witnesses-block-a-restart.md) | A replica that restarted never voted while the witnesses took over 2 s |
| [record-start-order-turns-off-the-lag-check](record-start-order-turns-off-the-lag-check.md) | If the replicas had started before the witnesses, one that fell behind later never said so |
| [record-survivors-never-catch-up](record-survivors-never-catch-up.md) | With a majority down, the other replicas never took the mirrors' checkpoint |
| [record-upkeep-then-false-alarm-exit](record-upkeep-then-false-alarm-exit.md) | An honest replica exited with the alarm for a hostile leader |
| [records-and-certificates-rot-until-a-restart](records-and-certificates-rot-until-a-restart.md) | A running node did not mend its epoch records or certificates |
| [recover-again-without-log-key-fences-new-epoch](recover-again-without-log-key-fences-new-epoch.md) | The same `recover`, run without its `log.key`, fenced the recovered registry |
| [recover-calls-an-open-epoch-no-quorum](recover-calls-an-open-epoch-no-quorum.md) | `recover` asked for more cosigners when its epoch was open already |
| [recover-cannot-resume-with-skip-mirror](recover-cannot-resume-with-skip-mirror.md) | A recovery could not be run again with `--skip-mirror` |
| [recover-dropped-a-replicas-settings](recover-dropped-a-replicas-settings.md) | The commands that `recover` printed left WHOIS and RDAP down |
| [recover-exits-0-with-a-replica-undelivered](recover-exits-0-with-a-replica-undelivered.md) | `recover` exited 0 though a replica had no seed |
| [recover-fences-before-it-tries-the-ruling](recover-fences-before-it-tries-the-ruling.md) | `recover` stopped writes, and only then refused its ruling |
| [recover-prints-replicas-at-superseded-addresses](recover-prints-replicas-at-superseded-addresses.md) | `recover` started replicas at an address that an upkeep had replaced |
| [recover-refuses-the-tried-irregular-ruling](recover-refuses-the-tried-irregular-ruling.md) | A recovery refused the very ruling that had been tried |
| [recover-remakes-registrar-key-before-copies-are-read](recover-remakes-registrar-key-before-copies-are-read.md) | A registrar's key that left while the trustees signed was made anew |
| [recovery-adopted-list-can-be-made-up](recovery-adopted-list-can-be-made-up.md) | A ruling could adopt any list of verdicts |
| [recovery-advice-drops-the-ruling](recovery-advice-drops-the-ruling.md) | The way on from a wrong root led to a recovery without its ruling |
| [recovery-after-unopened-upkeep-drops-replicas-entries](recovery-after-unopened-upkeep-drops-replicas-entries.md) | After an upkeep that did not open, a recovery kept too few of the replicas' entries |
| [recovery-alarm-outlives-its-branch](recovery-alarm-outlives-its-branch.md) | An alarm on a branch that a recovery left out stopped the monitor for good |
| [recovery-await-seed-exits-during-copy](recovery-await-seed-exits-during-copy.md) | A waiting replica exited while the seed was being copied to it |
| [recovery-backup-undoes-a-passed-on-erasure](recovery-backup-undoes-a-passed-on-erasure.md) | A recovery brought back personal data whose erasure the trustees had passed on |
| [recovery-check-passes-held-branch](recovery-check-passes-held-branch.md) | `trustee check` passed a record that dropped a saved branch which it could read |
| [recovery-check-passes-unwitnessed-head](recovery-check-passes-unwitnessed-head.md) | `trustee check` passed a head with entries that no witness saw |
| [recovery-damaged-source-called-no-quorum](recovery-damaged-source-called-no-quorum.md) | A damaged source was reported as too few cosigners |
| [recovery-deleted-draft-drops-the-ruling](recovery-deleted-draft-drops-the-ruling.md) | Deleting a damaged draft, as told, completed the recovery without its ruling |
| [recovery-deleted-draft-revives-an-older-one](recovery-deleted-draft-revives-an-older-one.md) | Deleting a damaged draft completed an older one that lacked the ruling |
| [recovery-disproved-alarm-stands](recovery-disproved-alarm-stands.md) | A false alarm that the workers of 0.11.0 had raised outlived their fix |
| [recovery-drops-order-signature-made-in-place](recovery-drops-order-signature-made-in-place.md) | `recover` dropped a signature on the members' order |
| [recovery-explain-answers-from-old-seed](recovery-explain-answers-from-old-seed.md) | `explain` named a holder from the previous recovery's state |
| [recovery-fence-under-load-is-refused](recovery-fence-under-load-is-refused.md) | A recovery of a busy, healthy registry was refused after its fence |
| [recovery-final-findings-forget-irregular](recovery-final-findings-forget-irregular.md) | The final findings forgot the irregular changes that were voided |
| [recovery-foreign-copy-called-a-departure](recovery-foreign-copy-called-a-departure.md) | Another registry's copy was reported as this one's, departing at entry 0 |
| [recovery-forgets-the-tried-ruling](recovery-forgets-the-tried-ruling.md) | A recovery forgot the ruling that had just been tried, and certified the theft |
| [recovery-found-copy-still-given-up](recovery-found-copy-still-given-up.md) | An unsigned draft kept giving up saved updates after their copies had turned up |
| [recovery-handle-shadows-key-digits](recovery-handle-shadows-key-digits.md) | A handle that looked like a key's digits made `explain` rule another key stolen |
| [recovery-hole-makes-void-take-honest-sale](recovery-hole-makes-void-take-honest-sale.md) | After entries were given up, `--irregular void` took honest changes |
| [recovery-keys-at-hand-sign-a-wrong-draft](recovery-keys-at-hand-sign-a-wrong-draft.md) | Keys at hand gave a quorum to a record that the same run then found wrong |
| [recovery-kill-leaves-empty-new-key](recovery-kill-leaves-empty-new-key.md) | A kill left an empty key file, on which the same command failed for ever |
| [recovery-killed-audit-becomes-a-trial](recovery-killed-audit-becomes-a-trial.md) | A first audit with a ruling became a mere trial if it was killed and run again |
| [recovery-live-audit-false-refusal](recovery-live-audit-false-refusal.md) | An audit of a healthy registry was refused |
| [recovery-monitor-false-withheld](recovery-monitor-false-withheld.md) | The monitor raised `withheld` on a healthy registry |
| [recovery-needless-redraft-strands-signatures](recovery-needless-redraft-strands-signatures.md) | A sound draft of an earlier release was thrown away while trustees were signing it |
| [recovery-new-mirrors-never-get-documents](recovery-new-mirrors-never-get-documents.md) | A recovery that replaced every mirror left the documents behind |
| [recovery-notices-repeat-old-incident](recovery-notices-repeat-old-incident.md) | After another audit, `notices` sent out earlier incidents as new |
| [recovery-offers-a-hole-in-the-import](recovery-offers-a-hole-in-the-import.md) | A refusal offered to give up a part of the import, and with it all the rest |
| [recovery-one-bit-moves-a-watch](recovery-one-bit-moves-a-watch.md) | One flipped bit moved a watch past a theft |
| [recovery-one-slow-witness-delays-a-cut](recovery-one-slow-witness-delays-a-cut.md) | One witness that withheld its clock added 20 seconds to each run that offered or took a cut |
| [recovery-order-signatures-lost-on-retry](recovery-order-signatures-lost-on-retry.md) | A refused run dropped the trustees' signatures on the members' order |
| [recovery-order-understates-lost-keys](recovery-order-understates-lost-keys.md) | Trustees were told that an order removes one key, however many it removed |
| [recovery-overwritten-ledger-signs-twice](recovery-overwritten-ledger-signs-twice.md) | A ledger whose end read as 0xff let a trustee sign a second record |
| [recovery-padded-signature-hides-theft](recovery-padded-signature-hides-theft.md) | A padded list of signatures hid a thief's changes from the ruling |
| [recovery-publishes-address-of-replaced-mirror](recovery-publishes-address-of-replaced-mirror.md) | A recovery sent everyone to the old address of a mirror that it replaced |
| [recovery-recover-forgets-a-known-false-seal](recovery-recover-forgets-a-known-false-seal.md) | A recovery dropped the false seal that an earlier release had found in its directory |
| [recovery-redraft-changes-the-epochs-kind](recovery-redraft-changes-the-epochs-kind.md) | One mirror that went down changed a sound draft of an earlier release |
| [recovery-redraft-of-a-cut-strands-signatures](recovery-redraft-of-a-cut-strands-signatures.md) | A late answer changed a sound cut that an earlier release had drafted |
| [recovery-replaced-draft-keeps-the-old-kind](recovery-replaced-draft-keeps-the-old-kind.md) | A draft of 0.7.0 that was replaced anyway kept the epoch of the old kind |
| [recovery-rerun-forgets-who-reads-version-3](recovery-rerun-forgets-who-reads-version-3.md) | A second run of `recover` dropped every base, and changed the fence's words |
| [recovery-restart-takes-rival-opening-as-floor](recovery-restart-takes-rival-opening-as-floor.md) | A restarted cosigner takes another record's opening as its floor |
| [recovery-resumed-audit-wrong-on-documents](recovery-resumed-audit-wrong-on-documents.md) | A resumed audit skipped a new source's documents, and blamed a clean one for an old one's |
| [recovery-resumed-fence-drops-the-ruling](recovery-resumed-fence-drops-the-ruling.md) | A ruling that was given before the first draft was forgotten on resuming |
| [recovery-rival-minority-stranded-for-good](recovery-rival-minority-stranded-for-good.md) | Cosigners on the losing record never follow |
| [recovery-rival-roster-strands-the-losers](recovery-rival-roster-strands-the-losers.md) | Cosigners on the losing record never follow, if the winner replaced a witness |
| [recovery-rule-void-drops-selected-change](recovery-rule-void-drops-selected-change.md) | `explain --rule void` left out selected changes, and a later step brought them back |
| [recovery-same-command-fails-after-step-5](recovery-same-command-fails-after-step-5.md) | The same `recover` failed once keys were handed over, or the monitor had run |
| [recovery-signed-record-is-redrafted](recovery-signed-record-is-redrafted.md) | A record whose signed copies were in the inbox was drafted again |
| [recovery-staggered-witnesses-blind-monitor](recovery-staggered-witnesses-blind-monitor.md) | The log key could save a forgery past a running monitor |
| [recovery-takes-a-key-that-the-intruder-gave-the-registrar](recovery-takes-a-key-that-the-intruder-gave-the-registrar.md) | A recovery took a key that the intruder had given the registrar |
| [recovery-verify-takes-mirror-for-witness](recovery-verify-takes-mirror-for-witness.md) | `verify` took one mirror's answer as proof that a head was witnessed |
| [recovery-waits-for-a-silent-witness](recovery-waits-for-a-silent-witness.md) | One silent witness held a signed recovery three times over |
| [recovery-withdrawn-ruling-comes-back](recovery-withdrawn-ruling-comes-back.md) | A ruling that was deleted with its draft came back unannounced |
| [recovery-zeroed-ledger-signs-twice](recovery-zeroed-ledger-signs-twice.md) | A ledger whose end was zeroed let a trustee sign a second record |
| [redo-full-followers-delete-a-saved-change](redo-full-followers-delete-a-saved-change.md) | Two full followers deleted the Raft logs that the leader depended on |
| [redo-incomplete-peer-excuses-a-raft-log](redo-incomplete-peer-excuses-a-raft-log.md) | A peer that lacked a saved document excused the deletion of a Raft log |
| [redraft-deletes-the-signed-head](redraft-deletes-the-signed-head.md) | A second draft deleted the only copy of the first one's head |
| [redraft-strands-a-signature](redraft-strands-a-signature.md) | A signature that crossed a redraft of the record was stranded |
| [redraft-without-adoption-is-refused](redraft-without-adoption-is-refused.md) | A record that no longer needed to adopt a quarantine could not be drafted again |
| [refused-change-hides-false-seals](refused-change-hides-false-seals.md) | One forged change that applied nothing hid every later false seal of its epoch |
| [refused-rival-passes-for-a-guard](refused-rival-passes-for-a-guard.md) | A precaution that was refused for another reason counted as a guard |
| [refused-upload-hides-a-disks-sale](refused-upload-hides-a-disks-sale.md) | An upload that a mirror refused hid the saved sale on its disk |
| [registrar-quorum-defaults-to-one](registrar-quorum-defaults-to-one.md) | With several registrars, any one key could empty the pool |
| [reimport-turns-an-as-row-into-assignments](reimport-turns-an-as-row-into-assignments.md) | Importing an export gave a row of AS numbers an assignment for each number |
| [relay-export-loses-the-server-with-its-checkpoint](relay-export-loses-the-server-with-its-checkpoint.md) | Behind a load balancer, an export lost the server that had shown its checkpoint |
| [relay-far-empty-source-is-unusable](relay-far-empty-source-is-unusable.md) | An audit called a distant, empty mirror unusable |
| [relay-old-follower-refuses-a-set](relay-old-follower-refuses-a-set.md) | A follower from before version 7 failed a lookup of a set that the client had just written |
| [relay-registrar-first-loses-an-update](relay-registrar-first-loses-an-update.md) | If the registrar signed first, one contact overwrote another's unseen write |
| [relay-tcp-balancer-keeps-a-stopped-follower](relay-tcp-balancer-keeps-a-stopped-follower.md) | Behind a balancer of connections, readers stayed with a follower that had stopped |
| [replay-filled-hole-applies-a-forgery](replay-filled-hole-applies-a-forgery.md) | A resumed recovery applied a transfer whose signatures were never checked |
| [replay-junk-blocks-stall-the-mender](replay-junk-blocks-stall-the-mender.md) | Junk blocks cost a recovery over a minute for each chunk |
| [replay-junk-tails-exhaust-memory](replay-junk-tails-exhaust-memory.md) | Junk tails took unbounded memory when a source was opened |
| [replay-links-reread-spilled-verdicts](replay-links-reread-spilled-verdicts.md) | Each small dependent change made the judge read 100 MB of spilled verdicts again |
| [replay-one-bit-loses-a-segment](replay-one-bit-loses-a-segment.md) | One flipped bit in a segment's first line lost all its entries |
| [replay-one-lost-entry-takes-the-chunk](replay-one-lost-entry-takes-the-chunk.md) | One lost entry turned off the mending of its whole chunk |
| [replay-passing-errors-called-missing](replay-passing-errors-called-missing.md) | A few passing errors from an honest mirror ended in "damaged", or in an offer to give entries up |
| [replay-proven-chunk-unreadable-once-copied](replay-proven-chunk-unreadable-once-copied.md) | A chunk that was proven as stored could not be read once copied |
| [replay-resumed-recovery-keeps-given-up-entries](replay-resumed-recovery-keeps-given-up-entries.md) | A resumed recovery gave entries up, and certified a state that still had them |
| [replay-ruling-does-not-spare-wide-transfers](replay-ruling-does-not-spare-wide-transfers.md) | A ruling did not spare a recovery the cost of the wide changes that it voided (partly open) |
| [replay-scan-calls-large-chunk-damaged](replay-scan-calls-large-chunk-damaged.md) | `audit --scan` called a flawless copy damaged once a chunk had over 128 MiB |
| [replay-tail-damage-called-rewrite](replay-tail-damage-called-rewrite.md) | A flipped bit in a tail was reported as a rewrite |
| [replay-tail-json-hides-a-source](replay-tail-json-hides-a-source.md) | A file named `tail.json` hid a whole source from the audit, or hung it |
| [replay-tail-not-read-past-damage](replay-tail-not-read-past-damage.md) | A tail was not read past 1 MiB of damage |
| [replay-unwitnessed-signatures-stall-recovery](replay-unwitnessed-signatures-stall-recovery.md) | One mirror's unwitnessed round held a recovery for minutes |
| [replay-wide-junk-stalls-recovery](replay-wide-junk-stalls-recovery.md) | Unsigned junk with a wide range cost a recovery a pass over every holding |
| [replica-catch-up-refetches-the-tail](replica-catch-up-refetches-the-tail.md) | A replica that was two entries behind fetched the whole tail again |
| [replica-complete-while-documents-absent](replica-complete-while-documents-absent.md) | The archive was called complete while a catch-up's documents were absent |
| [replica-flipped-length-spoils-next-seal](replica-flipped-length-spoils-next-seal.md) | A flipped length passed the check, and the next seal cut the chunk |
| [replica-frozen-peer-holds-a-write](replica-frozen-peer-holds-a-write.md) | One frozen peer held a write past 10 s, at a replica that lacked a segment |
| [replica-hides-a-fence](replica-hides-a-fence.md) | An intruder's replica could keep the warning of a fence from a client |
| [replica-killed-before-compaction-refuses-the-new-one](replica-killed-before-compaction-refuses-the-new-one.md) | A replica that was killed before it compacted a replacement refused the new replica |
| [replica-large-round-topples-leader](replica-large-round-topples-leader.md) | A large document toppled every leader that tried to save it |
| [replica-late-log-key-never-fetches-documents](replica-late-log-key-never-fetches-documents.md) | A replica that got the new log key late never fetched a document |
| [replica-log-closed-after-full-disk](replica-log-closed-after-full-disk.md) | A repair that met a full disk closed the log for good |
| [replica-one-replica-blocks-four](replica-one-replica-blocks-four.md) | One replica that answered surveys and could not lead blocked the other four |
| [replica-returning-replicas-ack-what-they-lack](replica-returning-replicas-ack-what-they-lack.md) | Returning replicas acknowledged Raft entries that they never stored |
| [replica-slow-disks-never-elect](replica-slow-disks-never-elect.md) | On slow disks, replicas that were behind started over before any election could end |
| [replicas-count-for-less-than-sources](replicas-count-for-less-than-sources.md) | A round that only a live replica serves was given up with no word of that replica |
| [replicas-entries-overflow-the-tail](replicas-entries-overflow-the-tail.md) | A recovery was refused on a file of its own that it could not read back |
| [replicas-not-asked-for-saved-entries](replicas-not-asked-for-saved-entries.md) | The replicas were not asked for saved entries |
| [replicas-note-is-forgotten](replicas-note-is-forgotten.md) | A sale that a replica proved saved was fetched, and then given up |
| [report-does-not-know-of-the-recovery](report-does-not-know-of-the-recovery.md) | The report of a finished recovery did not say that it had finished |
| [report-omits-victims-of-overtaken-recovery](report-omits-victims-of-overtaken-recovery.md) | The report left out the victims of a recovery that another overtook |
| [requests-at-once-exhaust-a-node](requests-at-once-exhaust-a-node.md) | Many requests at once ran a mirror or a replica out of memory |
| [rerun-of-a-set-addition-fails-after-any-removal](rerun-of-a-set-addition-fails-after-any-removal.md) | A rerun of `as-set add` fails after another member is removed |
| [rerun-takes-its-fence-for-anothers](rerun-takes-its-fence-for-anothers.md) | A recovery that had saved no answer took its own fence for another's |
| [rerun-takes-slow-witnesses-for-down](rerun-takes-slow-witnesses-for-down.md) | A recovery that went on from saved answers took slow witnesses for down |
| [resent-changes-each-read-a-tile](resent-changes-each-read-a-tile.md) | After a stall in an overload, each resent change costs a tile's read |
| [restarted-follower-waits-after-a-kill-in-mid-round](restarted-follower-waits-after-a-kill-in-mid-round.md) | A follower with a sound directory is silent after a kill in mid-round, while the mirrors are down |
| [restore-drops-older-verdicts](restore-drops-older-verdicts.md) | A restore left the verdicts of earlier recoveries in the backup |
| [restore-signs-a-forged-field](restore-signs-a-forged-field.md) | A sync signed a thief's field, which then survived the recovery |
| [restore-stuck-around-a-nested-record](restore-stuck-around-a-nested-record.md) | A sync could not restore unlike parts around another record |
| [resumed-recover-sends-the-whole-state](resumed-recover-sends-the-whole-state.md) | A `recover` that was resumed after the record sent the whole state again |
| [returned-mirror-leaves-the-draft](returned-mirror-leaves-the-draft.md) | A draft that dropped a saved sale was signed though its mirror was back |
| [reused-numeric-id-leads-to-a-departed-holder](reused-numeric-id-leads-to-a-departed-holder.md) | A reused numeric id led to a departed holder, or to no holder |
| [review-list-and-upkeep-documents](review-list-and-upkeep-documents.md) | The review list drops older actions, and an upkeep keeps no documents |
| [rewind-blank-over-an-old-hole-stops-watches](rewind-blank-over-an-old-hole-stops-watches.md) | A blank over an earlier hole stopped every watch from 0 |
| [rewind-drops-a-trustees-vouched-copy](rewind-drops-a-trustees-vouched-copy.md) | A copy with no cosigned note gave no rewind |
| [rewind-lying-mirror-replaces-the-backups-cut](rewind-lying-mirror-replaces-the-backups-cut.md) | A mirror that served junk hid the rewind |
| [rewind-notices-do-not-verify](rewind-notices-do-not-verify.md) | No notice of a rewind verified |
| [rewind-retired-witness-gets-a-fork-certified](rewind-retired-witness-gets-a-fork-certified.md) | A retired witness's key got a fork certified by a rewind |
| [rewind-sign-takes-entries-for-blanks](rewind-sign-takes-entries-for-blanks.md) | `trustee sign` took entries for a rewind's blanks |
| [rewind2-earlier-blanks-make-a-false-rival](rewind2-earlier-blanks-make-a-false-rival.md) | After one rewind, a sound backup was called a rival |
| [rewind2-largest-rewind-keeps-less-than-the-backup](rewind2-largest-rewind-keeps-less-than-the-backup.md) | The largest rewind kept less than the backup's |
| [rewind2-old-audit-blames-an-honest-upkeep](rewind2-old-audit-blames-an-honest-upkeep.md) | After a rewind, earlier releases' audits blamed an honest upkeep |
| [rewind2-wiped-witnesses-add-up-across-epochs](rewind2-wiped-witnesses-add-up-across-epochs.md) | Witnesses that lost their disks in different epochs got a fork certified |
| [rival-deletes-a-listed-record](rival-deletes-a-listed-record.md) | A pruning sync deleted a listed record that the older of two late creations had saved |
| [rival-recovery-drops-what-an-upkeep-saved](rival-recovery-drops-what-an-upkeep-saved.md) | The way past two records dropped a change that an upkeep's opening had saved |
| [roster-counts-one-member-twice](roster-counts-one-member-twice.md) | A roster could count one key or one server as two members |
| [roster-keeps-what-a-hole-lost](roster-keeps-what-a-hole-lost.md) | A running `watch` keeps changes to contacts that a hole lost |
| [roster-takes-a-registrars-negative](roster-takes-a-registrars-negative.md) | A roster still counted one registrar, or one server, as two |
| [round-dropped-round-blocks-restart](round-dropped-round-blocks-restart.md) | After an upkeep dropped two open rounds, a restarted replica exited or hung |
| [round-padded-record-sticks-a-recovery](round-padded-record-sticks-a-recovery.md) | A padded copy of a signed record kept a recovery in a new directory from opening |
| [round-redraft-forgets-escrow](round-redraft-forgets-escrow.md) | After one restart of a waiting recovery, a new draft was refused, and the only cut lost a saved change |
| [round-rotation-needs-retired-key](round-rotation-needs-retired-key.md) | A rotation could not be finished once the replicas had restarted without the old log key |
| [round-second-upkeep-bricks-replicas](round-second-upkeep-bricks-replicas.md) | After an upkeep replaced one that never opened, a restarted replica exited at every start |
| [rounds-restore-just-after-new-witnesses-stays-fenced](rounds-restore-just-after-new-witnesses-stays-fenced.md) | Replicas that lost their disks just after an upkeep to new witnesses stayed in the fenced epoch |
| [rounds-status-blames-unasked-witnesses](rounds-status-blames-unasked-witnesses.md) | Status listed every witness as not signing, with no reason, while all were well |
| [rounds-two-down-and-far-mirrors-pass-two-seconds](rounds-two-down-and-far-mirrors-pass-two-seconds.md) | With two replicas down and far mirrors, a third of all updates took over 2 s |
| [route-wipes-what-a-forgery-hid](route-wipes-what-a-forgery-hid.md) | A holder's route or new record wiped the saved fields that a forgery had hidden |
| [rule-blames-the-disputes-signer](rule-blames-the-disputes-signer.md) | `rule` named the key that signed a dispute as the signer of the disputed entry |
| [rule-run-again-takes-a-handle-for-another-holder](rule-run-again-takes-a-handle-for-another-holder.md) | `rule`, run again, ruled another holder's key stolen |
| [rule-void-splits-an-index-at-its-separators](rule-void-splits-an-index-at-its-separators.md) | `rule --void 1,234` voided entries 1 and 234 |
| [rules-delete-at-leaves-overlap](rules-delete-at-leaves-overlap.md) | `record delete --at` left two assignments that overlapped without nesting |
| [rules-draft-undoes-a-later-removal](rules-draft-undoes-a-later-removal.md) | A draft that never saw a removal undid it |
| [rules-editor-freezes-holder-fields](rules-editor-freezes-holder-fields.md) | An edit contact filled a holder's table with removed fields, for good |
| [rules-erased-before-it-arrives](rules-erased-before-it-arrives.md) | An erasure of a future entry's document, and a restart, stopped all writes |
| [rules-erasures-stop-all-writes](rules-erasures-stop-all-writes.md) | Each erasure rewrote a whole pack while all writes waited |
| [rules-evidence-logged-twice](rules-evidence-logged-twice.md) | The same evidence was logged twice |
| [rules-holder-blocks-orders-by-admission](rules-holder-blocks-orders-by-admission.md) | A holder's own writes stopped orders on evidence and records |
| [rules-inside-page-has-no-bound](rules-inside-page-has-no-bound.md) | A page of `inside:` had no bound |
| [rules-many-small-records-pass-the-proof-limit](rules-many-small-records-pass-the-proof-limit.md) | Many records of under 128 KiB make a buyer's block unreadable |
| [rules-mirror-erases-without-an-order](rules-mirror-erases-without-an-order.md) | Mirrors deleted evidence on trustees' signatures that were no order |
| [rules-nested-records-pass-the-cut-limit](rules-nested-records-pass-the-cut-limit.md) | Nested holding records passed the limit on cuts, and a buyer could not read its block |
| [rules-one-holder-shown-as-none](rules-one-holder-shown-as-none.md) | A block in more than a page of holdings was shown with no holder |
| [rules-order-swallowed-by-its-own-id](rules-order-swallowed-by-its-own-id.md) | A contact used up an order's ID, and the order was called saved |
| [rules-postdated-order-undoes-a-later-one](rules-postdated-order-undoes-a-later-one.md) | A post-dated order outranked the trustees' later ones |
| [rules-recovery-drops-an-unrelated-sale](rules-recovery-drops-an-unrelated-sale.md) | A recovery dropped an honest sale of a block that no thief had touched |
| [rules-saved-but-does-nothing](rules-saved-but-does-nothing.md) | A withdrawal and an erasure were reported as saved, and did nothing |
| [rules-second-signer-never-settles](rules-second-signer-never-settles.md) | A saved change with one more signature stayed unknown for ever |
| [rules-split-record-has-no-limit](rules-split-record-has-no-limit.md) | One member's edits of single addresses made a record of any size |
| [rules-wide-changes-hold-the-leader](rules-wide-changes-hold-the-leader.md) | One anonymous request stopped all writes for minutes |
| [ruling-and-loss-together-hide-a-forgery](ruling-and-loss-together-hide-a-forgery.md) | A forgery that needed both a ruling and lost entries was certified unlisted |
| [ruling-innocent-purchase-listed-as-forged](ruling-innocent-purchase-listed-as-forged.md) | A change that rested on a false seal was still listed as forged |
| [ruling-new-witnesses-make-honest-sales-lapsed](ruling-new-witnesses-make-honest-sales-lapsed.md) | After most witnesses were replaced, honest sales were listed as lapsed |
| [ruling-reads-null-as-entry-0](ruling-reads-null-as-entry-0.md) | A ruling read `null`, or a missing `first`, as entry 0 |
| [ruling-repeated-key-undoes-an-exception](ruling-repeated-key-undoes-an-exception.md) | A key named twice in a ruling lost its exceptions |
| [ruling-revives-a-proven-forgery](ruling-revives-a-proven-forgery.md) | A ruling made a proven forgery valid, and the recovery certified it |
| [ruling-void-of-a-forgery-takes-the-honest-copy](ruling-void-of-a-forgery-takes-the-honest-copy.md) | Voiding a forged copy took the change that its parties had signed |
| [rulings2-dispute-of-a-certified-theft-is-refused](rulings2-dispute-of-a-certified-theft-is-refused.md) | A true dispute was refused in a second incident |
| [rulings2-empty-list-withdraws-the-thefts](rulings2-empty-list-withdraws-the-thefts.md) | A file with an empty list withdrew every theft |
| [rulings2-key-question-takes-a-handle-for-digits](rulings2-key-question-takes-a-handle-for-digits.md) | A thief's handle was taken for the start of an honest key |
| [rulings2-notice-offers-a-forged-return-to-the-pool](rulings2-notice-offers-a-forged-return-to-the-pool.md) | A notice offered a return to the pool that its holder had withdrawn |
| [rulings2-rule-on-a-moved-file-drops-its-thefts](rulings2-rule-on-a-moved-file-drops-its-thefts.md) | A ruling that was moved away lost its thefts |
| [rulings2-stale-copy-brings-back-an-exception](rulings2-stale-copy-brings-back-an-exception.md) | A stale copy brought back an exception |
| [rulings2-stale-copy-keeps-what-was-to-be-voided](rulings2-stale-copy-keeps-what-was-to-be-voided.md) | A stale copy kept the irregular changes that were to be voided |
| [rulings2-stretch-keeps-a-lapsed-sale](rulings2-stretch-keeps-a-lapsed-sale.md) | A lapsed sale in a voided stretch was certified |
| [rulings2-theft-dated-back-by-time-is-forgotten](rulings2-theft-dated-back-by-time-is-forgotten.md) | A certified theft that was dated back by a time was forgotten |
| [rulings2-withdrawal-lets-a-dispute-move-a-start-back](rulings2-withdrawal-lets-a-dispute-move-a-start-back.md) | After a withdrawal, a dispute moved a postponed start back |
| [rulings3-damaged-note-is-wiped-by-an-audit](rulings3-damaged-note-is-wiped-by-an-audit.md) | An audit with only `--irregular` wiped a damaged note |
| [rulings3-earlier-directory-forgets-its-irregular-void](rulings3-earlier-directory-forgets-its-irregular-void.md) | An earlier release's decision on irregular changes was not guarded |
| [rulings3-ended-wait-leaves-the-old-record-asked](rulings3-ended-wait-leaves-the-old-record-asked.md) | An edit that ended `recover --wait` left the old record on the trustees' screens |
| [rulings3-keep-weakens-a-tried-irregular-void](rulings3-keep-weakens-a-tried-irregular-void.md) | A keep overrode a tried decision to void irregular changes |
| [rulings3-key-named-twice-is-refused-for-ever](rulings3-key-named-twice-is-refused-for-ever.md) | A ruling that named a key twice was refused for ever |
| [rulings3-notice-offers-a-withdrawn-sale-as-dependent](rulings3-notice-offers-a-withdrawn-sale-as-dependent.md) | A notice offered a withdrawn sale whose verdict was `dependent` |
| [rulings3-repeated-dispute-brings-back-a-void](rulings3-repeated-dispute-brings-back-a-void.md) | A repeated dispute brought back a void |
| [rulings3-repeated-dispute-brings-back-an-exception](rulings3-repeated-dispute-brings-back-an-exception.md) | A repeated dispute brought back an exception |
| [rulings3-side-rule-lets-a-dispute-move-a-start-back](rulings3-side-rule-lets-a-dispute-move-a-start-back.md) | A side file let a dispute move a start back |
| [rulings3-stale-copy-brings-back-a-theft-by-its-older-start](rulings3-stale-copy-brings-back-a-theft-by-its-older-start.md) | A stale copy brought back a theft by its older start |
| [rulings3-take-back-is-ignored-if-the-file-has-it](rulings3-take-back-is-ignored-if-the-file-has-it.md) | `--take-back` did nothing if the file still had the decision |
| [rulings4-refused-rerun-leaves-the-old-record-asked](rulings4-refused-rerun-leaves-the-old-record-asked.md) | A rerun of `recover` that is refused for its ruling leaves the old record on the trustees' screens |
| [rulings4-refused-slip-keeps-the-ruling-from-being-put-back](rulings4-refused-slip-keeps-the-ruling-from-being-put-back.md) | A slip that `recover` refused keeps the ruling from being put back |
| [rulings4-second-edit-lets-a-dispute-void-a-spared-sale](rulings4-second-edit-lets-a-dispute-void-a-spared-sale.md) | A start that is postponed in two edits lets a repeated dispute void the spared sale |
| [rulings4-void-that-became-a-theft-bars-the-dispute](rulings4-void-that-became-a-theft-bars-the-dispute.md) | A void that gave way to a theft bars the holder's own dispute |
| [rulings5-advised-void-is-refused](rulings5-advised-void-is-refused.md) | `recover` refuses the void that the audit advised |
| [rulings5-dispute-brings-back-a-spared-sales-void](rulings5-dispute-brings-back-a-spared-sales-void.md) | A dispute brings back the void of a sale that the trustees spared |
| [rulings5-dispute-voids-a-sale-that-a-time-passed](rulings5-dispute-voids-a-sale-that-a-time-passed.md) | A dispute voids a spared sale if the start was postponed to a time |
| [rulings6-dispute-voids-a-spared-sale-in-three-orders](rulings6-dispute-voids-a-spared-sale-in-three-orders.md) | A repeated dispute still voids a spared sale, in three orders of edits |
| [runbook-documents-at-an-old-replicas-url-are-not-handed-on](runbook-documents-at-an-old-replicas-url-are-not-handed-on.md) | Documents that only an old replica served reached no new node |
| [runbook-interrupted-recovery-drops-late-documents](runbook-interrupted-recovery-drops-late-documents.md) | An interrupted recovery counted a late backup's documents, and handed none on |
| [runbook-late-source-hides-entries-that-no-node-has](runbook-late-source-hides-entries-that-no-node-has.md) | A late backup hid that no node had some entries |
| [runbook-replaced-mirror-that-is-down-is-not-awaited](runbook-replaced-mirror-that-is-down-is-not-awaited.md) | A recovery called missing the documents of mirrors that it had replaced while they were down |
| [runbook-scan-leaves-the-only-copy-out-of-the-seed](runbook-scan-leaves-the-only-copy-out-of-the-seed.md) | A scan left out of the seed what only the own copy held |
| [runbook-second-step-drops-a-certified-exception](runbook-second-step-drops-a-certified-exception.md) | A theft that was dated back in two steps dropped a certified exception |
| [runbook-waiting-recovery-misses-an-upkeep](runbook-waiting-recovery-misses-an-upkeep.md) | A waiting recovery missed an upkeep that dropped a mirror |
| [running-watch-counts-an-undone-key](running-watch-counts-an-undone-key.md) | A running `watch` judges what follows a recovery with keys that it undid |
| [running-watch-never-gets-past-a-recovery](running-watch-never-gets-past-a-recovery.md) | A running `watch` of a holder with many sales never gets past a recovery |
| [running-watch-omits-a-lost-key](running-watch-omits-a-lost-key.md) | `watch` does not list a stolen key that the thief had removed |
| [running-watch-unlearns-a-removal](running-watch-unlearns-a-removal.md) | A running watch gave up its true list of keys for a history that hid a removal |
| [save-overwrites-an-edited-key](save-overwrites-an-edited-key.md) | `--save` replaced a private key that an editor had saved |
| [saved-binding-fails-without-histories](saved-binding-fails-without-histories.md) | While histories failed, a saved binding that was submitted again exited 1 |
| [saved-draft-is-called-a-wipe](saved-draft-is-called-a-wipe.md) | A saved draft was called a wipe when histories failed |
| [scan-calls-an-unread-mirror-rewritten](scan-calls-an-unread-mirror-rewritten.md) | `--scan` called a mirror that it could not read rewritten |
| [scan-cannot-read-a-huge-tail](scan-cannot-read-a-huge-tail.md) | `audit --scan` passed a damaged copy whose last chunk was huge |
| [scan-held-by-several-junk-streams](scan-held-by-several-junk-streams.md) | Replicas that streamed junk took nearly all of a call that read the log |
| [scan-never-settles-a-doubt](scan-never-settles-a-doubt.md) | In a `too_costly` stretch a proven forger becomes "may be honest", and `explain` sends the operator to a scan that never settles it |
| [scan-refetches-on-a-narrow-link](scan-refetches-on-a-narrow-link.md) | On a narrow link, `audit --scan` dropped large chunks and fetched them again |
| [scan-stuck-on-large-tiles](scan-stuck-on-large-tiles.md) | On a slow link, a scan of the log gained nothing over large tiles |
| [sdk-draft-of-a-route-gets-its-deletion-refused](sdk-draft-of-a-route-gets-its-deletion-refused.md) | A route's draft got that of its deletion refused |
| [sdk-drafts-revive-a-set-that-a-deletion-ended](sdk-drafts-revive-a-set-that-a-deletion-ended.md) | Drafts revived a set that a record's deletion had ended |
| [sdk-far-reader-fails-behind-a-balancer](sdk-far-reader-fails-behind-a-balancer.md) | Behind a load balancer, a distant reader failed while every follower was healthy |
| [sdk-file-of-a-transfer-in-doubt-drops-its-guard](sdk-file-of-a-transfer-in-doubt-drops-its-guard.md) | The file of a transfer in doubt dropped `AsSeen` |
| [sdk-first-watch-misses-numbers-bought-between-pages](sdk-first-watch-misses-numbers-bought-between-pages.md) | A first watch could miss numbers that were bought between two pages |
| [sdk-full-disk-ends-a-paging-watch](sdk-full-disk-ends-a-paging-watch.md) | A full disk ended `watch --exec` |
| [sdk-full-follower-freezes-feeds-with-no-problem](sdk-full-follower-freezes-feeds-with-no-problem.md) | A follower with a full disk froze its feeds, and showed no problem |
| [sdk-status-at-a-follower-denies-writes](sdk-status-at-a-follower-denies-writes.md) | `status` at a follower said that writes were refused |
| [sdk-thousands-separators-become-members](sdk-thousands-separators-become-members.md) | `1,234` in a file of members was read as AS1 and AS234 |
| [sdk-watch-is-blind-behind-a-balancer](sdk-watch-is-blind-behind-a-balancer.md) | Behind a load balancer, one stopped follower blinded a watch and failed exports |
| [seals-over-a-crowded-bucket-cost-as-the-square](seals-over-a-crowded-bucket-cost-as-the-square.md) | Seals over one crowded bucket cost as the square |
| [second-clerk-gets-status-4](second-clerk-gets-status-4.md) | On a large registry a second clerk was told that a sound change may lack force |
| [second-draft-wipes-a-record](second-draft-wipes-a-record.md) | A second draft by the same key wiped fields without `--replace` |
| [second-order-revives-a-long-deleted-record](second-order-revives-a-long-deleted-record.md) | An order to edit revived a record that was deleted long before |
| [second-recovery-moves-the-seed-too-soon](second-recovery-moves-the-seed-too-soon.md) | A second recovery took the seed away before it had checked anything |
| [second-two-full-replicas-keep-erased-data](second-two-full-replicas-keep-erased-data.md) | A majority of full replicas keeps erased data in its Raft logs |
| [seed-delivered-replica-lacks-a-directorys-document](seed-delivered-replica-lacks-a-directorys-document.md) | A document that only the directories hold reaches no replica of `--deliver` |
| [seed-earlier-start-voids-a-confirmed-sale](seed-earlier-start-voids-a-confirmed-sale.md) | Two more ways for a moved start to override an accepted dispute |
| [seed-long-retired-mirrors-block-a-cut](seed-long-retired-mirrors-block-a-cut.md) | Mirrors that an upkeep had long retired kept a cut from being offered |
| [sentry-assignments-push-the-keys-out-of-a-position](sentry-assignments-push-the-keys-out-of-a-position.md) | A few hundred assignments took the keys out of a watch's printed position |
| [sentry-honest-drafts-page-the-member](sentry-honest-drafts-page-the-member.md) | The watch marked honest drafts, and passed an assignment that was logged again |
| [sentry-one-replica-silences-a-new-watch](sentry-one-replica-silences-a-new-watch.md) | A hostile replica could keep a new watch from starting |
| [sentry-short-name-has-no-mark](sentry-short-name-has-no-mark.md) | A watch left unmarked the giving of a set's short name |
| [set-edit-is-overwritten-in-silence](set-edit-is-overwritten-in-silence.md) | A recovered AS set lacked an edit or a page, and nobody was told |
| [set-edit-takes-a-hidden-slot](set-edit-takes-a-hidden-slot.md) | An AS set's new edit or page overwrote, by chance, one that a forgery had hidden |
| [sets-advice-deletes-a-hidden-sets-pages](sets-advice-deletes-a-hidden-sets-pages.md) | A refusal told the holder to delete the pages of a list that a thief had hidden |
| [sets-refused-appointment-takes-a-claimed-holder](sets-refused-appointment-takes-a-claimed-holder.md) | A refused appointment took a member's holder back into custody, and no audit listed it |
| [sets-rerun-saves-a-list-without-its-pages](sets-rerun-saves-a-list-without-its-pages.md) | A rerun saved a list whose pages were gone, and so ended the whole set |
| [settings-file-takes-quotes-for-a-path](settings-file-takes-quotes-for-a-path.md) | A settings file's quotes became part of the path |
| [seven-excepted-large-set-falls-with-its-pages](seven-excepted-large-set-falls-with-its-pages.md) | A large set change that was ruled genuine still fell, with its pages |
| [seven-jsonl-export-drops-every-set](seven-jsonl-export-drops-every-set.md) | Under version 7 the JSON export had no AS sets |
| [seven-set-change-in-doubt-at-the-adoption-never-settles](seven-set-change-in-doubt-at-the-adoption-never-settles.md) | A set change that was in doubt at the adoption of version 7 was never settled |
| [sever-receipt-after-a-backup-hides-its-cut](sever-receipt-after-a-backup-hides-its-cut.md) | Two receipts still hid the cut that keeps a backup |
| [shift-buyer-of-a-first-row-is-taken-for-its-seller](shift-buyer-of-a-first-row-is-taken-for-its-seller.md) | The buyer of a first row was taken for its seller |
| [shift-freed-numeric-id-cannot-come-back](shift-freed-numeric-id-cannot-come-back.md) | A freed id that is a number cannot come back (open) |
| [shifted-ids-count-as-sales](shifted-ids-count-as-sales.md) | Ids that shifted among holders counted as sales |
| [short-break-ends-a-backup-or-a-verification](short-break-ends-a-backup-or-a-verification.md) | A short break of the link ended a backup, or `verify --log` |
| [short-source-turns-a-hole-into-a-branch](short-source-turns-a-hole-into-a-branch.md) | A junk copy that ends in a damaged block turns that block's loss into the loss of the whole log after it |
| [sign-forgets-a-failed-check](sign-forgets-a-failed-check.md) | `trustee sign` signed a record that the check had called wrong |
| [signed-040-record-does-not-complete](signed-040-record-does-not-complete.md) | `recover` stopped on a record of release 0.4.0 whose head the answers exclude |
| [signed-record-loses-its-head](signed-record-loses-its-head.md) | No recovery could finish once the one mirror with the open round was lost |
| [signing-deletion-leaves-a-set](signing-deletion-leaves-a-set.md) | `record delete --holding` said that it ends an AS set, and the set stayed |
| [signing-deletion-order-is-outrun](signing-deletion-order-is-outrun.md) | A holder kept a route past an order that deleted its holding's record |
| [signing-half-saved-bundle-locks-out](signing-half-saved-bundle-locks-out.md) | A bundle that was half saved left a holder to a key that never signed |
| [signing-note-settled-elsewhere-swallows-a-removal](signing-note-settled-elsewhere-swallows-a-removal.md) | `contact remove` exits 0 and removes nothing, after its earlier run was settled from another memory (open) |
| [signing-old-trust-file-signs-a-post-dated-order](signing-old-trust-file-signs-a-post-dated-order.md) | Trustees with a trust file from before a recovery signed a post-dated order |
| [signing-old-trustees-sign-a-deletion-by-name](signing-old-trustees-sign-a-deletion-by-name.md) | A holder kept a route past a deletion order that trustees signed with 0.11.0 |
| [signing-piped-key-is-read-twice](signing-piped-key-is-read-twice.md) | A key that came through a pipe could not sign a file |
| [signing-recovery-order-is-refused-offline](signing-recovery-order-is-refused-offline.md) | Trustees could not sign a recovery's order on members' keys offline |
| [signing-replace-flag-blocks-an-order](signing-replace-flag-blocks-an-order.md) | Trustees could not sign routes in a bundle that was refused under `--replace` |
| [signing-restart-hides-a-conflict](signing-restart-hides-a-conflict.md) | After a leader's restart, a key that a colleague removed unseen was added again |
| [signing-sale-takes-a-late-assignment-along](signing-sale-takes-a-late-assignment-along.md) | A sale with neither flag gave the buyer an assignment that no signer saw |
| [signing-saved-claim-is-called-unsent](signing-saved-claim-is-called-unsent.md) | `custodian submit` called a saved claim unsent |
| [signing-second-deletion-order-is-outrun](signing-second-deletion-order-is-outrun.md) | A holder kept a route past a deletion order that was second in its bundle |
| [signing-sound-copy-is-called-undersigned](signing-sound-copy-is-called-undersigned.md) | A route with every needed key got status 4 when it was sent again with one more |
| [signing-submit-signs-a-post-dated-order](signing-submit-signs-a-post-dated-order.md) | `change submit --key` signed a post-dated order when no replica answered |
| [silent-leader-costs-over-2-s](silent-leader-costs-over-2-s.md) | Updates took over 2 s when a leader among far cosigners went silent |
| [silent-mirrors-hide-a-rival-opening](silent-mirrors-hide-a-rival-opening.md) | A record drafted while the mirrors of a rival opening were silent could never open |
| [silent-mirrors-sale-is-given-up](silent-mirrors-sale-is-given-up.md) | The saved sale that a live mirror served was given up unseen, if that mirror gave no answer |
| [since-after-new-witnesses-voids-all](since-after-new-witnesses-voids-all.md) | After most witnesses were replaced, a ruling's `since` silently became entry 0 |
| [since-hears-only-the-quickest](since-hears-only-the-quickest.md) | A ruling's `since` went by the quickest witnesses |
| [since-with-one-new-disk-voids-all](since-with-one-new-disk-voids-all.md) | One witness with a new disk still let a ruling's `since` become entry 0 |
| [slow-clock-dates-every-checkpoint](slow-clock-dates-every-checkpoint.md) | A replica never waited the documented 500 ms for a timely witness |
| [slow-clock-delays-a-write-twice](slow-clock-delays-a-write-twice.md) | One witness with a slow clock could push writes past 2 s |
| [slow-key-files-livelock-a-rotation](slow-key-files-livelock-a-rotation.md) | With slow key files, a rotation of the log key never ended |
| [slow-link-refuses-honest-recovery](slow-link-refuses-honest-recovery.md) | A slow link made a trustee's check refuse a right record |
| [slow-replica-costs-a-saved-round](slow-replica-costs-a-saved-round.md) | A replica that was slow once cost a round that only it held |
| [slow-replica-disks-refuse-writes](slow-replica-disks-refuse-writes.md) | On slow disks, the leader said that writes had stopped |
| [slow-rounds-leave-changes-unknown](slow-rounds-leave-changes-unknown.md) | In an overload with slow rounds, thousands of changes ended as unknown |
| [slow-witness-clock-ages-answers-under-load](slow-witness-clock-ages-answers-under-load.md) | One quick witness with a slow clock made every answer look old under load |
| [slow-witnesses-leave-sales-undated](slow-witnesses-leave-sales-undated.md) | A recovery was refused for undated sales that slower witnesses could date |
| [slow-witnesses-refuse-a-second-round](slow-witnesses-refuse-a-second-round.md) | Witnesses that turn slow get writes refused for two rounds (an accepted limit) |
| [slowest-peer-holds-a-huge-repair](slowest-peer-holds-a-huge-repair.md) | The slowest peer held up the repair of a huge chunk |
| [small-cuts-kill-scan-and-monitor](small-cuts-kill-scan-and-monitor.md) | Voided sales that cut many small records made every scan and monitor run out of memory |
| [small-edit-blocks-recovery](small-edit-blocks-recovery.md) | One small edit of a large record ran a recovery out of memory |
| [snap-blanking-drops-the-last-copy-of-a-document](snap-blanking-drops-the-last-copy-of-a-document.md) | Blanking an erased document's round dropped the last copy of another |
| [snap-cramped-replica-deletes-its-log-and-cannot-rejoin](snap-cramped-replica-deletes-its-log-and-cannot-rejoin.md) | A replica with no room for one document deleted its Raft log, and could not rejoin |
| [sold-parts-freeze-a-record](sold-parts-freeze-a-record.md) | A record that sales had cut could no longer be corrected |
| [some-fresh-ids-count-as-sales](some-fresh-ids-count-as-sales.md) | Fresh ids counted as sales if any old id stayed |
| [source-directory-dropped-after-one-error](source-directory-dropped-after-one-error.md) | A node never went back to a source directory that had failed to open once |
| [sparse-allocations-are-refused](sparse-allocations-are-refused.md) | Sparse allocations from an imported free row were refused after 6,500 |
| [sparse-pack-in-a-seed-is-copied-whole](sparse-pack-in-a-seed-is-copied-whole.md) | A sparse pack in a seed filled a new mirror's disk |
| [sparse-tail-holds-an-audit](sparse-tail-holds-an-audit.md) | A sparse tail of 256 GB in one source held an audit for 20 s |
| [spec-compare-accuses-other-registry](spec-compare-accuses-other-registry.md) | `route compare` accused ROAs of numbers that had left |
| [spec-compare-accuses-signed-routes](spec-compare-accuses-signed-routes.md) | `route compare` accused a ROA that several signed routes allow together |
| [spec-customer-empties-upstream-filter](spec-customer-empties-upstream-filter.md) | One customer could make `bgpq4` print an empty filter for its upstream |
| [spec-export-delegates-a-zone-twice](spec-export-delegates-a-zone-twice.md) | An RPSL export had two `domain` objects for one zone |
| [spec-import-drops-members-by-reference](spec-import-drops-members-by-reference.md) | An import dropped the members that join a set by `mbrs-by-ref` |
| [spec-leading-zero-is-octal](spec-leading-zero-is-octal.md) | `--max-length 024` was saved as 20 |
| [spec-mapped-prefix-stops-a-comparison](spec-mapped-prefix-stops-a-comparison.md) | One ROA for an IPv4-mapped prefix stops `route compare` |
| [spec-no-warning-of-invalid-part](spec-no-warning-of-invalid-part.md) | Nothing warned that a part becomes invalid when a more specific route stays |
| [spec-rdap-domain-not-referred](spec-rdap-domain-not-referred.md) | RDAP and WHOIS did not say where a reverse zone had gone |
| [spec-reconcile-empties-large-set-meanwhile](spec-reconcile-empties-large-set-meanwhile.md) | During a clean `reconcile`, a large AS set did not exist for seconds |
| [spec-reconcile-ends-unchanged-set](spec-reconcile-ends-unchanged-set.md) | `reconcile` deleted an AS set that the dump still had |
| [spec-reconcile-gives-old-name-to-new-set](spec-reconcile-gives-old-name-to-new-set.md) | After `reconcile`, an imported set's name led to another set |
| [spec-reconcile-takes-new-ids-for-sales](spec-reconcile-takes-new-ids-for-sales.md) | `reconcile` took fresh opaque ids for a sale of every block |
| [spec-several-keys-mean-the-first](spec-several-keys-mean-the-first.md) | A `.pub` file with several keys meant its first |
| [spec-whois-proves-routes-absent](spec-whois-proves-routes-absent.md) | WHOIS "proved" that a block had no more specific routes when it had some |
| [spec-zone-changes-under-one-serial](spec-zone-changes-under-one-serial.md) | A reverse zone changes under one serial |
| [spent-patience-calls-honest-sales-lapsed](spent-patience-calls-honest-sales-lapsed.md) | Once an audit had waited 30 s, honest sales were called lapsed |
| [stale-checkpoint-postdates-a-theft](stale-checkpoint-postdates-a-theft.md) | The log key could postdate a theft, and `explain --until` then left it out |
| [stale-open-round-spoils-the-next](stale-open-round-spoils-the-next.md) | The first incident's `open-round/` spoiled the fetch in a second recovery |
| [stalled-log-keeps-a-failed-node-alive](stalled-log-keeps-a-failed-node-alive.md) | With a stalled log, a node did not exit after a failed fsync |
| [standin-first-watch-is-blind-while-it-reads](standin-first-watch-is-blind-while-it-reads.md) | A first watch was blind while it read the log |
| [standin-sync-fails-after-a-killed-one](standin-sync-fails-after-a-killed-one.md) | A sync failed after a killed one, although all its rows were saved |
| [starved-replica-refuses-late](starved-replica-refuses-late.md) | In an outage, a starved replica took over 2 s to refuse |
| [stolen-operators-key-withdraws-the-question](stolen-operators-key-withdraws-the-question.md) | A stolen operator's key can keep withdrawing the trustees' question |
| [stop-during-read-back-flags-own-keys](stop-during-read-back-flags-own-keys.md) | Stopping `watch` while it reads back flags the holder's own key |
| [stopping-leader-drops-replies](stopping-leader-drops-replies.md) | A stopping leader left requests with no reply |
| [stranded-witnesses-give-a-dead-floor](stranded-witnesses-give-a-dead-floor.md) | Stranded witnesses gave a restarting cosigner a floor that nothing would extend |
| [strangers-starve-the-sweep](strangers-starve-the-sweep.md) | Strangers could keep members from their pasts |
| [stress-bundle-gets-others-refused](stress-bundle-gets-others-refused.md) | One member's large bundle got other members' small changes refused |
| [stress-cold-hashes-exhaust-memory](stress-cold-hashes-exhaust-memory.md) | Each request for an old tile's hashes decoded that tile by itself |
| [stress-filter-queries-have-no-turns](stress-filter-queries-have-no-turns.md) | One address queued minutes of filter queries at a follower |
| [stress-junk-upload-exhausts-a-mirror](stress-junk-upload-exhausts-a-mirror.md) | A junk upload of 105 bytes had a mirror read most of a tile |
| [stress-one-address-stops-a-recovery](stress-one-address-stops-a-recovery.md) | One address took each witness's only turn at its history, and a recovery was refused after its fence |
| [stress-q104-broken-push-never-resumes](stress-q104-broken-push-never-resumes.md) | A mirror that refused `/log/` was never fed again after one failed upload |
| [stress-q49-parcels-exhaust-memory](stress-q49-parcels-exhaust-memory.md) | A parcel of empty documents took 24 times its size once parsed |
| [stress-q50-private-port-waits-for-ever](stress-q50-private-port-waits-for-ever.md) | A private port waited for a trickling body without limit |
| [stress-q88-lost-round-stops-writes](stress-q88-lost-round-stops-writes.md) | A lost round that reached the witnesses and no mirror stopped all writes |
| [stress-q95-slow-rounds-end-unknown](stress-q95-slow-rounds-end-unknown.md) | With slow witnesses, a third of all changes ended as unknown |
| [stress-q98-proxy-refusal-stops-writes-for-good](stress-q98-proxy-refusal-stops-writes-for-good.md) | A proxy that refused a large body with anything but 413 stopped all writes |
| [stress-redated-note-stops-writes](stress-redated-note-stops-writes.md) | A stranger who posted a mirror's checkpoint back with later times stopped all writes |
| [stress-resent-changes-exhaust-memory](stress-resent-changes-exhaust-memory.md) | Saved changes that were sent again were read from the log with no turn |
| [stress-two-gaps-in-sharing-out-an-overload](stress-two-gaps-in-sharing-out-an-overload.md) | Two gaps in sharing out an overload |
| [stress-two-requests-are-refused-badly](stress-two-requests-are-refused-badly.md) | Two oversized requests are refused badly |
| [stress-whois-queue-exhausts-memory](stress-whois-queue-exhausts-memory.md) | WHOIS queries that waited for a turn each held a full-size buffer |
| [submit-succeeds-without-a-needed-signature](submit-succeeds-without-a-needed-signature.md) | A change that was logged without a needed signature was reported as saved |
| [suspect-bind-restores-an-enrolment-key](suspect-bind-restores-an-enrolment-key.md) | `holder bind` restored an enrolment's key that `contact replace` had removed |
| [suspect-dispute-moves-back-a-start](suspect-dispute-moves-back-a-start.md) | A dispute reversed the trustees' later start of a theft |
| [suspect-false-base-hides-behind-a-hole](suspect-false-base-hides-behind-a-hole.md) | A decoy base inside a hole hid a false base |
| [suspect-flood-hides-claimed-since](suspect-flood-hides-claimed-since.md) | After a flood, `rule` left out `CLAIMED SINCE` |
| [suspect-flood-passes-a-forgery-for-honest](suspect-flood-passes-a-forgery-for-honest.md) | After a flood, `explain` said to sign a voided forgery again |
| [suspect-flood-silences-the-registrar-warning](suspect-flood-silences-the-registrar-warning.md) | After a flood, trustees were not warned that the registrar's key had signed a forgery |
| [suspect-keep-only-file-drops-the-thefts](suspect-keep-only-file-drops-the-thefts.md) | A file with only "keep" replaced the tried ruling, and the theft was certified |
| [suspect-member-key-goes-to-a-squatter](suspect-member-key-goes-to-a-squatter.md) | `--member-key` gave a squatter the victim's new key |
| [suspect-new-trustee-signs-a-post-dated-order](suspect-new-trustee-signs-a-post-dated-order.md) | A trustee with a trust file from before its appointment signed a post-dated order |
| [suspect-notice-offers-a-proven-forgery](suspect-notice-offers-a-proven-forgery.md) | A notice offered a proven forgery to be made again |
| [suspect-old-replica-serves-the-stolen-log-key](suspect-old-replica-serves-the-stolen-log-key.md) | An old replica that had heard of the recovery served documents to the stolen log key |
| [suspect-one-vouch-stops-every-sitting](suspect-one-vouch-stops-every-sitting.md) | After a hole, one stolen trustee's key stopped every sitting |
| [suspect-order-post-dated-by-its-seq](suspect-order-post-dated-by-its-seq.md) | An order that was post-dated by its `seq` passed `change sign` |
| [suspect-q05-delete-wipes-hidden-routes](suspect-q05-delete-wipes-hidden-routes.md) | `record delete --holding` and `--replace` wiped routes that a thief had hidden |
| [suspect-q06-replaced-key-comes-back](suspect-q06-replaced-key-comes-back.md) | A replaced replica's key voted again after three disks were lost |
| [suspect-q07-sale-drops-an-uncounted-assignment](suspect-q07-sale-drops-an-uncounted-assignment.md) | A sale deleted an assignment that was saved while it was on its way |
| [suspect-q10-honest-change-is-unauthorized](suspect-q10-honest-change-is-unauthorized.md) | A member who relied on a false seal was told only "unauthorized" |
| [suspect-q101-two-pages-hold-up-a-recovery](suspect-q101-two-pages-hold-up-a-recovery.md) | Under version 6, two pages at one address make an honest change irregular (old logs only) |
| [suspect-q12-outdated-witnesses-lose-a-pause](suspect-q12-outdated-witnesses-lose-a-pause.md) | Under a record of version 1, outdated witnesses can lose a pause |
| [suspect-q13-no-mirrors-no-documents](suspect-q13-no-mirrors-no-documents.md) | With no mirrors, a recovery exited 0 and the new replicas had no document |
| [suspect-q17-sale-ends-an-unrelated-set](suspect-q17-sale-ends-an-unrelated-set.md) | A sale of addresses ended the seller's AS set |
| [suspect-q18-cut-dump-deletes-records](suspect-q18-cut-dump-deletes-records.md) | `reconcile` deleted the routes that a cut dump lacked |
| [suspect-q23-broken-set-shortens-a-filter](suspect-q23-broken-set-shortens-a-filter.md) | A set that had lost a page silently shortened the filters that included it |
| [suspect-q24-watch-judges-by-todays-demand](suspect-q24-watch-judges-by-todays-demand.md) | A watch from an index judged by today's demand |
| [suspect-q25-first-watch-counts-a-planted-key](suspect-q25-first-watch-counts-a-planted-key.md) | A first watch counted a key that an intruder had planted |
| [suspect-q25-first-watch-misses-stolen-numbers](suspect-q25-first-watch-misses-stolen-numbers.md) | A first watch missed numbers that were stolen before it |
| [suspect-q26-watch-passes-a-replayed-route](suspect-q26-watch-passes-a-replayed-route.md) | A withdrawn route that was logged again had no mark |
| [suspect-q31-follower-feeds-an-irregular-route](suspect-q31-follower-feeds-an-irregular-route.md) | A follower fed a route that lacked its second key |
| [suspect-q32-old-rules-raise-no-alarm](suspect-q32-old-rules-raise-no-alarm.md) | Before version 5, an unapproved change of facts raises no alarm (old logs only) |
| [suspect-q34-sale-is-saved-after-its-expiry](suspect-q34-sale-is-saved-after-its-expiry.md) | An outage of the witnesses made a timely sale raise an alarm |
| [suspect-q35-void-takes-the-innocent-handle](suspect-q35-void-takes-the-innocent-handle.md) | `--irregular void` gave an honest member's handle to the intruder |
| [suspect-q42-one-dump-gives-two-registries](suspect-q42-one-dump-gives-two-registries.md) | The same data gives different fields by different ways in |
| [suspect-q42-one-sale-renames-the-export](suspect-q42-one-sale-renames-the-export.md) | One sale changed the registry's name in its exports |
| [suspect-q44-pools-id-reads-as-as0](suspect-q44-pools-id-reads-as-as0.md) | A lookup read the pool's id as AS0 |
| [suspect-q47-backup-across-an-upkeep](suspect-q47-backup-across-an-upkeep.md) | A backup that spanned an upkeep counted an erased document as missing |
| [suspect-q51-old-operator-outlives-recovery](suspect-q51-old-operator-outlives-recovery.md) | The old operator's key outlived a recovery that named no operator |
| [suspect-q53-import-publishes-an-address](suspect-q53-import-publishes-an-address.md) | A large import published stray e-mail addresses with only a note |
| [suspect-q54-new-keys-are-plain](suspect-q54-new-keys-are-plain.md) | `recover --new-keys` wrote people's keys in the clear |
| [suspect-q57-bind-restores-a-removed-key](suspect-q57-bind-restores-a-removed-key.md) | One hostile replica could have `holder bind` restore a removed key |
| [suspect-q58-post-dated-order-undoes-a-later-one](suspect-q58-post-dated-order-undoes-a-later-one.md) | Trustees with no trust file signed a post-dated order, which undid a later one |
| [suspect-q59-deletion-stops-an-order](suspect-q59-deletion-stops-an-order.md) | A holder's key stopped an order to edit an assignment, by deleting it |
| [suspect-q60-removed-registrar-signs-a-backup](suspect-q60-removed-registrar-signs-a-backup.md) | `backup check` passed a backup that a removed registrar signed |
| [suspect-q61-restored-audit-reuses-nonces](suspect-q61-restored-audit-reuses-nonces.md) | A restored audit's directory showed a mirror the same nonce again |
| [suspect-q64-swapped-member-key](suspect-q64-swapped-member-key.md) | A record with the true digest could carry another key for a member |
| [suspect-q65-false-dispute-is-taken](suspect-q65-false-dispute-is-taken.md) | A thief's dispute went into the ruling, and the recovery removed the owner's key |
| [suspect-q66-past-alarms-miss-a-second-false-state](suspect-q66-past-alarms-miss-a-second-false-state.md) | `--past-alarms` missed a second false state (partly open) |
| [suspect-q67-mistyped-key-locks-out](suspect-q67-mistyped-key-locks-out.md) | One mistyped digit in a key's rotation locked a holder out for good |
| [suspect-q72-audit-passes-its-memory-limit](suspect-q72-audit-passes-its-memory-limit.md) | An audit took more memory than its limit, and said nothing |
| [suspect-q73-killed-audit-ignores-its-waypoint](suspect-q73-killed-audit-ignores-its-waypoint.md) | An audit that was killed after a waypoint started from entry 0 again |
| [suspect-q99-ended-sets-fill-an-as-number](suspect-q99-ended-sets-fill-an-as-number.md) | Ended AS sets filled their AS number for good |
| [suspect-replayed-copy-drops-a-void](suspect-replayed-copy-drops-a-void.md) | `rule --void` dropped the void if the intruder had logged the sale again |
| [suspect-seller-signs-away-a-route-unwarned](suspect-seller-signs-away-a-route-unwarned.md) | A seller who signed the buyer's draft was not told that its route ends |
| [suspect-until-excepts-a-later-theft](suspect-until-excepts-a-later-theft.md) | `explain --until TIME --rule except` also excepted thefts after that time |
| [suspect-wide-forgeries-swell-the-record](suspect-wide-forgeries-swell-the-record.md) | Wide forgeries swelled a record's draft until nobody could read it |
| [swapped-roles-show-no-change](swapped-roles-show-no-change.md) | A witness and a mirror could swap roles unseen |
| [swelling-pass-stalls-recovery](swelling-pass-stalls-recovery.md) | The second pass for swollen answers held a recovery for hours |
| [swollen-decoy-hides-a-path-from-resumed-audit](swollen-decoy-hides-a-path-from-resumed-audit.md) | A deleted decoy hid a swollen path from every resumed audit |
| [sync-address-and-mask-columns](sync-address-and-mask-columns.md) | A table with `range` and `mask` columns made assignments of one address |
| [sync-cannot-restore-a-lost-part](sync-cannot-restore-a-lost-part.md) | A sync could never make a record whole that had lost a part |
| [sync-dry-run-hides-a-refusal](sync-dry-run-hides-a-refusal.md) | A dry run listed a restoration that the real sync refused |
| [sync-fresh-ids-give-the-seller-to-the-buyer](sync-fresh-ids-give-the-seller-to-the-buyer.md) | With fresh opaque ids, `reconcile` took a buyer for the seller |
| [sync-marker-conflicts-under-a-second-key](sync-marker-conflicts-under-a-second-key.md) | A sync with a second key failed if a late edit landed first |
| [sync-members-addition-to-a-set-is-an-alarm](sync-members-addition-to-a-set-is-an-alarm.md) | `reconcile` raised an alarm at every run once a member had added to its AS set |
| [sync-of-another-file-drops-the-note](sync-of-another-file-drops-the-note.md) | A sync of another file forgot a step whose outcome was unknown |
| [sync-own-export-of-a-set-is-an-alarm](sync-own-export-of-a-set-is-an-alarm.md) | `reconcile` raised an alarm at an AS set as the registry exports it |
| [sync-parts-a-deletion-from-a-crossing-row](sync-parts-a-deletion-from-a-crossing-row.md) | A hold parted a deletion from the row that crosses it |
| [sync-piece-hides-a-lost-part](sync-piece-hides-a-lost-part.md) | Another record's piece hid a lost part from a sync |
| [sync-prunes-for-a-row-that-is-refused](sync-prunes-for-a-row-that-is-refused.md) | `record sync --prune` deleted a record, and its replacement was then refused |
| [sync-sale-ends-a-set-whose-successor-is-held](sync-sale-ends-a-set-whose-successor-is-held.md) | `reconcile` lost an AS set that both dumps had |
| [sync-stops-in-an-overload](sync-stops-in-an-overload.md) | A large sync ended with status 2 in an overload |
| [sync-stuck-on-a-full-record](sync-stuck-on-a-full-record.md) | A full record had no room for a sync's marker |
| [sync-succeeds-without-a-listed-record](sync-succeeds-without-a-listed-record.md) | A sync exited 0 although a late deletion had taken a listed record |
| [sync-under-split-record-is-throttled](sync-under-split-record-is-throttled.md) | A member's plain sync was refused, because a record around its numbers was large |
| [tail-record-blocks-recovery](tail-record-blocks-recovery.md) | With a monitor's progress, one wide record ran a recovery out of memory |
| [tails-cut-at-the-damage-leaves-a-dead-tail](tails-cut-at-the-damage-leaves-a-dead-tail.md) | After a cut just at a damaged stretch, audits list the given-up changes as unwitnessed |
| [tally-nginx-example-keeps-a-frozen-follower](tally-nginx-example-keeps-a-frozen-follower.md) | Behind the manual's nginx, one frozen follower failed most reads |
| [test-copies-a-log-while-it-is-sealed](test-copies-a-log-while-it-is-sealed.md) | A test copied an intruder's log while its chunk was being sealed |
| [test-faults-miss-the-first-worker](test-faults-miss-the-first-worker.md) | The workers' tests failed when their fault missed |
| [test-group-leaps-at-its-first-start](test-group-leaps-at-its-first-start.md) | Two tests of consensus failed when their group's first start was slow |
| [test-of-a-late-request-raced](test-of-a-late-request-raced.md) | A test of late requests failed now and then, on a right answer |
| [test-of-wide-changes-allocates-near-its-limit](test-of-wide-changes-allocates-near-its-limit.md) | A test's limit on allocation lay within its noise |
| [test-offer-ends-before-it-is-sealed](test-offer-ends-before-it-is-sealed.md) | A test's two seconds for a round ran while it was being sealed |
| [test-old-replica-hears-of-the-recovery](test-old-replica-hears-of-the-recovery.md) | Two tests of unread documents raced the old replica's news of the recovery |
| [test-rounds-reach-a-chance-quorum](test-rounds-reach-a-chance-quorum.md) | A test's round reached only a quorum that chance picked |
| [test-witness-left-in-the-old-epoch](test-witness-left-in-the-old-epoch.md) | A monitor's test failed under load, since a witness lacked the new epoch |
| [thaw-old-answers-while-writes-are-stopped](thaw-old-answers-while-writes-are-stopped.md) | While writes were stopped, a thawed replica still answered from before its freeze |
| [thaw-refusing-witness-counts-as-signing](thaw-refusing-witness-counts-as-signing.md) | While the mirrors were down, a witness that refused every round counted as signing |
| [trader-buyers-confirmation-voids-an-excepted-sale](trader-buyers-confirmation-voids-an-excepted-sale.md) | A buyer's confirmation undid a sale that the trustees had excepted |
| [trader-corrected-answer-still-keeps-a-theft](trader-corrected-answer-still-keeps-a-theft.md) | An earlier confirmation outweighed a dispute that gave only `--stolen` |
| [trader-disowned-order-is-not-voided](trader-disowned-order-is-not-voided.md) | An accepted dispute left an order standing that the stolen key had signed too |
| [trader-old-certificate-passes-an-undone-receipt](trader-old-certificate-passes-an-undone-receipt.md) | `verify` exited 0 with a certificate that a later recovery had outdated |
| [trader-ordered-key-cannot-dispute](trader-ordered-key-cannot-dispute.md) | A key that the trustees gave could not dispute once its contact was edited |
| [trader-second-recovery-drops-a-certified-exception](trader-second-recovery-drops-a-certified-exception.md) | Dating a theft earlier undid the sales that an earlier recovery had ruled genuine |
| [trader-true-dispute-revives-a-theft](trader-true-dispute-revives-a-theft.md) | A true dispute brought back a sale that it disowned |
| [trader-withdrawing-a-closure-crashes](trader-withdrawing-a-closure-crashes.md) | Withdrawing a bundle that begins with an order crashed |
| [trader-withdrawn-bundle-hides-an-order](trader-withdrawn-bundle-hides-an-order.md) | Withdrawing a bundle warned of an order only if that came first |
| [transfer-log-has-present-names](transfer-log-has-present-names.md) | A holder's new name rewrote its earlier transfers |
| [trickling-source-holds-up-a-scan](trickling-source-holds-up-a-scan.md) | A source that trickles holds up a scan for 8 minutes |
| [trustees-screens-mislead](trustees-screens-mislead.md) | Three things on the trustees' screens misled |
| [twelve-hung-witnesses-cost-forty-seconds](twelve-hung-witnesses-cost-forty-seconds.md) | Witnesses that hung were waited for again at the next lapsed sale |
| [twelve-slow-witnesses-cost-minutes](twelve-slow-witnesses-cost-minutes.md) | Twelve slow witnesses and many lapsed sales slow a fenced recovery |
| [two-refused-calls-end-unknown](two-refused-calls-end-unknown.md) | Of two overlapping calls that are both refused, the later may end as unknown |
| [two-wide-verdicts-block-history](two-wide-verdicts-block-history.md) | Two wide verdicts blocked the history of an entry between them |
| [unapproved-fact-is-not-listed](unapproved-fact-is-not-listed.md) | A change to the registry's facts without the registrar was in no audit |
| [unchecked-seal-accuses-the-innocent](unchecked-seal-accuses-the-innocent.md) | If the check of seals stops under a draft, a member misled by a false seal is called a proven forger |
| [unfenced-mirror-fails-every-check](unfenced-mirror-fails-every-check.md) | A mirror that ignores the fence makes every record fail `trustee check` |
| [unknown-change-refused-after-a-restart](unknown-change-refused-after-a-restart.md) | The Go client called a saved change refused, after a restart or beside another call |
| [unknown-operation-is-called-stale](unknown-operation-is-called-stale.md) | `watch` called an operation that the rules lack stale |
| [unopened-upkeep-lets-a-liar-drop-a-sale](unopened-upkeep-lets-a-liar-drop-a-sale.md) | After an upkeep that never opened, one lying mirror got a saved sale given up |
| [unread-checkpoint-taken-for-none](unread-checkpoint-taken-for-none.md) | A copy whose checkpoint or version could not be read counted as read |
| [unread-honest-mirror-is-tainted](unread-honest-mirror-is-tainted.md) | An honest mirror that is only unread has a `tainted` range |
| [unreadable-extension-hides-a-saved-round](unreadable-extension-hides-a-saved-round.md) | A liar's unreadable extension hides a saved round from the check and from HeldAgain |
| [unsaved-deleted-before-documents](unsaved-deleted-before-documents.md) | A recovery deleted its copy of the head's end while it still read it |
| [unsaved-lines-pass-in-an-epoch-that-escrows](unsaved-lines-pass-in-an-epoch-that-escrows.md) | In an epoch that escrows, a draft could leave out a quorum's answers as unsaved |
| [untried-changes-are-fetched-a-tile-at-a-time](untried-changes-are-fetched-a-tile-at-a-time.md) | A check fetched the untried changes one tile at a time, with writes stopped |
| [untried-list-misses-a-revived-change](untried-list-misses-a-revived-change.md) | Agreeing to a listed sale certified a forgery that was in no list |
| [untried-list-misses-an-order](untried-list-misses-an-order.md) | Two kinds of revived change were missing from the list of untried ones |
| [upgrade-old-replicas-seal-false-states-under-version-4](upgrade-old-replicas-seal-false-states-under-version-4.md) | Replicas of 0.4.0 served an epoch of version 4 by the rules of version 3 |
| [upgrade-rolled-back-replica-seals-false-states](upgrade-rolled-back-replica-seals-false-states.md) | A replica that went back to 0.4.0 sealed false states under version 4 |
| [upkeep-draft-of-040-is-refused](upkeep-draft-of-040-is-refused.md) | An upkeep that release 0.4.0 drafted with few mirrors could not be finished |
| [upkeep-ended-at-a-short-stall](upkeep-ended-at-a-short-stall.md) | A stall of three seconds ended an upkeep, with writes stopped |
| [upkeep-ends-a-pause](upkeep-ends-a-pause.md) | An upkeep ended a pause of transfers without a word |
| [upkeep-keeps-no-documents](upkeep-keeps-no-documents.md) | An upkeep kept its last entries and not their documents |
| [upkeep-keeps-superseded-addresses](upkeep-keeps-superseded-addresses.md) | An upkeep kept an address that an earlier upkeep had replaced |
| [upkeep-sends-an-order-signed-in-place-unchecked](upkeep-sends-an-order-signed-in-place-unchecked.md) | An upkeep sent an order that was signed in place, though no record could follow |
| [upkeep-strands-documents-at-replaced-mirrors](upkeep-strands-documents-at-replaced-mirrors.md) | An upkeep left documents behind at the mirrors that it replaced |
| [values-break-their-standard](values-break-their-standard.md) | Values that break their standard were saved and served |
| [vault-document-get-refuses-an-operator](vault-document-get-refuses-an-operator.md) | The help said that `document get` takes an operator's key |
| [vault-full-replica-takes-erased-data-back](vault-full-replica-takes-erased-data-back.md) | A full replica wrote erased data to its Raft log again and again |
| [vault-interrupted-recover-blames-its-ruling](vault-interrupted-recover-blames-its-ruling.md) | An interrupted `recover` blamed its ruling or its sources |
| [vault-killed-recover-with-member-key-cannot-resume](vault-killed-recover-with-member-key-cannot-resume.md) | `recover --member-key` could not be run again after a kill |
| [vault-nearly-full-disk-keeps-erased-data](vault-nearly-full-disk-keeps-erased-data.md) | A nearly full replica kept erased data in its Raft log |
| [vault-no-mirrors-second-recovery-spoils-every-backup](vault-no-mirrors-second-recovery-spoils-every-backup.md) | With no mirrors, every backup after a second recovery exited 4 |
| [vault-one-slow-mirror-drags-out-an-audit](vault-one-slow-mirror-drags-out-an-audit.md) | With one mirror down, a slow one set the pace of an audit |
| [vault-restart-ends-a-mirrors-withholding](vault-restart-ends-a-mirrors-withholding.md) | A restart made a mirror serve erased data that it had withheld |
| [vault-rule-run-again-rules-the-honest-key-stolen](vault-rule-run-again-rules-the-honest-key-stolen.md) | `rule`, run again, ruled the holder's true key stolen |
| [vault-stale-replica-confirms-a-removed-signer](vault-stale-replica-confirms-a-removed-signer.md) | `backup check` took a cut-off replica's word for the signer |
| [verdict-empty-ruling-keeps-the-irregular-decision](verdict-empty-ruling-keeps-the-irregular-decision.md) | A ruling that was withdrawn with `{}` still kept its irregular changes |
| [verdict-explain-reads-an-id-as-an-index](verdict-explain-reads-an-id-as-an-index.md) | `explain` took the first digits of a change's ID for an index |
| [verdict-flood-hides-every-lead](verdict-flood-hides-every-lead.md) | A flood hid every lead |
| [verdict-holder-flag-selects-a-namesake-too](verdict-holder-flag-selects-a-namesake-too.md) | `--holder` selected a thief's namesake too |
| [verdict-member-key-locks-out-a-holder-with-two-signers](verdict-member-key-locks-out-a-holder-with-two-signers.md) | `--member-key` locked out a holder that needs two signers |
| [verdict-notice-offers-a-voided-sale-again](verdict-notice-offers-a-voided-sale-again.md) | A notice offered a copy of a sale that the trustees had voided |
| [verdict-printed-identity-is-read-as-a-handle](verdict-printed-identity-is-read-as-a-handle.md) | A printed identity was read as a squatter's handle |
| [verdict-report-misses-a-holder-that-demands-two-keys](verdict-report-misses-a-holder-that-demands-two-keys.md) | Nobody was told that a ruling strands a holder with a routing threshold |
| [verdict-rule-takes-a-holders-identity-for-a-key](verdict-rule-takes-a-holders-identity-for-a-key.md) | A ruling took a holder's identity for its stolen key, and the theft was certified |
| [verdict-second-recovery-never-gives-up-what-its-copy-lost](verdict-second-recovery-never-gives-up-what-its-copy-lost.md) | A second recovery never gave up what its own copy had lost |
| [verdicts-copy-makes-an-honest-buyer-a-lead](verdicts-copy-makes-an-honest-buyer-a-lead.md) | A replayed copy made the buyer in an honest late sale a suspect |
| [verdicts-idle-log-hides-a-lapsed-sale](verdicts-idle-log-hides-a-lapsed-sale.md) | On a quiet log, a sale that lapsed any time ago raised no alarm |
| [verdicts-keep-covers-all-in-a-new-directory](verdicts-keep-covers-all-in-a-new-directory.md) | In a new directory, `keep` certified a theft that no audit had listed |
| [verdicts-keep-covers-what-no-audit-listed](verdicts-keep-covers-what-no-audit-listed.md) | `--irregular keep` certified a theft that no list had shown |
| [verdicts-keep-covers-what-rule-met](verdicts-keep-covers-what-rule-met.md) | After `cadastre rule`, `keep` certified a theft that no list had shown |
| [verdicts-keep-excuses-a-proven-forgery](verdicts-keep-excuses-a-proven-forgery.md) | Under `keep`, a proven intruder's change was said to be perhaps honest |
| [verdicts-late-sale-upsets-the-monitor](verdicts-late-sale-upsets-the-monitor.md) | After one honest late sale, the monitor reported failure and audited again without end |
| [verdicts-long-round-hides-a-lapsed-sale](verdicts-long-round-hides-a-lapsed-sale.md) | One long round stopped the monitor's alarm for a lapsed sale |
| [verdicts-monitor-forgets-a-lapsed-sale](verdicts-monitor-forgets-a-lapsed-sale.md) | The monitor kept no note of a lapsed sale, so a recovery was refused after its fence |
| [verdicts-named-void-takes-the-signed-copy](verdicts-named-void-takes-the-signed-copy.md) | Voiding a stripped copy by its index voided the fully signed sale |
| [verdicts-one-liar-silences-a-lapsed-sale](verdicts-one-liar-silences-a-lapsed-sale.md) | In an outage, one lying witness stopped every alarm for a lapsed sale |
| [verdicts-second-copy-hides-a-thief-from-leads](verdicts-second-copy-hides-a-thief-from-leads.md) | A theft that was logged twice was in no lead |
| [verify-accepts-an-old-wording](verify-accepts-an-old-wording.md) | `verify` accepted an old wording's wrong answers in any epoch |
| [verify-accepts-malformed-receipts](verify-accepts-malformed-receipts.md) | `verify` accepted receipts that the specs forbid |
| [verify-calls-a-holders-answer-whole](verify-calls-a-holders-answer-whole.md) | A holder's saved answer was called whole, and had no numbers |
| [verify-lists-an-ended-route](verify-lists-an-ended-route.md) | A verified answer listed an ended route as an ordinary field |
| [verify-misses-a-voided-piece](verify-misses-a-voided-piece.md) | `verify --certificate` misses a voided piece that WHOIS `-M` shows |
| [verify-misses-undone-evidence](verify-misses-undone-evidence.md) | `verify --certificate` did not see that an answer's evidence was undone |
| [verify-undoes-unshown-evidence](verify-undoes-unshown-evidence.md) | `verify --certificate` called a right WHOIS or RDAP answer quarantined |
| [voided-edit-kills-every-later-audit](voided-edit-kills-every-later-audit.md) | After a recovery, voided changes ran every audit and the monitor out of memory |
| [vrp-lacks-a-trust-anchor](vrp-lacks-a-trust-anchor.md) | `vrp.json` had no `ta` |
| [waiting-check-left-out-the-last-round](waiting-check-left-out-the-last-round.md) | A waiting check showed a recovery's effect without the last round |
| [waiting-check-never-ready-with-lost-entries](waiting-check-never-ready-with-lost-entries.md) | A waiting check never got ready for a ruling that gives entries up |
| [waiting-recovery-exits-in-an-outage](waiting-recovery-exits-in-an-outage.md) | `recover --wait` exited if a quorum or a new replica was away |
| [waiting-recovery-leaves-an-outdated-question](waiting-recovery-leaves-an-outdated-question.md) | `recover --wait` left a record that was no longer meant on the trustees' screens |
| [waiting-requests-deepen-an-outage](waiting-requests-deepen-an-outage.md) | Waiting requests deepened an outage, and ended as unknown |
| [waiting-trustee-keeps-every-turn](waiting-trustee-keeps-every-turn.md) | A waiting trustee kept every turn in memory |
| [wal-blanking-on-btrfs-loses-a-saved-change](wal-blanking-on-btrfs-loses-a-saved-change.md) | Blanking a Raft log in place lost a saved change |
| [wal-catch-up-drops-the-last-copy-of-a-document](wal-catch-up-drops-the-last-copy-of-a-document.md) | A replica that caught up dropped the last copy of a saved document |
| [wal-repeated-replacement-is-refused](wal-repeated-replacement-is-refused.md) | A replacement that had taken effect was refused with "no replica has key" |
| [wal-unopened-epoch-cannot-be-replaced](wal-unopened-epoch-cannot-be-replaced.md) | No upkeep could replace an epoch whose witnesses were out of reach |
| [ward-retired-custodian-still-writes-as-sets](ward-retired-custodian-still-writes-as-sets.md) | A custodian whose power had ended still wrote AS sets |
| [ward-second-appointment-strands-every-holder](ward-second-appointment-strands-every-holder.md) | A second appointment left every holder to a retired custodian |
| [watch-accuses-orders-and-buyers](watch-accuses-orders-and-buyers.md) | `watch` showed an order as a stranger's change, and `watch POOL` read as accusing buyers |
| [watch-believes-thresholds-beside-fingerprints](watch-believes-thresholds-beside-fingerprints.md) | From fingerprints alone, `watch` counted a key that one manager added under a false threshold |
| [watch-calls-a-sale-after-an-order-dead](watch-calls-a-sale-after-an-order-dead.md) | `watch` calls an honest resale dead, if trustees signed a purchase from a seller without last resort |
| [watch-calls-an-honest-sale-dead](watch-calls-an-honest-sale-dead.md) | A resumed watch called an honest sale a theft |
| [watch-counts-an-intruders-key](watch-counts-an-intruders-key.md) | A resumed watch counted a key that an intruder added, if a page of history failed |
| [watch-drops-a-block-bought-back](watch-drops-a-block-bought-back.md) | A watch missed the theft of a block that was sold and bought back, once a recovery undid both |
| [watch-drops-numbers-before-their-theft-is-logged](watch-drops-numbers-before-their-theft-is-logged.md) | A watch dropped numbers after a recovery, and missed their theft when it was logged later |
| [watch-excuses-a-replayed-order](watch-excuses-a-replayed-order.md) | A watch excused a replayed or withdrawn sale if the trustees had signed it too |
| [watch-excuses-a-replayed-sale](watch-excuses-a-replayed-sale.md) | A watch took an old or withdrawn sale, logged by an intruder, for the holder's own |
| [watch-excuses-a-sale-by-too-few](watch-excuses-a-sale-by-too-few.md) | A watch took a sale by a key with only the edit role for the holder's own |
| [watch-excuses-theft-of-a-rebought-block](watch-excuses-theft-of-a-rebought-block.md) | A resumed watch excused a theft, if any earlier purchase of the block was set aside |
| [watch-excuses-theft-of-returned-import](watch-excuses-theft-of-returned-import.md) | A watch excused a theft of imported numbers that had once been stolen and given back |
| [watch-flags-a-key-that-a-replacement-spared](watch-flags-a-key-that-a-replacement-spared.md) | `watch` flagged the changes of a contact that a replacement had spared |
| [watch-flags-a-new-key-of-a-large-holder](watch-flags-a-new-key-of-a-large-holder.md) | A resumed `watch` flags the changes of a large holder's newly added key |
| [watch-from-0-counts-a-removed-key](watch-from-0-counts-a-removed-key.md) | `watch --from 0` counted a removed key, if the replicas gave no history |
| [watch-from-0-skips-forgeries-before-a-sale](watch-from-0-skips-forgeries-before-a-sale.md) | `watch --from 0` left out a forgery on imported numbers that were sold afterwards |
| [watch-hidden-earlier-title](watch-hidden-earlier-title.md) | A watch excused a theft, if a replica hid the holder's earlier title |
| [watch-misses-a-key-added-as-it-starts](watch-misses-a-key-added-as-it-starts.md) | A watch flagged a key that was added just as it started |
| [watch-misses-a-theft-behind-a-hidden-sale](watch-misses-a-theft-behind-a-hidden-sale.md) | A resumed watch misses a theft of numbers whose undone sale a replica hides |
| [watch-misses-numbers-taken-again](watch-misses-numbers-taken-again.md) | A watch missed numbers that a recovery gave back, if they were stolen again before it asked |
| [watch-never-passes-an-order-of-a-large-holder](watch-never-passes-an-order-of-a-large-holder.md) | `watch --once` of a large holder never moves past an order that took a block |
| [watch-of-the-pool-misses-added-numbers](watch-of-the-pool-misses-added-numbers.md) | A running `watch POOL` did not follow numbers that `pool add` brought |
| [watch-passes-a-route-by-one-key-of-two](watch-passes-a-route-by-one-key-of-two.md) | `watch` did not flag a route that one key had signed where its holder demands two |
| [watch-repeats-earlier-revisions](watch-repeats-earlier-revisions.md) | A resumed watch repeated an earlier recovery's revisions |
| [watch-resumed-drops-stolen-numbers](watch-resumed-drops-stolen-numbers.md) | A resumed watch stopped following stolen numbers |
| [watch-shown-once-hidden-once](watch-shown-once-hidden-once.md) | A watch excused a theft, if a replica showed a purchase in one history and hid it in another |
| [watch-silent-about-a-later-fence](watch-silent-about-a-later-fence.md) | A running watch never mentioned a fence |
| [watch-stalls-on-a-batch-of-sales](watch-stalls-on-a-batch-of-sales.md) | `watch` takes quadratic time over sales that were drafted together |
| [watch-with-a-full-output-pages-nobody](watch-with-a-full-output-pages-nobody.md) | `watch --exec` paged nobody if its output was full or closed |
| [watch2-damaged-slot-makes-a-false-adjacency](watch2-damaged-slot-makes-a-false-adjacency.md) | One lost slot and a restart made a witness sign a false adjacency |
| [watch2-export-ignores-the-seen-mark](watch2-export-ignores-the-seen-mark.md) | An export, or a second watch, went back behind a checkpoint that was only marked |
| [watch2-feed-dates-a-change-before-its-silence-notice](watch2-feed-dates-a-change-before-its-silence-notice.md) | A change that reached a follower late was dated before its warning of silence |
| [watch2-trailing-upstream-keeps-a-follower-from-starting](watch2-trailing-upstream-keeps-a-follower-from-starting.md) | A follower whose upstreams trailed by 2.7 s never began to answer |
| [watchers-claims-country-has-no-mark](watchers-claims-country-has-no-mark.md) | A new country beside a stored status had no mark |
| [watchers-fenced-watch-stops-lookups](watchers-fenced-watch-stops-lookups.md) | After a `watch` in a fenced epoch, no follower could answer that client |
| [watchers-follower-goes-back-under-an-intruder](watchers-follower-goes-back-under-an-intruder.md) | A follower that was killed after an intruder's round came back at an older checkpoint |
| [watchers-follower-killed-first-goes-back](watchers-follower-killed-first-goes-back.md) | A follower that was killed before an intruder's round went back |
| [watchers-held-feeds-fail-filter-queries](watchers-held-feeds-fail-filter-queries.md) | A follower that was behind its own feeds called itself healthy, and dropped every query for a filter |
| [watchers-locked-memory-silences-the-watch](watchers-locked-memory-silences-the-watch.md) | A stopped process that held the memory's lock kept `watch` from reporting a sale |
| [watchers-quiet-watch-shuts-out-an-alarmed-follower](watchers-quiet-watch-shuts-out-an-alarmed-follower.md) | A `watch --once` that showed nothing cut its client off from a follower with an alarm |
| [watchers-stopped-once-passes-for-a-clean-check](watchers-stopped-once-passes-for-a-clean-check.md) | `watch --once` exited 0 when it was stopped before it had read anything |
| [watchers-unapproved-purchase-has-no-mark](watchers-unapproved-purchase-has-no-mark.md) | A purchase that no registrar approved had no mark |
| [watchers-unsealed-round-lets-a-lookup-go-back](watchers-unsealed-round-lets-a-lookup-go-back.md) | After a round with no seal, a lookup went back behind the watch |
| [watchers-whois-proves-an-edges-zones-absent](watchers-whois-proves-an-edges-zones-absent.md) | WHOIS proved zones absent from a range that is no prefix |
| [whois-M-too-long-at-split-records](whois-M-too-long-at-split-records.md) | WHOIS had no list of a range whose edge many large split records crossed |
| [whois-and-export-name-two-sources](whois-and-export-name-two-sources.md) | WHOIS gave an imported object another source than the export did |
| [whois-cuts-one-holders-record](whois-cuts-one-holders-record.md) | RDAP and WHOIS cut a record that was all one holder's |
| [whois-denies-an-imported-set](whois-denies-an-imported-set.md) | WHOIS found no imported set by its own name |
| [whois-hides-pieces-of-a-split-record](whois-hides-pieces-of-a-split-record.md) | WHOIS said "no entries found" for a range that had a piece of a record in it |
| [whois-m-many-pieces](whois-m-many-pieces.md) | WHOIS `-m` fails on one record with 360 edited parts, even with `limit=1` |
| [whois-m-skips-a-piece-beyond-a-gap](whois-m-skips-a-piece-beyond-a-gap.md) | WHOIS `-m` left out pieces of split records, and listed objects that lie in others |
| [whole-state-has-no-time-limit](whole-state-has-no-time-limit.md) | A peer that hung while it sent a whole state held a replica for ever |
| [wide-enrolments-block-recovery](wide-enrolments-block-recovery.md) | Voided enrolments with many contacts ran a recovery out of memory |
| [withdrawal-of-an-order-says-nothing](withdrawal-of-an-order-says-nothing.md) | A contact's `change withdraw` of an order did not say that the order still stood |
| [witness-refuses-two-keys-for-one-log](witness-refuses-two-keys-for-one-log.md) | A witness refused two keys for one log, and took settings that the specs forbid |
| [worker-death-in-seals-says-no-copy](worker-death-in-seals-says-no-copy.md) | A worker that died in the check of seals gave only "no copy holds entry 0" |
| [workers-lost-after-the-replay-erase-its-holes](workers-lost-after-the-replay-erase-its-holes.md) | Workers that were lost after a replay had finished erased its record of missing entries |
| [workers-void-a-change-for-unjoined-pieces](workers-void-a-change-for-unjoined-pieces.md) | Workers found a change irregular that one machine did not, and voided it |
| [zone-to-standard-output-keeps-its-serial](zone-to-standard-output-keeps-its-serial.md) | A zone with new name servers kept its serial if it went to standard output |
