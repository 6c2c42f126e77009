// Package findings is the result of an audit as data: its types, its files and its text.
//
// The other packages of an audit each fill in their part of one Findings. Those who only ask
// about an incident need nothing but Read or Skim.
//
// # The file findings.json
//
// `cadastre audit` and `cadastre recover` write `findings.json` in their directory. It ends with the keys `logic`
// and `checksum`, by which commands refuse a file that was damaged or edited. With `--json` both print its first
// table's keys. Indexes count log entries from 0, and a span is `{first, end}`, where `end` is the index after the
// last. Tree roots are in base64; other hashes and keys are in hexadecimal. Names and `says` hold users' own text.
//
// Its keys are:
//
//   - `version`: 1
//   - `registry`, `audited_epoch`, `time`: What was audited, and when
//   - `head`: `{size, root}` of the history that was audited
//   - `basis`: What vouches for the head: `fence`, `ruling` (the trustees cut the log), `witnesses` (their word,
//     while writes go on) or `checkpoint` (only the sources and mirrors)
//   - `saved`: The size of the newest fully cosigned checkpoint in any source. Entries from there to the head are
//     kept, but only may have been saved.
//   - `in_doubt`: How many of the head's last entries no quorum of witnesses is shown to have signed. They are
//     kept, since they may have been saved. An escrowed head has none.
//   - `at_risk`: If the head is a cut: the indexes, `{first, end}`, of the entries that may have been saved and
//     may be lost
//   - `unproven`: How many of the head's last entries so few witnesses report that all of those may be lying. See
//     the head.
//   - `witnesses`: `quorum`; `within`, those whose last checkpoint is in the head; `outside`, the other
//     checkpoints, each `{size, root, reported_by, cosigned}`, and in a refusal `held` if the sources prove it;
//     `silent`, the reason for each missing answer
//   - `sources`: See below
//   - `missing`: Spans that were witnessed and are in no source
//   - `first_lost`: The first entry that the replay went without, and that no earlier recovery gave up
//   - `refusal`: If a recovery is refused: `cause`, `reason` and `way_on`. As they apply: `mirrors` to wait for;
//     `cuts`, each `{size, root, marked}`, with `at_risk`; `give_up` for holes; `conflict`.
//   - `closed`: The audited epoch is fenced, and no node showed the next. A recovery does not count its own fence.
//   - `replayed`: False if a refusal came first. The keys below are then empty.
//   - `base`: In a trustee's findings, the base from which the replay began: `size`, `digest`, and the `signers`
//     who vouched for it in `epoch`. `sources` and `unwitnessed` then say nothing of nodes, and `review` begins
//     there.
//   - `bases`: In anybody else's, how many vouched bases are `true` and `uncompared`, and the `false` ones, each
//     as `base`, with the digest that the log gives in `want`, `why`, and `after`, the size of a shorter false one
//   - `resumed`: How many entries an earlier run had checked, or else the size of `base`
//   - `resumed_read`: When the oldest of those were last read from a source. It is absent if this run read them
//     all again.
//   - `trial`: The audit only tried a changed ruling, and did not read all the older entries again
//   - `changes`, `quarantined`, `classes`: Counts of changes, of verdicts, and of each class
//   - `unlisted`: After a flood, how many verdicts `quarantine` leaves out. The file `verdicts` beside the
//     findings then has all, for `cadastre explain`. It is also written for more than 10,000 verdicts.
//   - `head_state_root`: The legitimate state at the head. A recovery's `state_root` is this with its record
//     applied.
//   - `wrong_seal`: A seal since the latest recovery is known to hold some other state than the log leads to
//     without any draft ruling. Missing entries never set it
//   - `unsealed`: The witnessed head ends in no seal
//   - `last_seal_skipped`: Under a ruling, the last seal has not been compared, since that cost too much, so
//     `wrong_seal` speaks only for the seals that were checked
//   - `seals`: `checked`, the tree whose seals were compared, and `false`, the `first`, `last` and `count` of the
//     false ones between each two recoveries
//   - `seals.unknowable`: Entries in that tree whose seals were not compared. They follow lost entries, or are in
//     the spans `too_costly` (for this machine) or `left` (to a scan or the monitor).
//   - `seals.stopped`: Why the check ended early: `left_to_scan` by a plain audit, or `too_large` under a draft
//     ruling
//   - `alarms`: Every alarm that a monitor raised in this directory and no later check disproved, with its
//     `epoch`, and `dealt_with` if a recovery has followed. `through` is how many entries it had checked, and
//     `seals_false` says that the last of those was a false seal
//   - `quarantine_root`: The root of the verdicts
//   - `revived_undecided`: How many changes the ruling makes valid without listing them under `revive`
//   - `revived_untried`: Set if `revived` has untried changes, up to 262,144, which have no verdict
//   - `forged`: How many voided changes would be unauthorized or inapplicable without any ruling
//   - `irregulars`: Counts of the irregular changes: `found`, `kinds`, `voided`, `kept`, `undecided`, the
//     `doubtful` among the undecided, and the transfers that stayed `undated`
//   - `stolen_approvals`: How many changes stand although a key ruled stolen signed them
//   - `with_former_custodian`: How many parties to verdicts need `custodian bind` again
//   - `reviewable`: How many changes stand on the registrar's word, such as enrolments and allocations, or are
//     among those
//   - `reviewable_before_base`: How many more lie before `base`
//   - `unlisted_review`: How many of those `review` leaves out. The file `review.jsonl` beside the findings then
//     has them all, oldest first, as one change a line.
//   - `documents_restored`, `documents_missing`, `documents_unread`: Counts. A document is missing only if every
//     source was read. Otherwise it is unread.
//   - `documents_pending`: Present while a recovery has documents left to check. All that is said of documents is
//     then not final.
//   - `more_unwitnessed`: Set if `unwitnessed` was cut short
//   - `dates`: For each `since` in the ruling, `{key, since, from, until}`. The log reached `from` before that
//     time, and `until` after it.
//
// These keys are only in the file:
//
//   - `ruling`: The ruling with its dates resolved. It is itself a valid ruling file.
//   - `unexcepted_pages`: By stolen key, the pages that the ruling must except for its excepted set changes to
//     stand
//   - `quarantine`: Every verdict that is not `unlisted`, as a change (see below)
//   - `unwitnessed`: Changes that a source holds and the head does not. On a live registry these include writes on
//     their way.
//   - `review`: The newest of the changes that stand on the registrar's word, and the first with a stolen key's
//     approval. Each of the two has up to 100,000 within 32 MiB, shared equally among the operations.
//   - `revived`: The forgeries that the ruling makes valid, each with the verdict that it has without the ruling.
//     `decision` is `keep` if the ruling lists it under `revive`.
//   - `irregular`: The irregular changes since the latest recovery
//   - `holders`: `{exists, handle, name}` for every party above, by identity. Parties to a verdict and owners of
//     stolen keys also have `lost_keys`, how many the ruling removes, `keyless`, if too few are left to manage the
//     holder, and `custodial`.
//   - `held`: For each party to a transfer in `quarantine`, by identity, the ranges that it holds at the head, of
//     the numbers that those transfers name
//   - `routing`, `more_routing`: The routes and delegations that the new verdicts undo: `{numbers, holder,
//     withdrawn, restored, replaced_after}`. The second is set past 100,000 records or a million transfers.
//   - `paged_sets`: The AS sets that lack a page of version 6, or have one back: `{holder, set, restored_page,
//     lacks}`. `lacks` has the missing members, if all are on pages that fell. Its limits are those of
//     `overwritten`.
//   - `overwritten`: The edits and pages that AS sets lack, since a later change took their place: `{holder, set,
//     lacks, by}`. Past 256 for one holder, or 100,000 in all, `more_routing` is set.
//   - `harms`: The holders that exist and are party to any verdict, listed or not: `{holder, robbed, forged,
//     gained, received, last, undone}`. It was `robbed` of numbers, or a root cause was `forged` in its name. It
//     `received` a transfer that falls, and `gained` if that may have robbed the seller. `undone` counts its
//     changes that fall, up to the entry `last`. Verdicts of an earlier recovery have an item of their own, with
//     `earlier`.
//   - `owners`: The holder of each registrar's key, stolen key and signer of a root cause
//   - `untold_from`: Set by a recovery that overtakes one which never took effect. Earlier verdicts from this
//     entry on count as new in the report.
//   - `marks`: After a flood, a byte for each verdict, deflated and in base64: the number of its `forged` fault,
//     plus 128 for `earlier`
//   - `unlisted_keys`: The keys that unlisted verdicts have as signer or new contact: the first 10,000, and all
//     that a holder has or had
//   - `calendar`: `{end, after, before}` for each stretch of the log up to the index `end`: when it was logged, by
//     the witnesses' timestamps
//   - `trust`: The trust file that the audit went by
//   - `documents`: `checked`; the lists `restored`, `missing` and `erased`, of `{index, hash, bad_in}`, the first
//     two cut at 100,000; a missing one may have `fallen_erasure`, the index of an erasure that does not stand, in
//     place of `bad_in`; `erased_later`, those absent that a valid change saved after the head has erased;
//     `unread`, the reason for each source whose documents could not be read
//   - `tails`: The directories in which an upkeep kept the last entries
//   - `inputs`: The flags that `explain --rule` audits with again: `skip_mirrors`, the text of the `receipts`, the
//     paths of the `certificates`, and `irregular`
//   - `locations`, `lost`: The sources by absolute path, and what earlier recoveries gave up
//
// # A source
//
//   - `name`, `size`, `error`: As given; the entries that it claims; why it could not be opened
//   - `agreed`: How many leading entries of its history are proven true
//   - `exact`: The next entry, if it has one, is proven not to be in the head. Otherwise more may agree: `agreed`
//     is the last point that its hashes or enough witnesses vouch for.
//   - `rewritten`: It parts from the head before either ends. Damage near that point can make `exact` false.
//   - `foreign`: It is rewritten from the first entry, and shows the founding record of another registry. Most
//     likely it is the wrong disk.
//   - `tainted`: The rest of it. Only what hashes into the head is ever used. An `unread` source has this and
//     `when` only if a hash that it did send differs.
//   - `last_agreed`, `when`: The newest checkpoint that it shares with the witnesses, and `{after, before}`: when
//     the true log passed `agreed`, by their timestamps
//   - `probes`, `round_trips`: Hashes compared, and rounds of questions to the witnesses
//   - `damaged`: Spans, among those read, that are not what its own hashes or checksums claim. Lacking what a
//     recovery gave up is no damage.
//   - `unread`: Why some of it could not be read. That part is called neither true, rewritten nor damaged, and no
//     ruling gives it up.
//   - `unchecked`: Some of the `agreed` entries were not read from it, so only its stored hashes are known to be
//     true
//   - `used`: Entries that this run took from it in whole chunks
//   - `bad_documents`: Documents that it should hold, and has lost or altered
//
// `agreed` goes by the hashes that a source stores. A flipped bit under a true hash shows in `damaged`, and only
// if that chunk was read. What a seed leaves to other copies is not damage.
//
// # A change
//
//   - `index`, `id`: Its place, in the head or else in the first of its `sources`, and its identity
//   - `class`, `fault`, `skipped`, `relied_on`: Its verdict (docs/spec/rules.md)
//   - `causes`: The root causes that a dependent change's links lead to
//   - `forged`: For a voided change, the fault that makes it a proven forgery without any ruling
//   - `irregular`, `doubtful`, `doubt`, `no_alarm`, `decision`: In `irregular`: its kind; whether it may be
//     honest, and why; whether an ordinary fault explains it; `keep` or `void` once decided
//   - `lacks_keys`: In `review`: it is from before version 5, and lacks keys that leaders now ask for.
//     `lacking_keys` counts those.
//   - `stolen_approval`: In `review`: a key ruled stolen signed it
//   - `when`: `{after, before}`, for the first and last new root causes, and those with the most dependents
//   - `earlier`: An earlier recovery has set it aside already
//   - `op`, `says`, `parties`, `range`: What it does. These are absent for an entry that is not a change.
//   - `signers`: The keys whose signatures hold
//   - `unsigned`: The entry (docs/spec/entries.md) without its signatures, in base64. It is left out of `review`,
//     `irregular` and `revived`.
//
// # A conflict
//
// `shorter` and `longer` are signed notes, each with a quorum of cosignatures. `prefix` is the root that `longer`
// has at `shorter`'s size, and `proof` is the consistency proof of that. Since `prefix` is not `shorter`'s root,
// the witnesses in `liars`, who cosigned both, lied.
package findings
