# What a vouch is, and when it counts

## The problem

A check that starts from a base believes whoever vouched for that base. A first design had trustees sign one growing list, which each record then repeated. A model that was asked to break it on paper found five ways:

| Way | What went wrong |
|---|---|
| An upkeep launders a list | `trustee sign` replays nothing, so three honest trustees sign whatever digest the operator drafts. |
| "The current epoch" is not the newest | A check of an old record cuts the chain short, and a member's trust file may be stale. Retired trustees' keys could then vouch for a base made today. |
| Signing a list endorses what others checked | Two hostile keys and one careless signature make a false base, which every later sitting repeats. |
| Nothing revokes | |
| A check under a draft vouches for a ruling that may never be certified | |

## What was chosen

A vouch is one statement for one base. It names the registry's identity, an epoch and that epoch's record. `Chain.Bases` is the only function that says what is vouched. It reads the newest record's list, and the newest epoch's vouches.

**"This epoch is the newest" is a type.** An argument of type `bool` or `*Epoch` invites `true` or `chain.Current()`, which is the very mistake. `trust.Newest` has no public field, and its zero value believes no vouch. It holds the epoch's origin, so it cannot be used with a chain that was cut short. There are two ways to make one:

- A fully cosigned checkpoint that is at most an hour old.
- The caller's only result is a signature that counts with that epoch's trustees. A quorum of their keys that misled it could have signed in its place, so they gain nothing.

The first design counted "the pending fence" as proof. That was wrong as it stood: every closed epoch has a valid fence, and nothing in one shows that it is still pending. What makes a trustee's check safe is what it is for, and not the fence.

**A listed base keeps its signers.** The line was to be `base SIZE DIGEST`. But a key that a draft rules stolen does not count for a vouch. With bare lines, whoever held that key would only need one routine upkeep to put a base out of the ruling's reach. So the line also has the epoch and the names, and the same rule counts both kinds. A check can then also say on whose word it began. It costs about 35 bytes a line.

## A signer's key is ruled stolen later

| Option | For | Against |
|---|---|---|
| Keep the base | With at most two hostile keys, one signer was honest. | The discount exists for the case that three were not, and an upkeep would undo it. |
| Keep it if the theft's `from` is after the record that listed it | It seems exact. | `from` is the first entry in dispute, and not the day of the theft. A trustee's key may sign no entry for years, and a ruling names the latest entry that will do. |
| **Count the signers that are left** | One rule, and it errs only towards time. | A base with a bare quorum is lost with one key, and the check may read the whole log. |

So a board that wants quick checks after the theft of one of its keys needs four signatures on a base, and after two, five.

## What an attack on the real programs found

No lie by two trustees, retired keys, the operator or the cosigners got a signature (`TestNoHonestTrusteeSignsOnAnybodyElsesWord`). Four faults showed:

| Fault | Mend |
|---|---|
| Three keys vouched for a base with a false count. The recovery named it and left it out. Its checks still started there and passed, since no root of a record covers the count. They then vouched for a false head, under honest names. | A check vouches only if the record stands by its base: it lists it, or is of version 2 and comes with its vouches. |
| A second check in that directory, with `--from-start`, offered the first one's false head again. | Such a replay takes over no base that was computed before. |
| One trustee and one mirror showed 18,000 new vouches at each call. A check stored every one, and verified them at each step: 33 and 39 s in place of 0.2, while writes were stopped. A waiting one would have gathered them for ever. | It forgets a vouch that lacks a quorum. That check takes 3.5 s. |
| `verify --log` failed for a true certificate if one source showed a false vouch of its epoch, which retired keys can make. | Such vouches are left out once any source shows a later record. |

A check could instead refuse to start from a base that the record leaves out. But a drafter who had only missed the vouches would then cost every trustee the whole log, after the fence.

## Not done

A base does not say from which base its signers started. So if a false base is found, the later ones that were computed from it must be found by the operator's replay too, or dropped with `--drop-base all`.

A check compares no base that its record lists, even with `--from-start`: each would add to the write stop. `verify --log` compares none that a later record than its certificate's has taken over. An audit names both.

No single trustee can withdraw a vouch. Only a record drops a base. A withdrawal would be a statement that a hostile mirror can hide, so it could promise nothing.
