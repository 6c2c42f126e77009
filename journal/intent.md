# What was asked for, and what was shown

## The problem

A recovery is many runs, and each worked out from other files what the earlier ones had meant. The ruling came from the draft, so it was lost [before there was one](bugs/recovery-resumed-fence-drops-the-ruling.md) and [once that was deleted](bugs/recovery-deleted-draft-revives-an-older-one.md).
What the trustees had read came from the last findings, so [any command that wrote findings](bugs/verdicts-keep-covers-what-rule-met.md) had shown them. Five fixes each excepted one more scene.

## What was chosen

Each fact is written when it happens, and by nothing else.

| Fact | File | Written by | Checked by |
|---|---|---|---|
| The last ruling given, and the last draft | `intent.json` | Each run, before anything can refuse it | `checkIntended`, before a record is drafted, taken up from a copy, or first signed |
| The irregular changes that somebody was sent to read | `irregular.json` | `cadastre audit`, and a `recover` that ends by asking about them | `WasShown`, for every change that `keep` is to cover |

A signature still fixes the latest draft, and a quorum any draft, since those trustees can sign no other.

## Options that lost

| Option | Against it |
|---|---|
| Take the kept ruling unasked (5fcf9d75) | It [brings back one that was withdrawn](bugs/recovery-withdrawn-ruling-comes-back.md). |
| Forget a ruling until a fence is drafted (up to 0.14.0) | It [certified a theft](bugs/recovery-forgets-the-tried-ruling.md). `tried-ruling.json` now covers that time, and audits too. |
| Let `keep` cover all in a directory with no findings | An intruder chooses what is logged after the audit. |
| Keep the roster and keys there too | Every trustee is shown the keys that a record changes. |
