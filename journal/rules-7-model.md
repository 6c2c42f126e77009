# Version 7 of the rules against the reference model

A model that had read neither the implementation nor its design extended the [reference model](reference-model.md) from the manual. It read `go doc` only to connect the comparison.

The reference model now also computes the state root from [the state's format](../docs/spec/state.md). Overlooking changes only the writes of holders and contacts, which were not compared before, and the sizes and expiry rows of sets show only in the root.

## What was compared

- Random histories with set changes, pages, orders, held-back copies, transfers, expiry, late import chunks and rulings. Half of them begin under version 6. The tests run 10; 100 more were run once.
- Adoptions over random sets of version 6, with odd numbers, names, blanks and contested pages. The tests run 200; 3,000 more were run once.
- An adoption by a real recovery, with archives and witnesses.
- Scenes for markers, aliases, the limits on size, and the edges of the forms.

## What it found

No verdict and no state root differed, under any version.

**One bug in the code.** A replay did not list an edit of `as-set-aliases` without a registrar as `unapproved-fact` in any scene where the record was already there. A scene found it; the random histories had not. It was mended in 2aa1387a, before any release.
`TestNewAliasesNeedARegistrarInBoth` and `TestEvenThePoolsAliasesNeedARegistrar` failed before that. The first guess was wrong: that the code excepted the pool, and a value that is repeated.

**Four gaps in the manual.** The code agreed with the model's reading of each.

- Whether an order that is a set change can be a late order. It cannot.
- Which changes write a holder or a contact.
- That a transfer ends a holding's being imported, which the import of a list reads.
- It said that validity never reads a write, though overlooking and the conversion do.

## Not compared

Admission of set changes, the queries of sets, how readers make members of lists, swollen answers and false claims. Markers and the limits on size are met only in scenes, and no scene has a marker past `too-many-parts`.
