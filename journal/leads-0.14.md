# Leads left in making 0.14.0

## The operator's tools, cuts and holes

From a model that tested them.

| Lead | Outcome |
|---|---|
| A hole that takes an erasure serves that personal data again | Reproduced, and [open](bugs/depot-lost-erasure-is-undone.md), with a proof that no fix exists |
| No cut is offered if the only backup is from before the latest upkeep | Seen by the tester, and open: `TestKnownIssueNoCutGoesBehindTheLatestRecord` |
| A mirror's backup is a round behind | Reproduced: on an idle registry it had a change 2.1 to 2.3 s after that was saved, in five of five tries. No bug: a backup ends at the node's newest fully cosigned checkpoint, which it names, and a mirror gets that note with the next round. The manual now says so. |
| Documents that are truly lost cannot be given up, so nodes stay incomplete and audits exit 4 | Seen by the tester, and not followed up here |
| After a cut, `verify RECEIPT --certificate` exits 3 even for entries well before it | The same |
| A lost last seal takes a ruling, though a replay could work it out | The same |
| A new mirror of 0.11.0 with a short log never logs `the archive is complete` after an upkeep | The same; 0.12.0 and 0.13.0 do log it |
| A hole in the import makes every later import chunk `malformed` | Untried: it takes an import of over 16 MB |
| `reconcile` after an early hole; holes past the first segment; cuts and holes with no mirrors, under load, or with 40 witnesses | Untried |
| Notices' drafts for sets across an adoption by upkeep; a backup on read-only media as `--seed` | Untried |

## Clients and connectors

From a model that tested them.

| Lead | Outcome |
|---|---|
| `as-set replace @FILE` reads `1,234` as AS1 and AS234 | Reproduced, and [fixed](bugs/sdk-thousands-separators-become-members.md) for a column |
| `UnknownError.Change.Marshal` drops `AsSeen` | Reproduced, and [fixed](bugs/sdk-file-of-a-transfer-in-doubt-drops-its-guard.md) |
| A balancer that adds no `Server` or `Via` gets no repeats | Reproduced with a mock, and [fixed](bugs/sdk-far-reader-fails-behind-a-balancer.md) |
| After an alarm, nothing shows that a follower's feeds are frozen | [Fixed](bugs/sdk-full-follower-freezes-feeds-with-no-problem.md): `problem` says so. `/healthz` stays at 200, as it should. |
| One holder's notice drafts of one record conflict if their first signatures differ | Reproduced, and [fixed](bugs/relay-registrar-first-loses-an-update.md) where the registrar signed first. Between two contacts it is an [open bug](bugs/letter-sellers-draft-gets-the-buyers-refused.md). |
| A paused follower died with no log line | The same; probably the tester's shell ended it |
| About 120 of 438,000 reads failed under faults, most behind nginx | Seen by the tester. After the fixes for balancers, 28 of 78,000 and 46 of 48,000 did, on a starved machine. Most read their own writes. They were not traced. |
| Two changes whose first signer is the registrar count as one key's, so one may overwrite the other's unseen write | Reproduced, and [fixed](bugs/relay-registrar-first-loses-an-update.md) in the commands |
| `Held` and `Holder` drop `Span`, so a first watch of over 1,000 holdings can miss numbers bought between two pages | The watch: reproduced, and [fixed](bugs/sdk-first-watch-misses-numbers-bought-between-pages.md). Other callers: untried. |
| Nothing removes `.tmp-*` files from `--feeds` after a kill | Reproduced, and [fixed](bugs/answer-killed-follower-leaves-feed-files.md) |
| A follower that is still before version 7 answers `set:` with 400, which a client behind a balancer takes as lasting | Reproduced, and [fixed](bugs/relay-old-follower-refuses-a-set.md) |
| Pipelined lookups ignore a URL's user and password | Untried |
| TLS, Varnish, report.html, `reconcile`, the Go load across a recovery, and most of the manual's examples | Untried by the tester |

## Groups, names and exports

From a model that tested the fixes to them.

| Lead | Outcome |
|---|---|
| In a cluster that mixed 0.12.0 with this release, one replica stayed out of reach after a kill or a pause | Seen once, with no log kept, in a run that had also taken two directories back to 0.12.0. Not seen in 224 further faults on mixed clusters. |
| Behind a proxy that passes only GET, a name that nobody has gives an error, where 0.13.0 gave its denial | Seen. `/v1/names` takes a POST. |
| A claimed holder is not found by a key that a later dump gave it | Seen. It is [denied only as a handle](bugs/organisation-key-proven-absent.md), and no test asks for more now. |
| No test fails if the `reconcile` command stops asking for groups | Seen by breaking it. The tests set `Plan.Groups` themselves. |
| A group also goes on past a change that a replica finds too late, and is parted if its documents overfill a request | By reading |
| A member of a group gets a lasting refusal if the search for an earlier one's copy was only busy | By reading |
| `change show` can label a holder with its imported key after that has moved | By reading |
| An id whose organisation has moved to it, and which then changes all its numbers in one dump, may be matched with the key's first holder | Untried |
| A server that lacks a draft's original gives no date, where another gives one | By reading |
## Raft logs, upkeeps and the last replica

- Seen: two full followers both delete their Raft logs while the leader still depends on them, since it counts as current. With no mirrors, a lost leader's disk then lost a saved document. [Fixed](bugs/redo-full-followers-delete-a-saved-change.md).
- Seen: a replica that starts alone, with the last round and not its note, answers from the round before for 4 to 8 s if the witnesses take 3 to 6 s. 0.13.0 answered 503 for longer, and then from the round before for good.
- Seen: with a pause, and witnesses that take 1.5 s, an upkeep takes 14 s where 0.13.0 took 8.
- Read: a leader that resigns does so before it looks for a waiting upkeep. If no cosigner shows it the fence, it may never take one.
- Read: a peer counts as sound while it is up to 2.5 s behind. With no mirrors, a full replica can so delete a round that it has only just acknowledged, and that only the leader has.
- Not tried on the real programs: a mirror that declines a rival round, excused documents with hung peers.

## Stand-ins, first watches and notices

From a model that tested those changes. All are from reading, and untried.

- Many first watches at once each take the whole log from the mirrors, for which writes wait.
- `notices` leaves out old drafts and wiped roles, with no warning, if one entry of the log cannot be read (`errUnread`). Reproduced since, and [fixed](bugs/answer-notices-hide-that-they-lack-drafts.md).
- `watch --once --exec` on a full disk fails before it pages anything.
- A watch from a position without keys marks as foreign the changes of a true key that was removed after that position.
- A stand-in is refused at the limit of 32 records in a bucket, or on a proof's size, where the row alone would pass.

## Rulings, and what a recovery hands on

From a model that tested the changes of this release. None was repaired.

- Seen, also in 0.13.0: a replica that restarts empty from an old seed logs `the archive is complete` for that seed, before it catches up. A backup in the next seconds exits 4 for later documents; one 10 s later is whole. The metric was not read.
- Seen once, data not kept: two recoveries after all mirrors had lost their disks, a mirror that had logged `the archive is complete` gave a backup without a recovery's verdicts.
- Seen: `--except` of a change that an accepted dispute disowns holds for that step only. If the next is given the dispute and not the flag, it voids the change by name.
- Seen: a start that is moved past a disowned change voids it by name, and a later `--except` of it then does nothing, with status 0.
- Seen: after a run in which no replica took the seed, one without `--deliver` still exits 6 for unsent documents. Its message gives the way on.
- Seen: a retired mirror that hangs adds 20 s to a recovery with a missing document, after writes have resumed.
- Read: a missing document raises an audit's status only if a source is blamed for it, or its erasure fell.
- Untried: two unopened upkeeps in a row; `--deliver` with no mirrors; any of this at full size.

## Lost floors, holds and clocks

From a model that tested those changes.

- Seen, as the journal allows: if the witnesses' proxies all share a new leader's wrong clock, it confirms a hold that is over. If they send no `Date`, it confirms none before its first quorum.
- Seen: with no mirrors, a later `recover` with an old operator's `--document-key` exits 6 for a missing document once new replicas have the old URLs. Without that key it exits 0, though an old replica was never read.
- Seen: with no mirrors, no node serves a certificate, since only mirrors take one. `recover` says so, but advises `certificate publish`. It has been [fixed](bugs/first-no-mirrors-serve-no-certificate.md).
- Read: a leader that was suspended, and then gets no quorum, dates a hold by its last reading of the witnesses' clocks. That is early by the time that it slept.
- Read: a lying mirror that alone has the last rounds can withhold the hashes around the floor. The only cut on offer is then its head, with a hole that may reach the log's start. `--skip-mirror` brings back the shorter cut.

## The changes for balancers and exports

From a model that tested them.

| Lead | Outcome |
|---|---|
| Behind a balancer of connections, a command that meets a trailing follower can fail as it would at that follower alone | Seen in 9 of about 1,000 runs under faults, and not followed up |
| A source that answers 404 for every tile adds about 4 s to an audit | Seen, 300 ms away. The verdict is the same. |
| `1 234` with a plain blank, and `1,234` alone in a file or in a table, are still read as two members | Seen. Each is also a good list. |
| The Go client's `Submit` leaves the order of signatures to its caller, so the registrar's can still come first | Reproduced: an [open bug](bugs/first-program-with-registrar-first-loses-an-update.md) |
| Balancers with TLS; the repeats against a rate limit | Untried |

## Older suspicions that had no test

A model ran what it could of these. Those that showed are in the README's known issues. The rest:

| Suspicion | Outcome |
|---|---|
| Q15: pages stay cached after a failed fsync, and the check for bit rot reads the page cache | Untried: it takes a block device that fails its writes |
| Q21: the list of untried changes may miss a revived forgery | Untried. With `clearances.next` made to answer no, the ruling's and the recovery's tests that are named for revivals still passed, so none of those guards it. |
| Q89: votes split with no quorum | `TestHeldUpRequestsCannotSplitTheWitnesses` passes, which refutes the delayed request. Untried: a lost first round after a leap with stock witnesses, and cosigners that lose their disks just then. |
| Q95: changes end as unknown at a follower replica that lags | Untried |
| Q98: one large document stops writes for a minute behind a proxy with a small limit, and a proxy that swallows a body is not detected | Untried. docs/tls.md states the first. |
| Q101: programs of 0.9.0 and 0.10.0 refuse a set whose page was moved aside | Untried |
| Searches for refused changes use up the leader; Q96's reset in place of 429; reads after Q88; an IRR reply that finds no room | Untried |
| A holder's key stops an order by submitting its draft first | Refuted under version 7 for a record and a holder's fields: `TestAHolderThatSubmitsAnOrdersDraftFirstDoesNotStopIt`. Other changes and older rules are untried, so docs/members.md keeps its warning. |
| `explain` lists an innocent purchase as a forgery | Untried |
| A holder's key stops an order by submitting its draft first; `explain` lists an innocent purchase as a forgery | Untried. docs/members.md states the first. |
## Custodians and trustees' checks

From a model that tested those changes.

- Seen: a claim that is saved while an appointment is being signed gets one order refused, for up to 450 holders. Up to 0.13.0 the old key went on signing for those. Now none does until the trustees sign again, so the manual says to stop claims meanwhile.
- Seen: `custodian submit` exits 0 though a holder that was enrolled meanwhile keeps the old key. The next `reconcile` says so. That key can still fetch the holder's documents.
- Seen: `rule` and the report do not count the holders that are left with a former key. If the present key is ruled stolen, the last steps of `recover` do not mention `custodian bind`; the manual does.
- Read: two appointments that both find a holder with no contact can give it both keys. `bind` then passes over it, and the former key may remove the present one.
- Untried: a hole that takes the order which names a custodian; an appointment of 30,000 holders.

## Cuts, dropped mirrors and voided erasures

From a model that tested the repairs of those.

- Seen: while one mirror is down, an audit still blames the others for the document of an erasure that was passed on and voided. Its status is 4 either way.
- Read: in an epoch of the old kind, witnesses cosign before mirrors hold. An upkeep whose new mirrors never took its head then looks opened, so the dropped ones are read only as a `--source`.
- Read: nor are they read after an unopened upkeep to no mirrors at all.
- Read: with one mirror and a lost floor, no cut is offered at an escrowed round whose cosigned note no source has.

## Stopped first watches, and advice

From a model that tested those changes.

- Seen: a position that was saved before the contacts were checked needs a replica. The manual now says so.
- Read: a watch from such a position counts a key until its removal, but does not list it among the contacts to check. The removal is marked. It also takes the assignments' statuses as they are now.
- Seen: `trustee check` suggests the recovery's `copy`, though there was none after a recovery that had read only directories.
- Seen: if only custodial holders are left to ask, `rule` still ends by asking for a watch and a dispute.
## Runbooks under kills, and upgrades in mid-incident

From a model that tested the operator's tools. None was repaired.

- Seen twice: a replica's backup from between an erasure and the recovery that voids it passes `backup check`, but each later audit that names it exits 4 for that document.
- Read: 0.13.0 does not note that it delivered a seed. If it left documents unsent, a run of 0.14.0 without `--deliver` exits 0.
- Read: `backup --to` a fresh ext4 mount point is refused for `lost+found`. Name a directory in it.
- Untried: cuts and holes, disputes, irregular changes, a stolen custodian on live nodes, TLS, 40 witnesses, and a restore of a log of several segments.
- A group is admitted under one hold of the lock, past the bound on new keys. What groups of 2,000 changes, or of enrolments, add to others' latency was not measured.
- If a ruling voids a change of handle, `key:holder:HANDLE` may name another holder's key when `rule` is run again. This comes from reading, and was not run.

## Clients and connectors

From a model that tested those, and one that fixed its finds.

- Seen: a notice's draft of a `record create --replace` exits 1 until `change submit` has that flag too.
- Seen: a cache before cosigners also keeps `/clock`, `/retained` and `/erasures`. No harm was shown.
- Read: `reconcile` gives a newcomer the holder that has left, if it has that one's id.
- Untried: `.tmp-*` files in `--feeds` after a kill; StayRTR and BIRD on live feeds; HAProxy's retries of a POST; the first watch's interim on a long log; notices after a member's key is stolen; the Go client's load.
## Raft logs on full disks

From a model that tested the repairs of those.

- Seen, on 0.13.0 too: a nearly full replica that restarts after an erasure deletes its Raft log, and stays out for a minute. If the leader dies meanwhile, three replicas save nothing for the rest of that minute, or longer.
- Read: a replica that has deleted its Raft log may have no room for a large round that its peer's log still has. If the leader dies before that is compacted, three replicas save nothing until it gets room.
- Read: a replica that learns of an erasure after its start, and before it applies that document's round, is given a blank for the round. With no mirrors, its copy of the round's other documents then goes at the next compaction.

## The recorder's runs

From the models that made [those runs](fault-runs-0.14.md).

- Seen three times, each around a recovery: `erasures draft` exits 6, and says of all three honest mirrors that each "lists N erasures that the saved log is not shown to hold".
- Seen: a follower with a damaged epoch record forgets the last checkpoint that it served. With old upstreams it might go back; that is untried.
- Seen once: with no mirrors and one replica full, `recover` kept exiting 6 for an unread document.
- Read: a group that straddles the 256th change of a request, or begins with a wide sale, may be parted if the leader dies and a hold begins.
- Read: `admitRun` gives the rest of a group a lasting refusal if one member's outcome is only unknown.
- Reads failed behind the manual's nginx while followers were frozen. That was [traced, and the example changed](bugs/tally-nginx-example-keeps-a-frozen-follower.md).
- Seen once, in an overload: [a witness cosigned nothing](fault-runs-0.14.md#a-witness-that-stayed-behind) for one leader's term. The harness is the likely cause, but that is not proven.
- Untried: wrong clocks, stock witnesses, and a finished run of the recorder with no mirrors.
## Shifted ids

From a model that tested that fix.

- Seen: with LACNIC's rows counted in sequence, a shift of 200 ids in 13,084 is under the limit for fresh ids. It made 1,434 changes, and needed no `--accept-loss`. Shifts of thousands made only the true changes.
- Untried: a hold on one of two holders that exchange ids. By reading, the other has an `ID-` handle until a run after it.

## Cuts, deliveries and seeds without mirrors

From a model that tested those changes.

- Seen: with no mirrors, replicas that are restored from a backup serve no certificate. Copy it from the recovery's seed, as the error says.
- Seen: the cut at a certificate's head is said to risk only later entries. Only the next refusal's `give_up` shows which of the backup's it loses.
- Read: beside a later receipt, that cut is listed only if enough witnesses vouch for a checkpoint of the backup.
- Untried: [a branch in a hole](bugs/branch-a-hole-lets-an-unsaved-branch-be-cut-at.md) of a damaged copy that is otherwise whole, or in an epoch of the old kind.
