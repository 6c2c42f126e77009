# Attack on imports, exports and saved answers, before 0.15.0

A model that had not written these parts used them on the real programs, beside 0.14.0's.

## Found and mended

| What | Before | After |
|---|---|---|
| The search for phone numbers ran one regular expression over each value with seven digits. | A test with long remarks took 54 s, and 1 s without the search. | 1.9 s. The expression is now the test's reference. |
| `verify` searched an old proof's parts within a budget of bytes, and an empty part cost only 4. | A hostile file of 14 MB took 63 s, and one of 54 MB took 256 s. | 0.3 s, and 0.9 s with real parts as padding. A try costs 128 bytes more, there are 8 passes, and no list of parts is built. |
| Setting the pool's `source` gave an export an `organisation` for the pool, which an import made a holder. | One holder too many | None |

The first scanner for phone numbers still took 12 s, since it started again at each group of an address. It now skips those.
The new checks had also made LACNIC's files about 6% slower to import. Two searches that decided nothing now pay for them: in five pairs of runs on a busy machine, 5.4 to 6.3 s against 5.6 to 6.1 s for 0.14.0. The peak of memory is 335 MB, up from 300.

Of 24 conditions that were taken out of the importer one at a time, 6 failed no test: sets of another source, a deleted object joined to a live one, two lists of providers,
and three of the reasons for which a wide free row keeps its record. Each has a test now.

## Found to hold

- No altered answer was proven: text and proofs of different requests, parts left out or added, and text before, between and after answers. A request with control characters is printed escaped.
  Of 28 answers from 0.14.0, 17 are proven and 11 undecided, mostly WHOIS objects with an imported `source`, and domains.
- A registry that 0.14.0 founded on AFRINIC's file loses 3,366 records of free rows in its next `reconcile`, with no flag, and both releases then export the same rows as before.
  0.14.0's manifest is read, and its export gives the manifest of the original file.
- An export with providers, sets, routes and domains imports to the same manifest, and reconciles with no change.
- `reconcile` stops at invalid routes, deleted objects and other sources as `import` does. `--merger` marks its entry, and refuses any other.
- The old scene of a cut dump still deletes nothing, once its founding is given `unmarked-end`.

## Left as it is

- Free rows without records are never joined or split, so an export's free rows drift from the old database's. The numbers are the same. To join them in the export would change files that have two such rows side by side.
- A dump that was cut to 100 objects or fewer is not questioned.
- `import` stores `country: UK` and `reconcile` a remark. Both ask first, readers see a remark either way, and `reconcile` keeps an imported one when it edits the record.
- WHOIS and an export name different sources for routes until the pool has a `source`.

Mended afterwards: one network of another source, inside a holder's numbers, made all routes of that source the registry's own. The import now asks which sources are (`TestOneNetworkOfAnotherSourceDoesNotMakeItsRoutesCount`).
