# What 0.15.0 removed, and what it costs

## The problem

0.14.0 had 191,960 lines of product in 60 folders of `internal/`, and 52 known issues. A review found most bugs in small code that guessed what a person meant, or kept an old way alive.
It expected the cuts to remove about 4,000 lines, with the workers kept.

## Lines

The product has 192,521 lines at 31e1f71b: 10,857 went, and 11,418 came. **So it did not shrink.** The cuts gave about 3,400 lines, and the fixes, version 8 of the rules and the split of the recovery took them back.

| Cut | Net lines of its main commit |
|---|---|
| [`record sync`'s races and repairs](sync-settles-first.md) | -830 |
| [Drafting for rules 1 to 6, old programs and the one-step round](old-ways.md) | -1,036 in all |
| [Three shortcuts](fewer-shortcuts.md) | -573 |
| [Drafts in notices](drafts-on-request.md) | -524 |
| [Old wordings](wording-13.md) | -308 |
| [Grades of lapsed sales](lapsed-sales.md) | -135 |
| [`reconcile`'s guesses](reconcile-asks-who-is-who.md) | -56 |

The wrong guess was that a refusal is nearly free. A question needs a file, a parser and its messages, and [five steps](five-steps.md) with their own types took 477 lines more than one large type.
The manual grew too, from 66,700 words to 72,000.

## Known issues

Of 56 tests of known issues, 48 ended. They were fixed, became passing tests of a [limit](../docs/limits.md), moved to [old logs](../docs/spec/old-logs.md), or went with a cut. Each has its entry among the [bugs](bugs/README.md).
Eight stay: four that [no bound on wide changes](rules-8-model.md) could end safely, the cut behind the latest record, the voted round with no copy, the lone node's word, and updates past 2 s.
Testers of this release added four, so [the list](../KNOWN-ISSUES.md) has twelve.

## The folders

One commit, 345881f7, grouped `internal/` into `node`, `store`, `registry`, `crypto` and `base`, which left 13 entries. Folders go by job and not by layer, so `TestImportsRunOneWay` still lists the layers itself.
`replica`, `Archive` and `Client` are not split, and many files are still named for one fix.

## Speed

`cadastre-drill bench recover` ran in turn with d6a4d9b1, on 32 virtual AMD EPYC cores that ran nothing else. No run had a wrong verdict.

| Seconds | 0.14.0 | This release |
|---|---|---|
| 60 million changes, at 31e1f71b: to the first write | 8.14, 8.27, 8.20 | 8.06, 8.05, 7.73 |
| The warm-up before those | 8.08 | 9.71 |
| Until `recover` exits | 44.7, 19.3, 24.7 | 31.2, 21.9, 34.3 |
| 30 million, at ed2b7d59: to the first write | 5.37, 5.75, 4.91, 4.72 | 5.31, 5.19, 4.94, 5.30 |
| Until `recover` exits | 21.0, 13.3, 25.5, 19.8 | 22.6, 26.0, 20.9, 12.5 |

The first write is no later. The exit varies too much to compare. These histories have no keys with a range. Serving was not timed.

## The tests' time

`make test` took 12 minutes on two cores, from an empty build cache. Over half of that is compiling and linking: about 500 processor seconds for our own packages, 130 for 144 links, and 90 for all libraries.

| Tried | Gain by itself | Kept |
|---|---|---|
| `GOGC=600` for the compiler | A tenth of the compiling | Yes, as 400, and not for the tests themselves |
| No debugging information | A further tenth | No. `make build` could then not share the cache. |
| Leaving 153 tests of over a second to the slow tier | 270 of 620 seconds of running | Yes |
| Leaving most of the drill's packages to the slow tier | Not timed alone | Yes |

It now takes 9 min 47 s, in one run while the machine's other cores ran the whole suite. The aim of 8 minutes is not shown. Tests still call `time.Sleep` 187 times.
In the slow tier, the packages `recovery` and `replay` take 7 to 10 minutes each, so they now start first.

## The main job, and the old scripts

At 31e1f71b, `bench recover` ran on each of the 25 attacks, at 100,000 changes, with no workers and with two. None of the 50 runs had a wrong verdict.
There the recorder also upgraded a cluster of 0.14.0 with 40 witnesses in a storm, and took it through an upkeep and a robbery: 0 violations in 48,682 operations.

Of the 165 scripts of the bugs in 0.11.0, 145 passed at 9b4ad655. One shows the open bug of the lost site. The other 19 cannot set their scenes up:

| Scripts | Why | With the set-up changed |
|---|---|---|
| 5 | They found a registry with no mirrors | All pass with mirrors. |
| 3 | An import needs consent, or a list needs `AS` | All pass. |
| 4 | They fail on 0.14.0 too | |
| 4 | They write under old rules, or test a registry with no mirrors | Such a registry takes no changes. |
| 2 | They need drafts in notices, or tokens | Both were cut. |
| 1 | Its sale expires in 20 s, which a leader now refuses | Not run |
