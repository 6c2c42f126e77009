# Deciding by every verdict

## The problem

The findings list at most 262,144 verdicts, with an equal share for each kind. The shares were meant to keep junk from crowding out a forgery. But the intruder picks the forgery's kind, and one
signature buys any number of copies. Four scripts showed a lead, a warning or a mark that went missing so. Nine places decided something by that list.

## The choice

Only printers may range over the list. `Findings.Judged` and `Findings.Every` walk the ledger, one verdict at a time, and take a listed change as it is. Without a flood they are a loop over the list.

Three things had been known only of listed changes:

| What | Where it is now | Bounded by |
|---|---|---|
| That a voided change is a proven forgery, or an earlier recovery's | `marks`: a byte for each verdict, deflated | the ledger |
| Which keys signed | `unlisted_keys`: the first 10,000, and all that any holder has or had | the state |
| Who gained or dealt | `harms`, which had only victims | the state |

## What lost, on paper

- **A cleverer list,** with shares by signer or by party. Whatever the classes are, the intruder can fill the one that its forgery is in.
- **The marks in the ledger's lines.** The replay writes those before the replay without the ruling has proven anything, and saved progress and bases share their form.
- **A file of their own.** It would need binding to the findings, and moving with them. A key in the findings is covered by their checksum.
- **Exact amounts for every holder.** Ranges can grow as the square of the transfers, which is why `Impact` has a limit. An intruder could pass that limit with junk, and blind the leads again.

## A wrong guess

The first rule for "gained" was that the seller counts as robbed. The seeded test, which caps the list at two, refuted that at seed 107: a seller that has received any fallen transfer is not always
counted as robbed. So `harms` keeps up to 64 of the ranges that each holder received, and a buyer has gained unless those cover what it got. With that, 700 seeds lose no lead. CI runs 120.
