# Mirrors that an upkeep had long retired kept a cut from being offered

**Found by** a model acting as tester of the changes to recoveries. It was a regression of [an earlier fix](incident-earlier-mirrors-are-never-asked.md), and in no release.

**How it showed.** Long after an upkeep, the mirrors lost their disks. `recover` fenced, and then said to give nothing up until the retired mirrors could be read. They were gone, and had never held those entries.
The same judgement failed the other way too: if an upkeep never opened because its new mirrors were down, the dropped ones, which had the whole log, were still not read. 0.13.0 has that one.

**Cause.** Whether the upkeep had opened was judged by the new mirrors' answers. An empty disk looked like an unopened upkeep, and silence like an opened one.

**Fix.** The witnesses decide: dropped mirrors are sources while most of those that answer have nothing past the upkeep's head, and no quorum of mirrors has. Lying witnesses are too few to turn that.

**Cost.** Once the epoch has opened, a dropped mirror is read for entries only as a `--source`, as in 0.13.0.

**Test.** `TestMirrorsThatAnOpenedUpkeepDroppedKeepNoCutFromBeingOffered` and `TestARecoveryReadsTheDroppedMirrorsIfAnUnopenedUpkeepsOwnAreDown`, both seen failing.
