# Version 7 of the rules: the design

**State: designed, attacked twice and revised, and not built.** A version is kept for ever, so this one gathers every fix of the bug round that needs new rules. It adds no feature.
Logs of versions 1 to 6 keep their verdicts and roots.

| Part | Ends |
|---|---|
| [1. AS sets get a layer of their own](#1-as-sets) | `feeds-recovery-ends-an-innocent-set`, `suspect-q17-sale-ends-an-unrelated-set`, `feeds-order-on-a-set-is-outrun`, `suspect-q99-ended-sets-fill-an-as-number`, `feeds-restored-set-is-not-listed`, and every other fault of slots and pages; the small sets of a holder with two keys or no addresses (Q100); honest changes that are `too-large` (Q101) |
| [2. A write that overlooked another vouches for nothing](#2-overlooked-writes) | What is left of `member-own-change-hides-a-conflict`, after a change of leader |
| [3. A marker takes no room](#3-markers) | [sync-stuck-on-a-full-record](bugs/sync-stuck-on-a-full-record.md) (Q46) |

A page that was logged under version 6 and then falls, or is sold, before the adoption still leaves its set incomplete. The findings must list each such set. The log has the page's text and the signed list its hash, so the notice can draft the whole replacement and launder nothing.

## 1. AS sets

**The missing fact.** A command picks *places* for a set (a slot, an address) and its *order* (a line `seen`) from a state that may be forged or stale, and signs them. Its signer means neither.
Under version 7 a set change is a function of the command's arguments and its stamp alone. It reads nothing from the state but who holds the AS number.

### Changes

A **set change** is an edit-record of kind holding, whose name is one AS number, and whose fields are exactly those of one of these rows. *Field(NAME)* is as in version 6.

| `-set` | `-set-name` | *Field(NAME)* | Other fields |
|---|---|---|---|
| `replace`, `add` or `remove` (a **list change**) | NAME | empty | either `members-0` up to at most `members-6`, none empty (a `replace` may have none); or `pages`, with 1 to 126 distinct hashes in lower-case hexadecimal, one on each line |
| `end` | NAME | empty | none |
| `page` | NAME | empty | `for`, the ID of one list change in lower-case hexadecimal; and `members-0` up to at most `members-6`, none empty |

The `members-` fields have no gap in their numbers. NAME has at most 200 bytes, and begins with `AS`, the record's AS number in its shortest decimal form, and a colon. A change's **text** is its `members-` values joined by newlines, and a page's hash is the SHA-256 of its text.
Validity never parses a text. Under version 7, any other record change that names `-set`, or that gives a value to one of version 6's fields for sets, edits and pages in a record of kind holding, is `superseded` at every number.
So no state of version 7 has such a field, and a reader needs no version to tell the two forms apart. `as-set-aliases` stays as it is.

It is an edit-record, and no new opcode, since `watch` and `history` of 0.11.0 pass over an entry that they cannot parse, and members' programs do not stop at new rules. A thief's change to a set would go unseen.
In this form they show it, and by *Field(NAME)* hold it to `routing-threshold`. Authority, expiry and `not-held` with its claims apply as to any edit.
A list change or `end` can be `too-few-keys`. A `page` cannot, since the list's signers approve its hash. One that admission would refuse for its `limit` is `too-large`. No other kind of irregular change applies.
One function, given the version of the entry's own epoch, says whether a record change is a set change. Nothing else may look at `-set`.

### State

| For each | Holds |
|---|---|
| AS number and NAME | a **head**: a floor, and the write of the last change applied; or nothing, which has the floor (0, 0) |
| AS number, NAME, stamp, change's ID and position from 0 | a **list**: a verb (1 adds, 2 removes, 3 is a gap), the index of its entry, an order's own stamp, and a text |
| AS number, NAME, whether it is an order, own stamp, a list change's ID and a hash | a **waiting page**: a text, and whether its signers met the holder's demand |
| AS number | the size of all its lists and waiting pages |

| Change | Conditions, in this order | Effect |
|---|---|---|
| `page` | its own row is not there (`superseded`); the holder holds the AS number (`not-held`) | adds that row |
| `add`, `remove` | the stamp exceeds the floor, and the set has no list with this stamp and ID (`superseded`); `not-held`; each of its hashes has a waiting page for this NAME, own stamp and ID, which is an order if and only if this is one (`no-record`) | adds one list for its text, or one for each of those pages, which then go |
| `replace`, `end` | the stamp exceeds the floor (`superseded`); the same two | the floor takes the stamp, and every list whose stamp is not higher goes; a `replace` then acts as an `add`, with one empty list if it has no text |

- A set change whose `seen` is below the index of the adoption is `superseded`, even as an order. The state keeps that index. Version 6 may have taken the same bytes for an edit.
- A **transfer**, or a prevailing order that deletes an AS number's record of kind holding, removes every list of the AS numbers that it moves, whatever it keeps. Each such head's floor becomes the highest of the floor and its lists' stamps, as for a dropped cell. So buying back restores nothing. The head's write stays.
- Waiting pages that are no orders go with a transfer, and when their set's floor reaches their stamp. So a short `replace` or an `end` frees what unfinished commands left.
- A head with no list, and a waiting page, **expire** as a record's tombstone does, by the floor and by the stamp. They are in no proof, and such a head counts towards no limit. So ended names block nothing, and no command tidies.
- A skipped `page` **claims** that its page waits. Such claims account for a list change's `no-record` if they cover every page that it lacked. They lapse when the page would have expired.
- **Rank.** Every order that applies is judged with, and writes, (`index`, 2⁶⁴ − 1), so its place depends on no other order. A `replace` or `end` writes the subject set (pool, AS number, NAME), and spares the lists of orders with a higher own stamp.
  An `add` or `remove` writes change (H, ID), and has that subject as a further rival. So an order on one member kills no other. A `page` has no rivals.
  Only its own list or time removes an order's page, and no limit or floor refuses one, so no key can stop an order by way of its pages.
- **Cost.** A change writes only its own rows. Each row is removed once, by a scan of a range of keys that meets only rows to remove, and those of later orders. One ID takes effect at most twice, as a contact's change and as an order. So a replay is linear in the log. Heads with no list lie under another prefix than live ones, so that a transfer never passes them.

| First byte of the key | Rest | Value |
|---|---|---|
| A0 | AS number, SHA-256 of NAME | a head that has lists: NAME, floor, write, and its **size**: the bytes of their texts, and 128 for each |
| A1 | the same | a head that has none: floor and write |
| A2 | the same, then uint64 seen and seq, ID, and a uint32 position | a list |
| A3 | AS number, SHA-256 of NAME, the flag, uint64 seen and seq, a hash of the ID and the page's hash | a waiting page |
| A4 | uint64 period, then a key of A1 or A3 | empty: the index by which those expire |
| A5 | AS number | its size |

### Reading

A set's members begin as none. Each list, in the order of the keys, then adds or removes those of its text, which are parted by ASCII blanks and newlines and have their one spelling.
A member in an order's list is passed over if the list of an order with a higher own stamp names it, so one that was held back undoes no later one.
A list that does not parse whole counts for nothing, and nor does a set of the pool, or one whose NAME is not in its one spelling. The leader refuses all three.
A set exists if it has a list that does not remove. It is *incomplete* while it has a gap: readers treat it as they do a set that lacks a page under version 6, and can list what is left.

The new queries are `sets:AS64496`, a page of heads, and `set:NAME`, the head and a page of its lists. A page of lists ends past a size of 6 MiB, so every set that a leader admits is one proof at one checkpoint.
Only orders, a recovery or the conversion can leave a larger one. Each page shows the head, and the client starts again if the head's write changes. A query for numbers reads what it did, so the proofs that 0.11.0 checks do not change.
`lookup`, WHOIS and RDAP show the sets of an AS number from these queries at the same checkpoint, in a new wording; an answer lists members for at most 32 KiB of sets, and names the others. No older wording is accepted under version 7.
`Client.Losses` and the leader's check of what a sale drops unseen read the heads too.

### Admission

| Code | Refuses |
|---|---|
| `conflict` | a list change or `end`, other than an order, if the head's write is at or after its `seen`, unless the same key wrote it with a lower stamp and this is an `add` or `remove` |
| `bad-value` | a name or text that would not count; a set of the pool |
| `no-record` | a `remove` or `end` of a set that has no list, or an `add` or `remove` of an incomplete one, unless it is an order |
| `limit` | unless it is an order: an `add` or `replace` that leaves a size over 4 MiB, which is 300,000 members of ten digits or 30,000 edits; a `remove` that leaves one over 5 MiB; any other set change but an `end` that grows its AS number's size past 64 MiB |
| `routing-threshold` | a list change with a page whose own signers did not meet the demand |
| `rules-version` | a set change before version 7; a value in one of version 6's fields from version 7, with the advice to upgrade |

A large list is its pages and then the list change, all with one stamp and the same signers. `change show` and `sign` refuse a list unless its file has a page for each hash. With `--out` they are a bundle, so two keys and orders get the whole size. The list is sent only once each page has a receipt for a copy with its own signers. The pending note and a notice's draft hold the pages too. Readers see the old set until the last entry, and the new one after it.
A command that is run again compares the verb, name and members with the change that it noted.

Of two changes with one `seen`, the drafters' clocks decide, as for fields. So a `replace` that was refused as a `conflict`, and that the log key logs later, can end a saved `add`. An audit lists as doubtful each that removes a list which was logged at or after its `seen`.

### Adoption

An epoch record that raises the version to 7 **converts** every stored set, as a fourth step. It is a rule, and not a change that somebody signs, since a signer would sign a forger's members too. A replay converts the legitimate state.

1. For each record of one AS number that a holder other than the pool holds, take the sets that version 6's reader counts. That reader is copied into `rules` and frozen. The manual lists the code points that it takes for blanks and letters,
   and says that edits which tie in `seen` and slot apply in reverse order of field. It is fuzzed against the reference model.
2. Each address is hashed once. A page, which is an address and a hash, counts for the set that it names if that lists it, and otherwise for the first set in key order that does. Only its last mention in the set's steps is read. That bounds the work by the size of the state.
3. The set's floor is (`index`, 0), and its write is that of its record's cell. Its lists have the epoch's index. Unless it is ended, its sorted members become lists that add, with that stamp and the zero ID, each as long as fits 56 KiB, and at least one.
4. If a page is missing, a gap follows them. A `replace`, an `end` or a transfer removes it like any list.
5. In every cell of kind holding that has any, the rows of version 6's fields, and of `-set`, are dropped. The cell's stamps of those rows pass to one empty row `as-set-page`, as their highest, so no older change becomes fresh. Its write stays. A cell that this leaves with no value becomes a tombstone, as if dropped.

There is one implementation, on a `rules.Store`. The fast replay and workers stop at that index, build the trie, convert, and go on from it as from a saved result.
That, and each replica's pass over its records while writes wait, must be measured at 4 million records before it lands. Both are skipped if no such field was ever written.

An import chunk gets a fourth item: AS number, NAME, position and text. It adds a list with the stamp (0, 0) and the zero ID, if the number's holding is imported, the head's floor is (0, 0) and that list is not there. The head's write is the chunk's.
Before version 7 such a chunk is malformed. From it, a record's item is stored without version 6's fields.
A manifest of an earlier release that has sets is founded under version 6, and the first upkeep converts it.

| Program of 0.11.0 | Under version 7 | Step |
|---|---|---|
| `watch`, `history`, lookups of numbers, every other change | Work | |
| `route as-set show`, `remove`, `replace none` | Say that there is no such set, with status 1 | Upgrade before the adoption |
| `route as-set add`, `replace` | Refused | Upgrade, and draft again |
| `lookup` of an AS number | Shows no sets | Upgrade before the adoption |
| `transfer`, `change show` | Do not warn that selling an AS number ends its sets | The same |
| `change sign` of a large set | Does not compare the list's hashes with the pages that it shows. The leader's check of each page's signers stands in. | Upgrade |
| `record delete AS… --holding` | Leaves the sets, unless it is an order | Use `replace none` |
| `verify` of WHOIS and RDAP | Refuses the new wording | Upgrade |
| Audits, followers, exports | Stop at the version, as always | Upgrade first |

Commands keep drafting the old form for a registry that has not adopted version 7. `MovedAside` stays, for replaying version 6.

### Options that lost

| Option | Against it |
|---|---|
| Pages in the holder's oldest addresses, or moved by each sale | Still a place that no signer chose |
| More records under the AS number | Every lookup of it shows its bucket whole, and released clients reject a new kind of item |
| One value for the whole set | Each edit costs the set's size, so one key could slow a recovery as the square |
| A row for each member | Validity must parse members, a replacement is 200,000 writes to the trie, and it still needs pages to be one step |
| Pages shared between lists by their hash | Needs counts of references, and an honest list could rest on a page that a thief logged |
| Unsigned pages, as import chunks are | No ruling could remove a flood of them |
| One kind of waiting page | A contact's copy of an order has the order's ID, and would use up its pages |
| Pages that only time removes | One edit key could fill every replica |
| An order that does not prevail keeps its own stamp | It sorts before an earlier order that prevailed, and silently does nothing |
| A new upload evicts the last one | A held-back page then makes a saved list fail |
| Leave stored sets where they are until they are signed again | They would still end with other people's addresses, and signing again what one has read launders a forgery |

## 2. Overlooked writes

A threshold, a removal, a revocation and an order are never a `conflict`, so each can be saved over a write that its signer did not see. From version 7, whatever the operation, if the object's last write is another signer's, or has the signer 0, and lies at or after the change's own `seen`, the new write has the signer 0.
In admission 0 matches no key, so no later change passes as that write's pipeline. `rules.Overlooked`, which a new leader forgets, stays only for earlier versions.
A root now depends on the previous write, so the fast replay and workers must carry it exactly, and the generators must make such writes.

## 3. Markers

`record sync` guards a record by emptying `sync-marker`, or `sync-marker-N` if that has a value, and a full record has no room for the row. From version 7, an edit that only empties the first such field that has no value, at whole pieces, is neither `too-large` nor `too-many-parts`, and meets no limit of admission.
No measure changes. The gain to a forger is one row for each piece.

## Left out

| Bug | Why it needs no rules |
|---|---|
| `suspect-q102-sparse-allocations-are-refused` | The pool's record for an `available` row says nothing that an export cannot derive. The import can leave it out, and an allocation can delete a stored one. Every cure in the rules is worse: dropping a cut record loses what its holder wrote, and renaming its parts makes later edits depend on a forged sale. |
| `suspect-q07-sale-drops-an-uncounted-assignment` | The stamp is signed, so the leader can refuse. |
| Post-dated orders | Only a signer can know that a stamp is in the future. |
| Bindings that say "first key" or "custodian" | The signing commands check that by proofs. As a condition of validity it would let a thief's contact undo the trustees' order. |
| `pilot-new-custodian-falls-with-one-holder` | Commands draft one order for each enrolled holder, and `recover --member-key` must too. No version helps an order that is logged already. |
| `suspect-q59-deletion-stops-an-order` | An order to create the record cannot be stopped, and the refusal can draft it. See below for why an edit must not create. |
| A refused appointment that the log key logs; the handle `POOL` on another holder | An audit can list them, as it does a late order, in old logs too. |
| Verdicts that list n × n ranges (Q68) | Only a version could shorten them, but a later replay needs exactly those numbers. |
| The first false seal, for a member who reads `unauthorized` (Q10) | It belongs in the epoch's record or the notice, and changes no verdict. |
| What is left of `member-sale-drops-hidden-assignments`: `contact add` wipes the roles of a contact that a forgery hid | The log has them, so the notice can draft the grants. See below for why an addition must not merge. |
| A `void` that takes a stripped copy and spares a signed one | The trustees can `keep` the first copy, which gives the state that its signers meant. |

## What the attack changed

A model that had not designed it attacked the first form (78b956e4), by reading and by trying its premises under version 6. Another attacked the second (a382e809), by reading. Besides the mends above, four parts went:

| Part | Against it |
|---|---|
| Judging a bind-keys holder by holder | The log key could log an order that was refused and drafted again, and it would apply for exactly the holder that the trustees took out. One new fault byte also makes a whole list of verdicts unreadable to the `watch` of 0.11.0. |
| An order's edit creates an assignment | The trustees' remark on a forged assignment would keep it through the recovery. |
| Every add-contact merges | It revives additions that version 6 had superseded for good, and turns a demotion by 0.11.0 into nothing. A lost role can be given again, and a kept one can sell. |
| The pool's name as a condition of the version | A listing needs no version, and covers old logs. |

The second attack's mends are its own, but for when waiting pages go and what limits them. Nobody has attacked that rule yet.

## Order of work

1. The manual's pages on entries, rules and state. The reference model follows from those, by somebody who has not read the code.
2. `entry`, `rules` and `state`, with `rules.Version` still 6 for foundings and upkeeps.
3. The fast replay, workers and seals; generators of set changes and of an adoption in the test that every path agrees.
4. Readers and followers; commands; the importer, `reconcile` and exports; findings and notices.
5. Version 7 becomes the default last, with its stored data in `internal/e2e/formats`. Nothing of it lands before then unless it cannot be reached.
