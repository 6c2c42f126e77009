# Decisions in audit and recovery

Timings are from a 32-core machine shared with other work, at a load of about 45.

## Bisection goes down the tree first

The design bisects each source against the witnesses' checkpoints, then descends to the exact entry. But the head has to be proven before anything else, and after that every true hash is at hand. So a source is compared with those directly, and the witnesses are asked once, for the checkpoints and times on either side. Their history is searched only where no true hashes survive, 24 checkpoints to a question.

Both are built. `go test ./internal/audit -bench Bisect` uses a tree of 700 million entries, of which only the chunks read are real, and 28 real witness stores, each with 10,681 checkpoints and 50 ms away:

| Search | Probes | Round trips | Time | Result |
|---|---|---|---|---|
| Against proven hashes | 31 | 1 | 0.23 s | the exact entry |
| Against the witnesses | 13 | 3 | 0.28 s | the last checkpoint that 10 vouch for |

Bisection believes a source's stored hashes as a statement of which history it holds. Checking the bytes under them means reading every source, so that is `--scan`.

## The head's floor is the last record's head

The design has a new record extend every record signed before. Read strictly, the earlier record's own entries must be in the log. But a record's bytes include its signatures, which anyone can pad, and an attempt that never opened may be in no copy. So the head must extend the earlier record's *head*, and replay takes each epoch from the chain of records, whether or not its entries follow in the log.

## Waiting for witnesses

More answers can only shorten the head, so stopping at exactly a quorum would sometimes keep a tail that few witnesses saw. After the quorum, the rest get 500 ms, or as long again as the quorum took. A witness that refuses connections costs nothing. Only if those answers settle nothing does recovery wait for all, and search harder.

Once a quorum has given one and the same tree, no answer can move the head, since any other quorum includes one of them. The replay then starts, and the grace runs on beside it. Ending the grace there was the other option. But the findings would call every slower witness silent, a slow liar would go unnamed, and dates would have to come from a quorum that may hold all the liars.

We blamed the grace for the 0.45 s between the fence and the replay, and were wrong: in the drill, witnesses that are down refuse connections. A trace showed the bisection, which read the last chunk of every source, 9 MB each. With 39 sources on 16 workers that took 2.4 s. The replay proves what it reads, so the bisection now runs beside it. Workers hash their own copies' last chunks, and a source's unwitnessed tail is read from its departure and not from the start of that chunk. The witnesses' checkpoints that clear transfers of having lapsed are asked for while the sources open, and only four for each chunk.

## Answers add up over runs

They are saved, and a fenced witness can never move, so the quorum need not be online at one moment. The new checkpoint still needs its own.

## The seed appears last

It is renamed into place after the certificate is written. Replicas that started from it sooner would move the witnesses past the opening checkpoint, and the certificate could not be finished.

## A draft ruling opens no epoch

An audit with a draft first looked like a recovery with a stand-in record. Its saved state would then have had that epoch applied, and the real recovery could not have built on it. Replay now takes a pending ruling that only discounts signatures. At 12 million changes, serving again took 2.2 s after an audit, against 5.9 s cold.

## Unwitnessed changes are outside the quarantine root

Which ones an audit meets depends on the copies that it is given, and anyone with the true log alone must be able to recompute the root.

## The monitor follows the witnesses

Following a replica's or mirror's newest cosigned checkpoint was the plan. But replicas belong to the intruder, and a mirror learns a round's cosignatures only with the next round, which the intruder need never start. The monitor takes the newest tree that ten witnesses hold, and finds its entries wherever they are.

That left a hole, found by reading and then shown by a test: lead 15 witnesses and the monitor down a long harmless branch, and have the other 25 cosign a short forged one. So ten witnesses on another branch is an alarm too. A forgery or a wrong seal raised the alarm about 0.5 s after it was cosigned.

## A certificate says whether the head's end was witnessed

Containing a quorum's answers shows that nothing saved was cut. It does not show that nothing was added. The certificate therefore carries the head's own cosigned checkpoint if a copy showed one, and `verify` says so when neither that nor an answer ends where the head does.

Parsing and checking a certificate with 5,000 verdicts took 81 ms. It is read twice, the second time to refuse repeated JSON keys, with which a file could show a reader one quarantine and the program another.

## A refusal says what is held, and by whom

A refusal once read "a quorum witnessed 3189 entries, but the sources prove only the first 3269". Any cosigned tree outside the fallback head counted as missing, without asking whether the sources held it, or whether the fallback was on its branch. Each branch is now looked for. One that is held makes the cause a split, and the advice names the silent witnesses if they could settle it, or says that more copies will not help.

Witnesses that cosigned one branch and answered with another are named, but that stays a refusal that a ruling can pass. The stop for too many liars still takes two cosigned checkpoints, which anyone can check.

## Links are versioned by the recovery that certifies them

The reference model and the product agreed on the false links after a skipped removal. The written rule was at fault, and links are under the quarantine root, so a fix changes what old certificates recompute to.

| Option | Why not |
|---|---|
| Narrow the links in reports only | The certificate would still hold false ones. |
| A skipped removal ends the claim | A removal that was logged and never applied would turn an honest change into a root cause. |
| Judge by the version of the epoch in which an entry was logged | An existing registry's first recovery would keep the fault. |
| **Shadow the claim, and judge by the version of the first recovery that holds the entry** | Chosen. Nothing certified changes, and every new recovery gets the new rule. |

Version 2 also ends the claims of what a recovery undid. Its first implementation identified a recovery by the size of its head, and the model found two recoveries with one head.

## A full disk

`TestARecoveryOnAFullDiskSaysSoAndGoesOnWhenThereIsRoom` fills a tmpfs, and gives each run 4 KiB more. Every run failed with status 1 or finished, and the certificate verified. The error named only a temporary file, so it now says that nothing is lost and what to do.

## Why a certificate's checks are enough

An update is saved when a quorum of witnesses has cosigned it. Any two quorums share more witnesses than may lie, so one of the answers in step 4 is from an honest witness that cosigned it. That witness's last checkpoint extends everything that it cosigned, and the head extends that.

If answers within the head are less than a quorum, each tree outside the head must be [proven unsaved](../docs/spec/trust.md#what-the-answers-prove), by a quorum of witnesses or by every mirror. A saved update is at a quorum of the mirrors, of which one may lie, so fewer would not do. `verify` says whether that is proven, and lists each range and branch that was given up.

If no quorum of witnesses is shown to have signed the head or an extension of it, `verify` says which entries are not proven to have been witnessed. Mirrors' answers do not count for that. A record's `escrow` does, since a quorum of witnesses voted for what the mirrors cosigned.

A witness cosigns under one record for each epoch number, and the origin line holds that record's hash. Two fully cosigned checkpoints under different records would need an honest witness to have cosigned under both.
