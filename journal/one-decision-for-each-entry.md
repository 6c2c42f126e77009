# One decision for each entry of a ruling

## The problem

Rulings had the most bugs for their size: 43 in 2,212 lines, and 15 of those were found while testing a fix. Three more showed in 0.14.0. A step of `rule` that was repeated, as the manual says, voided a change that the trustees had excepted. The same command, run again, ruled another holder's key stolen. And its list of questions named the key that signed a dispute as the signer of the disputed entry.

The first two have one cause: what a step wrote depended on the ruling that the last step had left. A dispute's voids were worked out afresh each time, and a draft could have one entry under `except`, `disowned` and `void` at once. A handle was looked up in the state under the ruling so far.

## The design

- `Draft.Decisions` gives each entry one decision, keep or void. The trustees' flags replace a decision or are refused. A dispute never reverses one.
- `Statements.Amend` is the one place that orders the sources: the flags, certified exceptions, what is disowned, what is confirmed.
- Where a dispute says the opposite of an earlier step, nothing can tell which is right: the trustees may have overruled the holder, or the holder may have corrected itself. `rule` keeps the ruling, exits 6, and names the flag for each case.
- Whatever writes a ruling takes a key only by its digits. `keysRuledOut` is gone.

A seeded test runs 48 random steps of flags and accepted disputes on a real registry, and each of them twice. On the old code it found an entry that both stood and fell at the tenth step.

## Options

| Option | Why not |
|---|---|
| Let `--except` remove a void | An exception says only that one key's signature is genuine. To except all the registrar's genuine approvals would have brought back a coerced sale that it approved. So `rule` refuses, and `explain --rule except` leaves that entry out and says so. |
| Record who made each decision, and let a dispute reverse another dispute's | A thief's accepted confirmation and the owner's correction look alike in either order. It is one more fact to keep true when the file is edited. |
| Let no dispute move a start that the ruling has | A holder who finds that the theft began earlier sends a second dispute, and the manual's steps take that today. |

## A wrong guess

Decisions on entries did not end the kind. `--stolen KEY@LATER` overruled a dispute's start, and the next step with that dispute moved it back, with status 0. The missing fact is that the trustees chose the later start. The file now notes that as `postponed`.

## What did not change

The ruling that the trustees sign, and its replay. A file of an earlier release that names an entry twice resolves as before: the void counts.
