# What can bound wide changes

## Problem

Five open bugs came from changes that cost far more than their size. Each was to get a bound that depends only on the log, with no stored verdict or root changed.
Two did: [small cuts](bugs/flood-of-uncounted-cuts-kills-a-scan.md) and [a draft's seals](bugs/draft-leaves-seals-for-good.md). Three stay open, and so does a caveat on lost entries.

## Measurement

A holder has n scattered addresses, and n sales each name all of them. Either all go the same way, or they go back and forth. This is `RunWithin` with an ample allowance, once each, on a busy machine.

| n | Holdings read, in both | One way: ranges in verdicts; seconds | Back and forth: ranges; bytes of verdicts; seconds |
|---|---|---|---|
| 250 | 125,000 | 250; 0.04 | 62,500; 0.6 MB; 0.28 |
| 500 | 500,000 | 500; 0.07 | 250,000; 2.3 MB; 1.4 |
| 1,000 | 2,000,000 | 1,000; 0.29 | 1,000,000; 9.0 MB; 5.6 |

## Verdicts that grow as the square

No bound exists while roots stay as they are. The quarantine root hashes each verdict's bytes, and each verdict has its own index and ID, so no two share a hash: whoever checks a root hashes those 9 MB, and
four times as much for twice the entries. A cap and a hash in place of the list were [built or examined before](bugs/known-k4-wide-changes-over-many-claims.md), and each changes what a later recovery keeps. The way out stays a ruling that voids the changes.

## Voided wide changes that are tried

They have a bound from the log alone, the [allowance](counted-allowance.md). The open test asks for far less: that a voided sale not read the holdings that it names.

| Option | Outcome |
|---|---|
| Index holdings by holder, or remember that a sale moved nothing | Not built. It would pass the test, whose sales go one way, and fix nothing: back and forth, each sale really moves n holdings, and takes 19 times as long. |
| A smaller allowance | [Built before](bugs/replay-ruling-does-not-spare-wide-transfers.md), and reverted. |
| Try them [beside the first replay](ruling-fork.md) | Built. The second replay no longer adds a reading of the log, but the first waits for it, up to the same allowance. |
| Keep the second replay's state and count from an audit before the fence | [Built](prepared-directory.md). Wide changes within the allowance are now tried before the fence, and once for all rulings of one reach. A replay that is given up is still repeated if the log has grown. |

**An exact list is as hard as finding a graph's triangles.** Give each vertex an address, and a record over all the addresses. A thief writes each record at its vertex's neighbours.
Then, for each vertex, it sells the neighbours' addresses to an accomplice, who edits each neighbour's record and sells them back. Such an edit takes effect only at a common neighbour.
Last comes one honest write to each record, signed before the edits. The ruling voids all the thief's changes, so its own replay is linear. Without it, an honest write is superseded somewhere exactly if its vertex is in a triangle.

So a log of 8 entries for each edge has the triangles' vertices as its list of revived changes. `TestTheRevivedChangesCanBeAGraphsTriangles` runs that on the real rules. No method is known that finds triangles in time near the number of edges, and an exact list in time near the log's length would be one.
That is a reduction to an open problem, and not a proof of a lower bound. It does leave room for a structure that makes sales alone cheap, which would pass the open test and bound nothing.

## Honest changes that are listed with the forgeries

This is the other side of the same allowance: whatever is not tried must be listed. With any finite allowance, an intruder who logs enough sales back and forth passes it, so the only cure is an exact method within the allowance, which would find triangles as quickly.
A list from marks on what fell, with no second replay, was worked out on paper. It misses five kinds of forgery, which are now `TestEveryKindOfRevivalIsListedFromWhereTheRulingBegins`.

**Can a revived change be left off that list?** We went through all that a change's outcome reads: holdings, cells, stamps, the subjects of orders, marks and imports. [Two kinds could be](bugs/untried-list-misses-an-order.md), both through an order's rank, and are fixed.
150 random histories, with four rulings each, showed no other. Nor had they shown those two, so that is weak evidence.
What remains is announced. The list stops at 262,144 and then says "or more", and a recovery is refused until each change is decided, or each trustee gives `--revive-untried`.

## Seals

This is the least allowance of bytes for a chunk, to within a tenth, with which all its seals are checked.

| n | Records in one bucket, each sealed | Sales under one record, each sealed | The same, with one seal at the end | Pieces that a plain replay reads for those sales | The same, with an edit of that record before each |
|---|---|---|---|---|---|
| 250 | 1.0 MB | 4.3 MB | 4.3 MB | 500 | 125,222 |
| 500 | 4.3 MB | 16 MB | 16 MB | 1,000 | 500,472 |
| 1,000 | 18 MB | 68 MB | 68 MB | 2,000 | 2,036,082 |

**With a seal after each, no bound exists while roots stay as they are.** A bucket is one value under SHA-256, and a change at its start leaves no block to reuse. So n seals are n hashes of n items, and to pass over any may pass over the one false seal.
A tree inside each bucket would change every root and proof. [An earlier bound](bugs/honest-sales-hide-a-false-seal.md) hid a false seal, so a plain audit stops and exits 6, and a scan goes on while the seals are true.

**With no seal between them, the cuts could be put off** until the next one, as the shards of a plain replay do. That was not built. The last column shows why: the same keys can edit the record between the sales, and then every replay takes n × n.
An honest leader seals each batch and keeps a record's parts within 128 KiB, so it would gain nothing. It is an accepted limit: `TestTrueSealsOverOneBucketAreLeftUncheckedAndNotCalledFalse`.

## A trustee who needs `--revive-untried` where the recovery did not

With every entry at hand this cannot happen, since all machines count alike. After a loss it can: only progress from before the loss shows what the lost entries kept out.

| Option | Outcome |
|---|---|
| Put the operator's list in the record or its briefing | The trustee could not check it. A log whose lost entry removed a key, and one whose lost entry did not, differ only in hashes that nobody can open. It would be the waiver under another name. |
| Send the operator's state, if a seal has its root | The intruder could seal any state. |
| Have the operator waive too, whatever its progress | All would agree, and the one exact list would be lost among honest changes. |
| **Say so early, and say what spares it** | Chosen. The audit or recovery that goes by such progress warns of it, and a trustee's refusal asks first for a directory from before the loss. `TestATrusteesOwnProgressFromBeforeALossSparesTheWaiver`. |
