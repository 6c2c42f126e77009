# Judging the verdicts with a reference model

## The problem

The history generator plants verdicts that its author expects, in the few shapes that an attack
scenario needs. That says little about rare collisions, about whether the documents are enough to
write a second verifier, or about whether the rules do what the design promises.

## Method

`internal/drill/model` was written from `docs/entries.md`, `docs/rules.md` and the queries in
`docs/state.md`, without reading the code of the rules or the replay. It has its own parser,
signature rule and quarantine root, and a test keeps it from importing the product. The random
histories and the comparison are in `modeltest`, so that each way to run a replay can be tested where it is built.

The first plan was a map for each number, which limits ranges to a few numbers. The model cuts each
space at the ends of every range in the log instead, and judges each piece. That is as plain, and
lets a mutated entry or a range over all of IPv6 through.

| Test | Asks |
|---|---|
| Tangled histories | Do state, lookups, verdicts, links, root causes and the quarantine root agree: on 1 and 32 workers, while checking seals, and resumed from saved results? |
| Later holes | Do they agree when entries are lost after a recovery certified them? |
| Real recoveries | Do audits, certificates and seeds agree, over three recoveries with real witnesses and shuffled true, stale, rewritten and overlong archives? |
| Workers | Do they agree when the replay is spread over 1, 2 and 5 real workers on loopback? Falling back on the auditor fails the test. Half of the real recoveries use workers too. |
| A real hole | When a second recovery gives up a tile before the first's head, does it refuse without the earlier quarantine, and agree with the model when given the certificate or the quarantine file? |
| Duels | With orders delayed, shuffled and repeated against contacts who write with the highest valid stamps: is no order blocked, does a second copy change nothing, and does a held-back order undo no later one? |
| Floods | Do they agree on each irregular change at the edge of each limit, and when a draft or a recovery voids them? |
| Parsing | Do both parsers accept the same mutated entries? |
| A corrupted live registry | With honest parties who pass the real admission and see only the corrupted state: is every forgery gone, is no honest change a root cause, and does each link lead to something that the change really used? |

The generator follows a *believed* state in which forgeries took effect, so that later changes hang on
them. The test counts each fault, class, partly applied operation and kind of link, and fails if one
never occurs.

Of 44 one-line mutations of the model, the random tests caught 41. Two more needed scenes written
by hand: a hidden removal that loses to later details, and a repeated field name. The last changes
nothing: a withdrawal that falls short has no signer with the role, so no threshold could excuse it.

## Findings

| | Found | Outcome |
|---|---|---|
| 1 | A replay resumed from before one recovery applied a later ruling to that recovery's verdicts, so its quarantine root differed from a cold run's. One of the first 48 histories. | Fixed. The four-entry case is a test. |
| 2 | Any discounted signer turned `no-authority` into `voided`. Transfers carry the registrar's approval, so honest ones became root causes: 33 in 400 histories. | The rule now asks whether that signer would have counted. |
| 3 | The trustees' own bind-keys was `unauthorized` if a holder's enrolment was skipped: 1 in 400. | It can now be dependent. |
| 4 | Earlier quarantines were recomputed. Losing a contact's removal then applied a forgery that the recovery before had skipped. | The replay takes the certified quarantine. |
| 5 | Claims never lapse. After a holder removes a forged contact, the old claim still accounts for that key. An honest change can be linked to it rather than to the forgery that it used, and a new forgery by that key is called dependent. | There were 22 wrong links among 45,760 skipped honest changes. An applied change now ends the claims that it overrides, which leaves finding 7. |
| 6 | If a quarantined entry is later lost, its verdict leaves the quarantine and links to it lead nowhere. | A hole now keeps its verdict. |
| 7 | A claim outlives a *skipped* removal, revocation or replacement, which the corrupted registry did apply. If that key signs a transfer for the other party, the transfer gains a link to a change that it did not use. | There were 3 such links among the same 45,760, at `-model.seed` 463, 1066 and 1233. Ending claims on skipped changes too would let a forgery that was logged and never applied turn an honest change into a root cause. So version 2 of the rules shadows such a claim, and links to it only as a last resort. The three seeds now always run. |
| 8 | Claims outlived a recovery. A key whose forged addition one recovery undid could forge again and be called dependent, and honest changes could be linked to that addition. Found by reading the rule, then shown in a scene. | In version 2, what a recovery undid leaves no claim for later entries. |
| 9 | While the product took on version 2, it linked a bind-keys to the replayed enrolment of a holder that exists (seeds 47, 80, 81, 247 and 285), and a resumed replay kept an undone claim when two recoveries shared a head (seed 269). | Both fixed before they were committed. The first is a scene. |

The model took on version 2 from `docs/rules.md` alone. It keeps one whole set of claims for each
recovery's head, as the page words it. Tangled histories draw each epoch's version from dice of their
own, so a seed's entries stayed the same. The scenes caught all six one-line mutations of the new rules.

It took on version 3 and irregular changes from the page too. A third of the tangled histories are now *contested*:
about half their changes are orders, most on one contact at a time. With keys picked evenly, the duels found nothing;
findings 10 and 11 appeared once the changes crowded on one contact. Below, O1 is drafted before O2 and logged after it.

| | Found | Outcome |
|---|---|---|
| 10 | O1 adds a contact, and O2 sets its details. O1 did not prevail, but details no longer count towards being fresh, so it wiped them. 4 times in 72 duels. | An addition must be newer than every order on a part of the contact. |
| 11 | O1 adds a contact, and O2 revokes one of its roles, which writes nothing while there is no contact. O1 then gave the role. Twice in the same duels. | The same fix. |
| 12 | O1 replaces all contacts, and O2 removes or restrains a thief's key, which another manager adds again. O1 spared that key. Found by reading. | Only a later addition spares a key. |
| 13 | O2 is an order only for a transfer's buyer, and O1 sells those numbers. O1 prevailed. Found by reading. | Such a transfer now writes the buyer's subject. |

Each is now a scene. The only difference between model and product was the model's misreading of a withdrawal
logged after the version had fallen from 3.

It took on version 4 from the page as well, and agreed with the product at the first run. The duels run under version 3, under 4,
across an upkeep from one to the other, and across a recovery of each. Two properties were added. Under version 4, an order that arrives out
of turn is superseded only if a later order contradicts it, its numbers changed hands, or its document is there already. And in a registry run by the real
admission, voiding any one order takes only changes that relied on it. Three things that the page claimed were false, of model and product alike.
Version 4 was amended before its release, and the model took on the amendments from the page:

| | Found | Outcome |
|---|---|---|
| 14 | O2 adds a contact, and O1 replaces all contacts and spares it. A recovery voids O2. O1 then ends O2's claim, so what the contact signed is called unauthorized, where version 3 links it to O2. Found by reading. Skipping an addition blamed an honest change in 9 of 160 histories, and in none without replacements. | A replacement keeps the claim of what may be a later order. It is a scene, and the property leaves out no order. |
| 15 | An order removes a contact, and a manager drafts adding it again. A replacement is logged, and then the addition. A recovery voids the removal. The replacement then raises that key's floor, and the addition is superseded. Found by reading. | The leader refuses a write to a contact that had not seen the replacement. The model only keeps the subject that admission reads. |
| 16 | An order adds evidence. The holder sells the numbers and buys them back, with stamps below the order's. A second copy of the order applies again. Found by reading; the duels' contacts use only the highest stamps. | An order that was applied before is fresh for nothing. It is a scene. |

It took on `too-many-parts` from the page, and agreed with the product at the first run. Pieces depend on the bytes of cells, so the model now keeps
each cell's write and imported flag, and every comparison checks them. A flood cuts up one record and steers its size to within a byte of 128 KiB and of
its allowance, under version 4 and across an upkeep from 3. There was no difference in its 12 seeds, nor in 96 from 1,000. Scenes cover what it missed: the highest
allowance, a piece gained at the same size, cells that differ only in their writes, and the very change at which a tombstone is left out.
Of nine one-line mutations of the condition, two survived until the last two scenes were written.

The first draft of the comparison printed hashes cut to eight bytes, and mistook a mutated key for
its original. That was the only false alarm.

## Runs

All on a shared machine, with `go test ./internal/drill/model/modeltest -run NAME -model.scale N`
(`OnWorkers` is in `internal/replay/worker`).
`-model.seed` moves the first seed. `NoEntry` ran before fixes 5 and 6, and the rest after.

| Name | N | Size | Differences |
|---|---|---|---|
| `ReplayNever` | 12 | 576 histories, 198,807 entries besides seals | 0 |
| `LaterHoles` | 20 | 480 histories | 0 |
| `OnWorkers` | 12 | 96 histories, each on 1, 2 and 5 workers | 0 |
| `RecoveriesNever` | 5 | 20 registries, 60 recoveries | 0 |
| `GivingUp` | 8 | 48 registries, with 1,067 verdicts in their holes; recomputing would have differed in all | 0 |
| `NoEntry` | 20 | 2,580,003 mutated entries, 992,128 of them well formed | 0 |
| `NoForgery` | 50 | 2,000 histories, 68,043 forgeries, 471,051 honest changes | 0; no forgery applied, no honest root cause; finding 7 |

With version 2:

| Name | N | Size | Differences |
|---|---|---|---|
| `ReplayNever` | 20 | 960 histories, 325,456 entries besides seals | 0 |
| `LaterHoles`, `OnWorkers`, `RecoveriesNever`, `GivingUp` | 4 | 96 and 32 histories, 16 and 24 registries | 0 |
| `NoForgery` | 50 | the same 2,000 histories | 0; no forgery applied, no honest root cause, no false link |

On new seeds, from 10,000, 20,000, 30,000 and 40,000, with verdicts spilled to tapes:

| Name | Seeds | Differences or failures |
|---|---|---|
| `NoForgery` | 12,400 | 0 |
| `ReplayNever` | 1,680 | 0 |
| `LaterHoles` | 1,488 | 0 |
| `OnWorkers` | 176 | 0 |
| `GivingUp` | 132 | 0 |
| `RecoveriesNever` | 88 | 0 |
| `NoEntry` | 40 | 0 |

With version 3, after fixes 10 to 13, on new seeds from 1,000:

| Name | Seeds | Differences or failures |
|---|---|---|
| `TestAnOrder`, `TestNoContact` (the duels) | 780 | 0 |
| `ReplayNever` | 180 | 0 |
| `RecoveriesNever` | 12 | 0 |

With version 4, from 1,000, there was no difference in 180 seeds of `ReplayNever`, nor in six times the usual seeds of each duel.
After fixes 14 to 16, skipping each order in turn blamed no honest change in 160 histories under each of versions 3 and 4.

The other new rules have not been put through one-line mutations.

## Not covered

- Ground truth across recoveries. The corrupted live registry has one, so finding 8 rests on scenes and
  on agreement with the model.
- An entry in a version 1 recovery's head keeps that version's links, even if only a later ruling makes it fail.
- The state root's bytes, and who last wrote anything but a cell. Only the roots of the product's engines are compared with each other.
- Lapsed transfers, which irregular changes are doubtful, and what `--irregular void` chooses. Real recoveries void by a stretch, and keep the rest.
- Under version 3, orders on one subject that arrive out of the order of drafting. The earlier has only its own stamp, so a contact can block it.
- A contact who takes away what an order is about, by selling the numbers or deleting the record first.
- Mirrors, workers that fail, and a recovery that gives up a branch.
- An intruder who alters the live state without logging it, or logs what it does not apply. Nothing in
  the log accounts for an honest change that relied on that, so it can be called unauthorized.
