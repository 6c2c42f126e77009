# A thief's erasure that was passed on destroys a saved document (open)

**Found by** a model tester of release 0.17.0, as `core-voided-erasure-loses-the-document`. An earlier one had [met its alarms](depot-voided-erasure-spoils-every-backup.md), and the manual had it as a limit.

**How it shows.** A member's stolen key erases personal data. The audit is clean, so the trustees pass that on, and the mirrors delete it. A later ruling voids the erasure.
No node has the document, and audits and backups exit 4. Evidence is not at risk, since no member can erase that.

**Cause.** Mirrors delete as soon as the statement comes, while a theft may stay unknown for months.

**Way on.** An older backup, as a source or a mirror's seed, brings the document back. Otherwise the member gives its details again, and an order to erase the old ones ends the alarms.

## The attempt

In 052901bc the mirrors withheld what the trustees had passed on, and deleted nothing. The find's script then passed, and so did the test below: the document came back, and the audit exited 0.
But five tests of erasure failed, each since the data stayed on every mirror's disk. `erasures send` exited 0 over data that any mirror's keeper could read for ever. It was reverted in 56aae7b2.

## Why no design keeps both

Take two histories. In one a member erases its data. In the other a thief does, with the same key, and nobody learns of that until later. Up to the ruling, every log, disk and trustee is the same in both.

The promise to erase means that at some moment, in the first history, the nodes and the trustees together can no longer produce the data. At that moment they cannot in the second either.
Nothing becomes final by age, so the ruling may come after it. The data must then come from outside: a backup, or the member.

| Variant | Why it fails |
|---|---|
| Withhold for a stated time, and then delete | It moves that moment, and a later ruling still loses the data. To cover a theft that is months old, every honest erasure would wait as long. The trustees can choose such a delay already, by signing a draft late. |
| Keep the data encrypted to the trustees | While they can open it, it is not erased. Once they cannot, it is lost. |
| Keep it encrypted to the member | The thief has that key, and the member could as well keep the data. |
| Let the statement excuse the document | The script would pass, and the document would be as lost. Operators would also throw away the backup that has it, on the word "complete". |

**Test.** `TestKnownIssueAVoidedErasureThatWasPassedOnLosesItsDocument`.
