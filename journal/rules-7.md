# Version 7 of the rules: the design

**State: designed, not built.** A version is kept for ever, so this one gathers every fix of the bug round that needs new rules. It adds no feature.
Logs of versions 1 to 6 keep their verdicts and roots.

| Part | Ends |
|---|---|
| [1. AS sets get a layer of their own](#1-as-sets) | `feeds-recovery-ends-an-innocent-set`, `suspect-q17-sale-ends-an-unrelated-set`, `feeds-order-on-a-set-is-outrun`, `suspect-q99-ended-sets-fill-an-as-number`, `feeds-restored-set-is-not-listed`, and every other fault of slots and pages; the small sets of a holder with two keys or no addresses (Q100); honest changes that are `too-large` (Q101) |
| [2. A bind-keys is judged holder by holder](#2-bindings) | `pilot-new-custodian-falls-with-one-holder` |
| [3. An order's edit needs no live cell](#3-an-orders-edit) | `suspect-q59-deletion-stops-an-order` |
| [4. A marker takes no room](#4-markers) | [sync-stuck-on-a-full-record](bugs/sync-stuck-on-a-full-record.md) (Q46) |
| [5. The pool's name](#5-the-pools-name) | What a hostile leader can still do of `reader-thief-takes-the-name-pool` |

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

NAME has at most 200 bytes, and begins with `AS`, the record's AS number in its shortest decimal form, and a colon. A change's **text** is its `members-` values joined by newlines, and a page's hash is the SHA-256 of its text.
Validity never parses a text. Under version 7, any other record change that names `-set`, or that gives a value to one of version 6's fields for sets, edits and pages in a record of kind holding, is `superseded` at every number.
So no state of version 7 has such a field, and a reader needs no version to tell the two forms apart. `as-set-aliases` stays as it is.

It is an edit-record, and no new opcode, since `watch` and `history` of 0.11.0 pass over an entry that they cannot parse, and members' programs do not stop at new rules. A thief's change to a set would go unseen.
In this form they show it, and by *Field(NAME)* hold it to `routing-threshold`. Authority, expiry, `not-held` with its claims, `too-few-keys` and `breaks-custody` apply as to any edit. No other kind of irregular change does.
One function, given the version, says whether a record change is a set change. Nothing else may look at `-set`.

### State

| For each | Holds |
|---|---|
| AS number and NAME | a **head**: a floor, and the write of the last change applied; or nothing, which has the floor (0, 0) |
| AS number, NAME, stamp, change's ID and position | a **list**: the verb and a text |
| AS number, a list change's ID and a hash | a **waiting page**: a stamp and a text |

| Change | Conditions, in this order | Effect |
|---|---|---|
| `page` | the holder holds the AS number (`not-held`) | the page waits, with the higher of its own stamp and the one that it had |
| `add`, `remove` | the stamp exceeds the floor, and the set has no list with this stamp and ID (`superseded`); `not-held`; each of its pages waits for this ID (`no-record`) | adds one list for its text, or one for each page, which then waits no more |
| `replace`, `end` | the stamp exceeds the floor (`superseded`); the same two | the floor takes the stamp, and every list whose stamp is not higher goes; a `replace` then adds its lists in the same way |

- A **transfer** removes every list of the AS numbers that it moves, whatever it keeps. Each such head's floor becomes the highest of the floor and its lists' stamps, as for a dropped cell. So buying back restores nothing.
- A head with no list, and a waiting page, **expire** as a record's tombstone does, by the floor and by the stamp. They are in no proof and count towards no limit. So ended names and abandoned uploads block nothing, and no command tidies.
- A skipped `page` **claims** that its page waits. Such claims account for a list change's `no-record` if they cover every page that it lacked.
- **Rank.** An order that is a list change or an `end` writes the one subject set (pool, AS number, NAME), and has no further rival. So it takes the stamp (`index`, 2⁶⁴ − 1) or fails. A `page` has no rivals.
  Nothing but its own list change or time removes a waiting page, so no key can stop an order by way of its pages.
- **Cost.** A change writes only its own rows. Each row is removed once, by a scan of a range of keys that meets only rows to remove. So a replay is linear in the log. Heads with no list lie under another prefix than live ones, so that a transfer never passes them.

| First byte of the key | Rest | Value |
|---|---|---|
| A0 | AS number, SHA-256 of NAME | a head that has lists: NAME, floor, write, and the bytes of its lists |
| A1 | the same | a head that has none: floor and write |
| A2 | the same, then uint64 seen and seq, ID, and a uint32 position | a list |
| A3 | AS number, ID, hash | a waiting page |
| A4 | uint64 period, then a key of A1 or A3 | empty: the index by which those expire |

### Reading

A set's members are the fold of its lists in the order of their keys. A list that does not parse whole counts for nothing, and nor does a set whose NAME is not in its one spelling. The leader refuses both.
A set exists if it has a list that is no `remove`.

The new queries are `sets:AS64496`, a page of heads, and `set:NAME`, the head and a page of its lists. A page of lists ends past 4 MiB, counting 128 bytes more for each, so a set within the limit is one proof at one checkpoint.
For a larger one each page shows the head, and the client starts again if the head's write changes. A query for numbers reads what it did, so the proofs that 0.11.0 checks do not change.
`lookup`, WHOIS and RDAP show the sets of an AS number from these queries at the same checkpoint, in a new wording; as today they list the members only of small sets. No older wording is accepted under version 7.

### Admission

| Code | Refuses |
|---|---|
| `conflict` | a list change or `end`, other than an order, if the head's write is at or after its `seen` |
| `bad-value` | a name or text that would not count; a set of the pool |
| `no-record` | a `remove` or `end` of a set that has no list, unless it is an order |
| `limit` | unless it is an order: an `add` or `replace` that leaves the set over 4 MiB, counted as a page is. That is 300,000 members of ten digits, or 30,000 edits. Never a `remove`. |
| `rules-version` | a set change before version 7; a value in one of version 6's fields from version 7, with the advice to upgrade |

A large list is its pages and then the list change, all with one `seen` and the same signers. With `--out` they are a bundle, so two keys and orders get the whole size. Readers see the old set until the last entry, and the new one after it.
A command that is run again compares the verb, name and members with the change that it noted.

### Adoption

An epoch record that raises the version to 7 **converts** every stored set, as a fourth step. It is a rule, and not a change that somebody signs, since a signer would sign a forger's members too. A replay converts the legitimate state.

1. For each record of one AS number, take the sets that version 6's reader counts. The manual gives that grammar in full, and the reader is frozen.
2. A page counts only for the set that it names, and only at its last mention in the set's steps. That bounds the work by the size of the state.
3. The set's floor is (`index`, 0). Unless it is ended, its sorted members become `replace` lists with that stamp and the zero ID, each as long as fits 56 KiB.
4. If a page is missing, the set keeps the other members, and its head is marked *incomplete* until a `replace` or `end`. Readers treat it as they do such a set under version 6, and can now list what is left.
5. In every cell of kind holding, each of version 6's fields is emptied and keeps its stamp. A cell that this leaves with no value becomes a tombstone, as if dropped.

There is one implementation, on a `rules.Store`. The fast replay and workers stop at that index, build the trie, convert, and go on from it as from a saved result.

An import chunk gets a fourth item: AS number, NAME, position and text, which adds a `replace` list with the stamp (0, 0) and the zero ID, unless the head's floor is higher or that list is there. Before version 7 such a chunk is malformed.
A manifest of an earlier release that has sets is founded under version 6, and the first upkeep converts it.

| Program of 0.11.0 | Under version 7 | Step |
|---|---|---|
| `watch`, `history`, lookups of numbers, every other change | Work | |
| `route as-set show` | Says that there is no such set, with status 1 | Upgrade |
| `route as-set add`, `remove`, `replace` | Refused | Upgrade, and draft again |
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
| A new upload evicts the last one | A held-back page then makes a saved list fail |
| Leave stored sets where they are until they are signed again | They would still end with other people's addresses, and signing again what one has read launders a forgery |

## 2. Bindings

From version 7, the bindings of each holder in a bind-keys are judged as a bind-keys of their own, with the same index, stamp and signers, on the state before the change. That goes for authority, rank and conditions.
Faults 1 to 5, and too few trustees, still fail the whole. If some holders fail and others do not, the change is **partly applied**.

- Its fault is that of the first failed holder whose fault is not `superseded`, or else `superseded`. Claims must account for every failed holder that is not `superseded`, as for numbers.
- It leaves claims and shadows only for the failed holders, and ends claims only for the others.
- Its verdict lists the positions of the failed holders' first bindings. In the quarantine root the fault byte then has 128 added, and `list(uint)` follows the links. Other verdicts keep their bytes.
- A later replay judges only the holders that the earlier quarantine applied.
- The leader still refuses one that is not valid for every holder.

No other change has this fault. A transfer names two holders and needs both.

## 3. An order's edit

From version 7, an edit-record that is a prevailing order needs no live cell, whatever the record's kind. Where there is none it acts as a create-record with its fields, unless none of them has a value: it then leaves a tombstone with its stamp.
The leader admits it.

## 4. Markers

`record sync` guards a record by emptying one fixed field, and a full record has no room for that row. From version 7, a table is measured without the row of that field while it is empty, in `too-large` and in admission alike. The gain to a forger is one row.

## 5. The pool's name

From version 7, it is `taken-handle` to give any other holder the handle `POOL`, in any case, and `bad-handle` to give the pool another.

## Left out

| Bug | Why it needs no rules |
|---|---|
| `suspect-q102-sparse-allocations-are-refused` | The pool's record for an `available` row says nothing that an export cannot derive. The import can leave it out, and an allocation can delete a stored one. Every cure in the rules is worse: dropping a cut record loses what its holder wrote, and renaming its parts makes later edits depend on a forged sale. |
| `suspect-q07-sale-drops-an-uncounted-assignment` | The stamp is signed, so the leader can refuse. |
| Post-dated orders | Only a signer can know that a stamp is in the future. |
| Bindings that say "first key" or "custodian" | The signing commands check that by proofs. As a condition of validity it would let a thief's contact undo the trustees' order. |
| A `void` that takes a stripped copy and spares a signed one | The trustees can `keep` the first copy, which gives the state that its signers meant. |

## Order of work

1. The manual's pages on entries, rules and state. The reference model follows from those, by somebody who has not read the code.
2. `entry`, `rules` and `state`, with `rules.Version` still 6 for foundings and upkeeps.
3. The fast replay, workers and seals; generators of set changes and of an adoption in the test that every path agrees.
4. Readers and followers; commands; the importer, `reconcile` and exports; findings and notices.
5. Version 7 becomes the default last, with its stored data in `internal/e2e/formats`. Nothing of it lands before then unless it cannot be reached.
