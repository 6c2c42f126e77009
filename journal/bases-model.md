# A second verifier of bases

A base's bytes are signed, and fixed for ever once released. Until now only the program that writes them had read them, so nothing showed that [the specification](../docs/spec/bases.md) was enough, or that the bytes depend on the log and the records alone.

## Method

The reference model now computes a base's description and its three streams (`base.go`, `carry.go`, `facts.go`). They were written from the documents and the packages' exported comments, without reading the implementation.
`TestBasesDoNotDiffer` compares the description's text, which has the hash of every piece, at about five sizes of each history. Two of those are beside a head or a reach.

The product makes each base in several ways, since the way must leave no trace: alone, on a replay's way with or without seals and expiries, with workers, from an earlier base, and under a draft, from nothing or from a saved audit.
The model keeps the entries that a recovery gives up. So it derives the verdicts that were certified before the loss, where the product must be given them.

The existing histories cover all eight versions, rulings, imports and the irregular kinds. They set flag 2 in 6 remarks of 1,320 bases, and have few facts or orders on custody, so `remarks_test.go` adds three short kinds of history.

## What differed

No difference was a fault in the product's bytes. The documents were wrong or silent, and are mended.

| The documents said | The product does | Why the product is right |
|---|---|---|
| Flag 8 holds from version 4 | From version 3, and not for set changes | A late order can undo one of version 3, and never a set change. The documents' carry would have lost late orders. |
| The count has rows for the holders in the state | Also for any that an applied chunk names | A chunk can name a holding's holder before that exists. It has no verdict, so only the row can bring its count to a later base. |
| A bind-keys that replaces contacts is a repair | Any with the zero key, even before version 3 | A needless repair ends no claim, and the test needs no state. |
| Orders are not to review | A set-details that its own key and the trustees signed is | The rules give it that key's authority. |
| Flag 2 is for any list logged after the draft | Not for imported lists | Either would do. Only a change whose `seen` is before the import's chunk can tell them apart. |
| Any late transfer makes a chosen country a false claim | Not an order | Orders are the trustees' own act, and regular throughout the rules. |
| A fact is repeated "but for case and blanks" | Only blanks at its ends, and by case folding | It errs towards listing a change, on which people then decide. |

Other parts could not be written from the documents at all: the kinds' numbers, `takes-custody`, whether flag 16 follows a theft's `from` and exceptions (it does), and whether flag 4 covers the pool (no) and a removal (yes).
The first guesses agreed, and are now in the text. One guess was wrong by the text as it stood: a holder that only has the handle as its organisation's key is no rival.

## Does the test see them?

Eleven small mutations of the model, each at a condition that was guessed or mended, were run on 40 to 150 histories of the kind that concerns it. Nine failed. The two that passed were on a country that a later transfer shows false, which the histories met too seldom.
With every other one of those free of records, both fail. Several of the eleven need more seeds than the 27 of an ordinary run, so use `-model.scale 40` after a change to remarks.

That run, from seed 1000, compared 6,003 bases of 1,080 histories, with no difference. An ordinary run takes about 10 CPU seconds.

## Not compared

- A record that adopts a quarantine. The model has none.
- The registry's digest and the tree's root, which both sides are given. So is each record's reach, which is compared apart, on real recoveries.
- Compression, folders and the mirrors' calls.
- A base from a saved result that read an entry which the draft gives up. `replay` failed with `ErrGap` in seven such histories, and made no false base. The test no longer offers it one.

Flag 1 and a taken handle compare text by Unicode's case tables, as the state's index of handles already does. Both implementations take those from Go, so no comparison would see a later Go give a rare letter another case.
`TestLetterCaseIsStillThatOfUnicode15` fails under such a Go. The tables are not frozen in the product yet.
