# Attack on version 8 of the rules, before 0.15.0

A model that had not written version 8 used it on the real programs, beside 0.14.0's. Nothing that it found changes a rule or a format.

## Found and mended

| What | Cause | Now |
|---|---|---|
| Under version 7, one put-contact that the log key alone logged made `notices` fail after the recovery. Nodes could not prove a holder's verdicts, and a trustee could not read the record's briefing. | The replay knew that such an entry is junk. Three other readers parsed it, and so built another index than the record's, or found a change with no verdict. | They go by the verdict's fault. |
| A backup by 0.14.0 under version 8 lacks the details that a put-contact brought, and reports none missing. | It passes over an operation that it does not know. | An upgrade step. This release makes no backup under unknown rules. |
| When `contact add` refused to alter a range, it suggested `contact grant`, which refuses too. | The advice was older than ranges. | It names `--replace` first, and `contact grant` only for a case with no range. |

## Mirrors of 0.14.0

The first upgrade steps left them out. The manual now names them.

- They escrow a put-contact's details, also when they catch up, but obey no order to erase those. They do once upgraded.
- They refuse a list of verdicts that has `inapplicable`. Every recovery by this release can have one, even of a registry under version 7. It then stopped after the fence, and finished when they were upgraded.
  A cosigner's status now names its rules, and the roll call before the fence counts no old mirror if the audit has such a verdict. Demanding the upgrade always would hold up recoveries that old mirrors can serve.

## Found to hold

- A registry that 0.14.0 founded took version 8 under load, with 42 changes acknowledged and none refused. The upkeep refused while one replica was old, and `--range` was refused before it.
- An old monitor, audit and `verify` stop and say why. An old follower answers 503, but blames its upstreams.
- A key with a range was refused larger and straddling records, other numbers' sets and providers, fields, evidence and documents. It is a second key only inside its range. One on the pool is no registrar, and its disputes are held back.
- A theft of that key and the log key was recovered with the same classes, with and without workers, and `verify --log` agreed. So did the follower's routes, `watch`, the notice and `history`. `change again` repeated no forgery.
- A lone inapplicable change gives the audit and the monitor status 4, and the follower its alarm. The report calls it a proven forgery.
- A certificate of 0.14.0 with a not-held change and two put-contacts verifies with its own verdicts, also after a second recovery under version 8.
- Model and product agreed on 384 more histories with ranges. The fuzzers of changes, state values, verdicts and a watch's position ran 20 s each.

## Left as it is

- A holder with `routing-threshold=2` and two keys can give one a range, and then needs an order, as after a removal. Nothing warns of either. It is a [known issue](../KNOWN-ISSUES.md).
- Under version 7, `watch` raises its alarm at a put-contact, but calls it stale, and does not revise it after the recovery. That is a known issue too.
- With other seeds, three of the model's comparisons stop for reasons that are no difference from the product. One lacks two cases that it requires, and one drafts a ruling that is refused (seed 91002).
  In the third, a held-back record order undoes a later one under versions 3 and 4 (seed 91009). 0.14.0 fails there in the same way.
  The earlier order was for the pool, and the later for a holder that had the numbers in between. Those versions rank a record's orders for each holder apart, so this is the `late-order` that the rules describe.
  It needs the later order to be logged under version 3 or 4, and [old logs](../docs/spec/old-logs.md#what-a-recovery-can-lose-of-old-entries) now has its row. Versions 5 to 8 pass that seed, and 7 and 8 each passed 128 seeds from 91000.
