# `reconcile` asks who is who

## The problem

A dump names its holders by ids that the delegated format promises only within one file. Up to 0.14.0, `reconcile` tried eleven pairings in turn, after the importer had decided by a threshold whether the ids were fresh.
Each pairing had been added for one bug, and five wrong results remained. [The worst](bugs/newcomer-reads-a-departed-holders-documents.md) gave a newcomer a departed holder's documents.

The missing fact is in no file. A fresh id and a sale that keeps its dates are [the same bytes](bugs/some-fresh-ids-count-as-sales.md). Only the old database's staff know which happened.

## The rule

`identity.go` links each of the dump's holders to those of the registry that have its key, its id, or one of its rows with that row's date. A link stands unasked only if it is by key, or by id with a kept row, and no name of either points elsewhere. Every other link is a question: are these two one holder?

| Choice | Taken | Why not the other |
|---|---|---|
| A file of renames, or of questions | Questions | Nobody knows that a rename is needed until something asks, and a reused id is no rename. |
| A flag that answers a kind, or a line in the file | A line, which covers only the listed questions | A flag would stay in the daily job, and be the old guess again. |
| Keep the old id, or follow the new | Follow it | The answer would be needed for ever, and exports would differ from the old database. The cost is in the last row of the next table. |
| Ask about a member's id | Only if a key points elsewhere | No dump changes a member, so the answer would change nothing. A member could otherwise stop every run by writing its `organisation`. |

An answer is tied to a hash of the registry's holder, and of the dump's id, key and dated rows. It leaves out the kind, and the holder's present name and rows, since a run that is cut short changes those.

The code that frees a moved handle and ends a moved key stays. It guesses nothing, and without it a claim of the reused id would still reach the departed holder.

## Real files

One local cluster, on a shared machine, so the times are rough. AFRINIC's file of 2024 lists AS37803 twice, and its `reserved` row was removed. After each of the runs that sent changes, another found none. AFRINIC's export then had exactly the file's rows.

| Registry, and then the dump | Questions | Changes |
|---|---|---|
| AFRINIC of 2024-10-16, the same | 0 | 0 |
| The same, then 2026-05-05 (566 days) | 13: 4 `new-id`, 9 `kept-date` | 5,510 in 3 s, answered `same` and `sold` |
| LACNIC's rows of 2021-07-28, the same | 0 | 0 |
| The same, then with its 467,667 objects | 0 | 467,662 |
| LACNIC with every id replaced | 13,085 `new-id` | not sent |
| AFRINIC of 2026 with every id replaced | 2,893 `new-id`, answered on one line | 12,626 in 6 s |

Those answers only exercise the program: we do not know the true ones. 0.14.0 took all 13 for sales, and planned 236 enrolments and 935 transfers, against 232 and 914.

Of 23 variants of a file of answers, as editors save them, 20 gave the same plan. One with colour codes and one with a NUL were refused for that, and an empty one asked again. The parser was fuzzed for half a million inputs.

## A wrong guess

An id first led only to the holder whose rows have it. A holder that came back for an id which another had had meanwhile was then never offered, and could only be enrolled anew. Departed holders of an id are now asked about too, if no link stands.

## Lines

The eleven pairings and `importer/fresh_ids.go` were about 280 lines. `identity.go` and `questions.go` are about 500, so this cut adds code. What it removes is every threshold and order of preference.
