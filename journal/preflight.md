# One trial before the fence

## The problem

Six finds had one shape: after the fence, one party made something that another's parser refused. The limits were a draft's 32 MiB, the chain's 32 MiB, a commander's letter of 8 MiB, a trustee's of 64 KiB, and a proposal's one spelling. Each maker had its own estimate or none. A recovery measured a lower bound on its ruling, and an upkeep measured nothing.

## What was chosen

Package `preflight` makes the largest record that a proposal could lead to, with every trustee's signature and every cosigner's answer on a branch of its own. It gives the chain with that record to `trust.ParseBundle`, and the letter to `board.ParseCall`. The filler is random, so it deflates no better than real hashes.

A refusal only helps if the thing can still be done. So each part that the log or the roster could swell now has a bound, or a way round:

| Part | Before | Now |
|---|---|---|
| Verdicts in a briefing | 50,000, of any width | 2.5 MiB, and then only their count |
| Holders' proofs in a briefing | no bound | 256 KiB, and then holders are shown by identity |
| The note in a trustee's reply | every cosignature | one cosignature, past 48 KiB |
| An order on members' keys | always with the record | with the record if it fits, and otherwise after the opening |
| A trustee's letter | 64 KiB | 2 MiB |
| The chain | an upkeep could fill it | an upkeep leaves room for three recoveries |

With these, the largest letter of a recovery with 1,000 witnesses of the longest names fits the mailbox. Where it might not, as with 4,000, the commander is told before the fence to have a way for files. That is no refusal, since the real record is nearly always far smaller, and files work.

Once writes are stopped, only the real record is tried. A guess must not keep them stopped.

## Options that lost

- **Refuse many member keys before the fence.** The proofs that make an order large are not known until the fence, since an intruder can swell a bucket up to then. A way round was needed anyway, and it makes the refusal needless.
- **Send only the checkpoint's time, unsigned.** One hostile trustee could then make all others seem to lag, in a registry that has stopped.
- **Post an order's signatures in pages.** It would work with earlier mirrors, but the commander would have to collect pages across runs. A larger limit with a short letter to fall back on is far simpler.

## A wrong guess

The empty `give_up` seemed to need only an `IsZero` method. The seeded test of odd rulings then failed on `{"stolen": []}`, for the same reason one level up.

## Not tried before the fence

An upkeep's ending, of up to 20 MiB, is known only from the answers. If its letter is too large, the commander says to pass the record by hand.
