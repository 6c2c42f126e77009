# Version 7 of the rules: the design

**State: designed, attacked and revised, and not built.** A version is kept for ever, so this one gathers every fix of the bug round that needs new rules. It adds no feature.
Logs of versions 1 to 6 keep their verdicts and roots.

| Part | Ends |
|---|---|
| [1. AS sets get a layer of their own](#1-as-sets) | `feeds-recovery-ends-an-innocent-set`, `suspect-q17-sale-ends-an-unrelated-set`, `feeds-order-on-a-set-is-outrun`, `suspect-q99-ended-sets-fill-an-as-number`, `feeds-restored-set-is-not-listed`, and every other fault of slots and pages; the small sets of a holder with two keys or no addresses (Q100); honest changes that are `too-large` (Q101) |
| [2. A contact can be added by a merge](#2-contacts) | What is left of `member-sale-drops-hidden-assignments` |
| [3. A write that overlooked another vouches for nothing](#3-overlooked-writes) | What is left of `member-own-change-hides-a-conflict`, after a change of leader |
| [4. A marker takes no room](#4-markers) | [sync-stuck-on-a-full-record](bugs/sync-stuck-on-a-full-record.md) (Q46) |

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
| AS number, NAME, stamp, change's ID and position from 0 | a **list**: a verb (1 adds, 2 removes, 3 is a gap), the index of its entry, and a text |
| AS number; NAME, a list change's ID and a hash; the page's own ID, and whether it is an order | a **waiting page**: a stamp and a text |

| Change | Conditions, in this order | Effect |
|---|---|---|
| `page` | its own row is not there (`superseded`); the holder holds the AS number (`not-held`) | adds that row |
| `add`, `remove` | the stamp exceeds the floor, and the set has no list with this stamp and ID (`superseded`); `not-held`; each of its hashes has some waiting page for this NAME and ID (`no-record`) | adds one list for its text, or one for each page |
| `replace`, `end` | the stamp exceeds the floor (`superseded`); the same two | the floor takes the stamp, and every list whose stamp is not higher goes; a `replace` then acts as an `add`, with one empty list if it has no text |

- A **transfer** removes every list of the AS numbers that it moves, whatever it keeps. Each such head's floor becomes the highest of the floor and its lists' stamps, as for a dropped cell. So buying back restores nothing. The head's write stays, and so do waiting pages.
- A head with no list, and a waiting page, **expire** as a record's tombstone does, by the floor and by the stamp. They are in no proof and count towards no limit. So ended names and abandoned uploads block nothing, and no command tidies.
- A skipped `page` **claims** that its page waits. Such claims account for a list change's `no-record` if they cover every page that it lacked. They never lapse.
- **Rank.** An order that is a list change or an `end` writes the subject set (pool, AS number, NAME). An `add` or `remove` also writes change (H, ID), and has a transfer's exception: if it does not prevail and was not applied before,
  it is judged and applied with its own stamp. It then sorts before the later order, so an order on one member kills none on another. A `page` has no rivals.
  Only time removes a waiting page, and nobody's copy shuts out another's, so no key can stop an order by way of its pages.
- **Cost.** A change writes only its own rows. Each row is removed once, by a scan of a range of keys that meets only rows to remove. One ID takes effect at most twice, as a contact's change and as an order. So a replay is linear in the log. A large list's text is in the state a second time until its pages expire, which is never more than the last 2²² entries have. Heads with no list lie under another prefix than live ones, so that a transfer never passes them.

| First byte of the key | Rest | Value |
|---|---|---|
| A0 | AS number, SHA-256 of NAME | a head that has lists: NAME, floor, write, and its **size**: the bytes of their texts, and 128 for each |
| A1 | the same | a head that has none: floor and write |
| A2 | the same, then uint64 seen and seq, ID, and a uint32 position | a list |
| A3 | AS number, a hash of NAME, ID and the page's hash, a hash of the page's own ID and its flag | a waiting page |
| A4 | uint64 period, then a key of A1 or A3 | empty: the index by which those expire |

### Reading

A set's members begin as none. Each list, in the order of the keys, then adds or removes those of its text, which are parted by ASCII blanks and newlines and have their one spelling.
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
| `limit` | unless it is an order: an `add` or `replace` that leaves a size over 4 MiB, which is 300,000 members of ten digits or 30,000 edits; a `remove` that leaves one over 5 MiB |
| `rules-version` | a set change before version 7; a value in one of version 6's fields from version 7, with the advice to upgrade |

A large list is its pages and then the list change, all with one `seen` and the same signers. With `--out` they are a bundle, so two keys and orders get the whole size. The list is sent only once each page has a receipt for a copy with its own signers. The pending note and a notice's draft hold the pages too. Readers see the old set until the last entry, and the new one after it.
A command that is run again compares the verb, name and members with the change that it noted.

Of two changes with one `seen`, the drafters' clocks decide, as for fields. So a `replace` that was refused as a `conflict`, and that the log key logs later, can end a saved `add`. An audit lists as doubtful each that removes a list which was logged at or after its `seen`.

### Adoption

An epoch record that raises the version to 7 **converts** every stored set, as a fourth step. It is a rule, and not a change that somebody signs, since a signer would sign a forger's members too. A replay converts the legitimate state.

1. For each record of one AS number that a holder other than the pool holds, take the sets that version 6's reader counts. That reader is copied into `rules` and frozen. The manual lists the code points that it takes for blanks and letters,
   and says that edits which tie in `seen` and slot apply in reverse order of field. It is fuzzed against the reference model.
2. Each address is hashed once. A page, which is an address and a hash, counts for the set that it names if that lists it, and otherwise for the first set in key order that does. Only its last mention in the set's steps is read. That bounds the work by the size of the state.
3. The set's floor is (`index`, 0), and its write is that of its record's cell. Unless it is ended, its sorted members become lists that add, with that stamp and the zero ID, each as long as fits 56 KiB, and at least one.
4. If a page is missing, a gap follows them. A `replace`, an `end` or a transfer removes it like any list.
5. In every cell of kind holding, the rows of version 6's fields, and of `-set`, are dropped. The cell's stamps of those rows pass to one empty row `as-set-page`, as their highest, so no older change becomes fresh. A cell that this leaves with no value becomes a tombstone, as if dropped.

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
| `record delete AS… --holding` | Leaves the sets | Use `replace none` |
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
| A list change uses its pages up | A contact's copy of an order has the order's ID, and would use up its pages |
| A new upload evicts the last one | A held-back page then makes a saved list fail |
| Leave stored sets where they are until they are signed again | They would still end with other people's addresses, and signing again what one has read launders a forgery |

## 2. Contacts

`contact add` without `--replace` means "give this key these roles". If a forgery has hidden the contact, an add-contact also wipes its other roles and its details.

The bytes of an add-contact have no spare flag that 0.11.0 parses, and its `watch` must see every new contact. So from version 7 **every add-contact that is no order merges**: where the key is a live contact, it must be fresh only for the roles that it gives, and for the details if it gives any, and writes only those.
Elsewhere it is as before. It ends only the claims on what it gives. `--replace` drafts a bundle: the addition, and then a revocation of each other role, and of the details. An order and a bind-keys still replace.
The leader refuses, as `rules-version`, an addition that names fewer roles than the live contact has, or no details where it has some, unless the request says that it is a merge. So `contact add --replace` of 0.11.0 never seems to take a role away.

## 3. Overlooked writes

A threshold, a removal and a revocation are never a `conflict`, so each can be saved over a write that its signer did not see. From version 7, if the object's last write is another signer's, or has the signer 0, and lies at or after the change's `seen`, the new write has the signer 0.
No key's later change then passes as its own pipeline. That replaces `rules.Overlooked`, which a new leader forgets.

## 4. Markers

`record sync` guards a record by emptying `sync-marker`, or `sync-marker-N` if that has a value, and a full record has no room for the row. From version 7, a table is measured without its first empty row whose name begins so.
That goes for `too-large`, `too-many-parts` and every limit of admission. The gain to a forger is one row for each piece.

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
| A `void` that takes a stripped copy and spares a signed one | The trustees can `keep` the first copy, which gives the state that its signers meant. |

## What the attack changed

A model that had not designed it attacked the first form (78b956e4), by reading and by trying its premises under version 6. Besides the mends above, three parts went:

| Part | Against it |
|---|---|
| Judging a bind-keys holder by holder | The log key could log an order that was refused and drafted again, and it would apply for exactly the holder that the trustees took out. One new fault byte also makes a whole list of verdicts unreadable to the `watch` of 0.11.0. |
| An order's edit creates an assignment | The trustees' remark on a forged assignment would keep it through the recovery. |
| The pool's name as a condition of the version | A listing needs no version, and covers old logs. |

Parts 2 and 3 were added after that attack, and nobody has attacked them or the mends yet. That comes before they are built.

## Order of work

1. The manual's pages on entries, rules and state. The reference model follows from those, by somebody who has not read the code.
2. `entry`, `rules` and `state`, with `rules.Version` still 6 for foundings and upkeeps.
3. The fast replay, workers and seals; generators of set changes and of an adoption in the test that every path agrees.
4. Readers and followers; commands; the importer, `reconcile` and exports; findings and notices.
5. Version 7 becomes the default last, with its stored data in `internal/e2e/formats`. Nothing of it lands before then unless it cannot be reached.
