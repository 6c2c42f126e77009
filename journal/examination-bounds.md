# Where an examination starts

## The problem

A trustee's check starts from a base or from saved progress, and may learn only from the replay that this start will not do. `examine` had 164 lines, and was retried by setting two flags on the `Auditor`,
in a fixed order. Scripts showed a check that needed the two in the other order and looped, and four screens that took a part of the log for the whole.

## The choice

- `coldstart.Job.Starts` stays the one pure function that ranks the starts.
- An `examination` is one attempt. It holds what its steps share, and its `bounds`: the first entry that it must replay, and whether progress may be used.
- `bounds.after` is a pure function of an attempt's error, and only tightens. One loop runs attempts until they stop changing, and widens the sources at most once in each of two ways. So it ends, whatever the order of the errors.
- What is taken from a start says what it covers. Progress is tried at all that the draft gives up. A base gives the number of the registrar's earlier actions. A file of dates has no gap.

## What lost, on paper

**Work out the start from the draft alone, and never retry.** With `"irregular": "void"` the start would then be the latest recovery's head, since only a replay finds the irregular changes. That can be the whole log,
where the retry goes back just to the first such change. It was feared that `void` could then undo a lapsed sale before the base, unseen. It cannot, since it
never takes a lapsed sale: `recover` refuses until the ruling names the sale, and a check starts before a named one. `TestVoidingTheIrregularUndoesNoLapsedSaleFromAnyStart` has the scene.

**Go back for every entry that a draft keeps.** That changes no root, and `recover` has already checked those entries before it proposes.

## The test

`TestATrusteeIsToldTheSameFromEveryStart` has one trustee check random drafts in turn, with random bases, its own stale progress, and a tile that is lost on the way. Who loses and gains, the irregular changes, the counts
and the refusal must equal those of a fresh check from entry 0. With each of three fixes taken out in turn (trying what is given up, kept entries before a base, and going back after starting afresh), it failed within its six seeds.
