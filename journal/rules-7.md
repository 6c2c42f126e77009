# Version 7 of the rules: the design

**State: designed, attacked three times, and built.** [Rules](../docs/spec/rules.md#as-sets), [entries](../docs/spec/entries.md#set-changes) and [state](../docs/spec/state.md) specify it, and this file gives the reasons. A version is kept for ever, so this one gathers every fix of the bug round that needs new rules. It adds no feature.
Logs of versions 1 to 6 keep their verdicts and roots.

| Part | Ends |
|---|---|
| [1. AS sets get a layer of their own](#1-as-sets) | `feeds-recovery-ends-an-innocent-set`, `suspect-q17-sale-ends-an-unrelated-set`, `feeds-order-on-a-set-is-outrun`, `suspect-q99-ended-sets-fill-an-as-number`, `feeds-restored-set-is-not-listed`, and every other fault of slots and pages; the small sets of a holder with two keys or no addresses (Q100); honest changes that are `too-large` (Q101) |
| [2. A write that overlooked another vouches for nothing](#2-overlooked-writes) | What is left of `member-own-change-hides-a-conflict`, after a change of leader |
| [3. A marker takes no room](#3-markers) | [sync-stuck-on-a-full-record](bugs/sync-stuck-on-a-full-record.md) (Q46) |
| [4. The registrar gives a set its short name](#4-short-names) | [dump-transfer-ends-an-imported-set-name](bugs/dump-transfer-ends-an-imported-set-name.md) |

A page that was logged under version 6 and then falls, or is sold, before the adoption still leaves its set incomplete. The findings must list each such set. The log has the page's text and the signed list its hash, so the notice can draft the whole replacement and launder nothing.

## 1. AS sets

**The missing fact.** A command picks *places* for a set (a slot, an address) and its *order* (a line `seen`) from a state that may be forged or stale, and signs them. Its signer means neither.
Under version 7 a set change is a function of the command's arguments and its stamp alone. It reads nothing from the state but who holds the AS number.

### Changes

A set change is an edit-record of an exact form. Validity never parses its text. Any other change that names `-set`, or gives a value to one of version 6's fields, in a record of kind holding is `superseded`.
So no state of version 7 has such a field, and a reader needs no version to tell the two forms apart.

It is an edit-record, and no new opcode, since `watch` and `history` of 0.11.0 pass over an entry that they cannot parse, and members' programs do not stop at new rules. A thief's change to a set would go unseen.
In this form they show it, and by *Field(NAME)* hold it to `routing-threshold`. Authority, expiry and `not-held` with its claims apply as to any edit.
A list change or `end` can be `too-few-keys`. A `page` cannot, since the list's signers approve its hash. One that admission would refuse for its `limit` is `too-large`. No other kind of irregular change applies.
One function, given the version of the entry's own epoch, says whether a record change is a set change. Nothing else may look at `-set`.

### State

A set has a head with a floor, lists in the order of their stamps, and pages that wait for their list change.

- A set change whose `seen` is below the adoption is `superseded`, even as an order. Version 6 may have taken the same bytes for an edit.
- A transfer raises each floor to the highest stamp that it removes, as for a dropped cell. So buying back restores nothing.
- Waiting pages that are no orders go when the floor reaches their stamp. So a short `replace` or an `end` frees what unfinished commands left.
- A head with no list, and a waiting page, expire as a record's tombstone does. They are in no proof, and such a head counts towards no limit. So ended names block nothing, and no command tidies.
- Every order that applies writes (`index`, 2⁶⁴ − 1), so its place depends on no other order. An order on one member kills no other.
  Only its own list or time removes an order's page, and no limit or floor refuses one, so no key can stop an order by way of its pages.
- A change writes only its own rows. Each row is removed once, by a scan that meets only rows to remove, and those of later orders. One ID takes effect at most twice, as a contact's change and as an order. So a replay is linear in the log.
  Heads with no list, and orders' pages, lie under prefixes of their own, so that a transfer never passes them.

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

A set may take 4 MiB, which is 300,000 members of ten digits or 30,000 edits. A removal may take it to 5 MiB, so that a full set can lose members.

A large list is its pages and then the list change, all with one stamp and the same signers. `change show` and `sign` refuse a list unless its file has a page for each hash. With `--out` they are a bundle, so two keys and orders get the whole size. The list is sent only once each page has a receipt for a copy with its own signers. The pending note and a notice's draft hold the pages too. Readers see the old set until the last entry, and the new one after it.
A command that is run again compares the verb, name and members with the change that it noted.

Of two changes with one `seen`, the drafters' clocks decide, as for fields. So a `replace` that was refused as a `conflict`, and that the log key logs later, can end a saved `add`. An audit lists as doubtful each that removes a list which was logged at or after its `seen`.

### Adoption

An epoch record that raises the version to 7 **converts** every stored set, as a fourth step. It is a rule, and not a change that somebody signs, since a signer would sign a forger's members too. A replay converts the legitimate state.

It uses version 6's own reader, which is thereby frozen: `TestTheConversionReadsWhatVersion6Read` pins it, and the manual gives its grammar. A copy in `rules` would have been a second statement of the same judgement.
A page counts for only one set, and is read once, which bounds the work by the size of the state. A missing page leaves a gap. The stamps of the dropped rows stay, so no older change becomes fresh.

There is one implementation, on a `rules.Store`. The fast replay and workers stop at that index, build the trie, convert, and go on from it as from a saved result.
Each replica passes over all its records once, while writes wait. With 4 million records that took 3.3 to 3.4 s, and 5.3 to 5.7 s with 30,000 sets of 50 members besides (three runs each, on a machine of 32 cores with a load average of about 300).

An import chunk gets a fourth item, for a list. `reconcile` replaces a set in one step, and keeps the old form for a registry that has not adopted version 7.
A manifest of an earlier release that has sets is founded under version 6, and the first upkeep converts it.

| Program of 0.11.0 | Under version 7 | Step |
|---|---|---|
| `watch`, `history`, lookups of numbers, every other change | Work | |
| `route as-set show`, `remove`, `replace none` | Say that there is no such set, with status 1 | Upgrade before the adoption |
| `route as-set add`, `replace` | Refused | Upgrade, and draft again |
| `lookup` of an AS number | Shows no sets | Upgrade before the adoption |
| `transfer`, `change show` | Do not warn that selling an AS number ends its sets | The same |
| `change sign` of a large set | Does not compare the list's hashes with the pages that it shows. The leader refuses a page that lacks the demanded keys, which stands in. | Upgrade |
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

A threshold, a removal, a revocation and an order are never a `conflict`, so each can be saved over a write that its signer did not see. From version 7, if a holder's or a contact's last write is another signer's, or has the signer 0, and lies at or after the change's own `seen`, the new write has the signer 0.
In admission 0 matches no key, so no later change passes as that write's pipeline. `rules.Overlooked`, which a new leader forgets, stays only for earlier versions.
Records do not need it: only an order is saved over an unseen write to one, and its stamp already keeps earlier drafts out. So the fast replay of records is as it was.

## 3. Markers

`record sync` guards a record by emptying `sync-marker`, or `sync-marker-N` if that has a value, and a full record has no room for the row. From version 7, an edit that only empties the first such field that has no value, at whole pieces, is neither `too-large` nor `too-many-parts`, and meets no limit of admission.
No measure changes. The gain to a forger is one row for each piece.

## 4. Short names

A sale drops `as-set-aliases` with its record, and only an import could write it. From version 7 any value counts, a value needs a registrar's key, and one without is an `unapproved-fact`. The conversion drops the values that did not count.
So `reconcile` writes the name again, whenever it was stopped. Letting the name outlive every sale lost: the buyer would own the filters of the seller's peers. No cure without a rule was found, since a state does not show who approved a field.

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

A third model, which then built it, attacked when waiting pages go and what limits them:

| Attack | Mend |
|---|---|
| A used page's row is gone, so anybody could send the signed page again, and fill its holder's room from the public log | A page must exceed the floor, and its list must not be there. An order's page writes a subject. A transfer raises the floor past the pages that it removes. |
| Pages are in no proof, and shared the limit with lists. So what a thief or a failed command left blocked every small change, and a full AS number could not send the pages to shrink a set | Lists and pages have a limit each |
| `end` was refused for a set with only pages, so nothing freed those of a first upload | It is admitted, and the refusal of a page names the set that has the most |
| An order's pages counted against a holder who cannot remove them | They count for nothing |
| One key of two could fill the room with pages | The leader refuses a page that lacks the demanded keys. So a page need not remember whether it had them. |

A claim on a page needs no lapse, since its list has expired by then. What is left: after 64 MiB of unfinished uploads, a holder must end or shorten a set, or wait for their expiry, before the next large change.
