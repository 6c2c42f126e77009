# What cannot be fixed under old rules, or in an epoch of the old kind

These are the bugs of group A8. Each is ended for new entries by one upkeep, or by upgrading a member's program. This page is about what came before that.
Two were fixed in 0.13.0: the leader [refuses a late order](bugs/q8-late-order-passes-once-the-record-is-overwritten.md) (Q8), and an audit lists old changes that lack keys (most of Q32). We give up on the rest, for the reasons below.

## The old kind of epoch

**A last round that no quorum witnessed (Q19).** [Two runs](open-round.md#what-no-rule-can-decide) give the same answers and copies. The round was saved in one, and never witnessed in the other. Whatever a recovery does is wrong in one of them, and it takes the choice that loses nothing.

**A cut (Q1).** An [exhaustive model](vote-escrow-cosign.md#the-problem) of that protocol has 7,759 sets of answers, of 25,872, for which no head is right in every run that gives them. A recovery sees only the answers, so no rule can avoid a choice.
The missing fact is the escrowed note, which only the new kind of epoch makes. With no mirrors, the intruder holds every disk that has the entries, and can destroy them.

A registry could be moved to the new kind by force, but only the trustees can sign an epoch's record. The programs could only stop writes until they do. We first thought that worse than the risk, and [chose it](old-ways.md) in 0.15.0.

## Entries that do not say what their signer meant

In each row, two signers with opposite wishes log the same bytes after the same entries. A replay is a function of the log and the ruling, so it must wrong one of them.

| Row | The entry | One signer | The other |
|---|---|---|---|
| Q3 | A creation, before version 5 | Was shown no record, and wants to add fields | Knew the true record, and wants to replace it |
| Q2 | A write to an edit's slot, before version 6 | Was shown a free slot | Knew the slot's edit, and writes over it with `record edit` |
| Q4 | An edit that empties the slots which its program was shown | Wants the whole set ended | Knew of the other edit, and wants to keep it |

An intruder can show a false state with no change logged, and a signer can know the true one from a follower, or from its own records. So nothing else in the log parts the two.
The newer rules put the wish into the entry. For old entries, the recovery goes by what was signed. For Q2 and Q3 it [tells the holder](../docs/routes.md#in-a-recovery), who alone knows.

## Verdicts that a release has fixed

A sale that 0.4.0 logged after orders out of turn (Q9), and an order that binds keys for several holders, fall with an unrelated change. Here a better verdict is known.
But the verdicts of versions 1 to 7 are released. A certificate signs their root, and `trustee check` and `verify --log` of every release work that root out again. A program that gave such an entry another verdict would refuse stored certificates, and make ones that released verifiers call false.
So no fix exists while logs keep their verdicts. That is a rule of this project, and not a law of nature: a record could name a second meaning for old entries, at the price of two verdicts for one log.

Neither loss is silent. Each entry that falls is in the quarantine and in its holder's notice, and the trustees can order the transfer or the binding again.

## What older rules can lose of routes and AS sets

Changes that were logged under older rules lack [the protection of routes in a recovery](../docs/routes.md#in-a-recovery), as do some by [members' older programs](../CHANGELOG.md):

| Rules | What can be lost | What the holder does |
|---|---|---|
| Before version 5 | A record's earlier fields, which `route add` or `remove` wiped after a forgery had hidden them. The report lists the route as *not restored*. | Signs those fields again. |
| Before version 6 | An AS set's hidden edit or page, which a newer one overwrote. The report lists it as *not restored*, and the holder gets a notice that names the set. | Checks the set against `cadastre history`, and signs it with `as-set replace`. |
| Before version 7 | A large set's page, whose address was sold or falls in a recovery. The set is then *incomplete*, and gives no filter. The report and the holder's notice name it. | Signs the notice's draft, which there is if the pages fell in that recovery. Otherwise, lists what is left with `lookup --all set:NAME`, and signs the whole set with `as-set replace`. |

A set whose page a thief had ended is listed as restored.
