# A replaced replica's key counts again if `--peer` still names it (an accepted limit)

**Found by** the model that [gave replacements to the witnesses](suspect-q06-replaced-key-comes-back.md), by reading. Another reproduced it in a test.

**How it showed.** After a confirmed `operator replace`, the `--peer` lists were not edited. The old key got a report from a replica that started after a recovery, and from one on a new disk whose peers and witnesses were down.

**Cause.** A recovery starts a new list at the witnesses, and a new disk has only its flags.

## Why no fix exists

That is, while replacements are outside the log. After a recovery, take two histories in which `--peer` names K:

1. The operators replaced K by their own N, and forgot the flag. K must be out.
2. The intruder, with an operator's key, replaced K by its own N. K must be in, and N must be out.

The disks and witnesses hold the same bytes in both. Shutting both keys out fails on a third history: as 1, but the intruder then signs an empty list with the log key, and alters the disks. That is the same as no replacement at all. Only people can tell these apart, and `--peer` is where they say so.

A new disk that hears nobody has the same input whether or not K was replaced. It could refuse every peer until the witnesses answer, but then it could not be filled by K during their outage, when reads must go on. It saves nothing meanwhile, and drops K once they answer.

Two more ways were weighed for 0.15.0:

- The record could name the replicas' keys. A replacement would then need the trustees, and a stolen replica's key would stay in until they had met.
- A replica could refuse to start on a key that was replaced before the recovery, and so ask. It would know of that only from the disks and the list that the intruder controlled. So it misses the third history, and lets the intruder stop the recovered replicas in the second.

**Test.** `TestOnlyThePeerListDecidesOnANewDiskWithNobodyToAsk`.

**Later.** The first history [was fixed](core-replaced-replica-key-counts-again.md), by shutting both keys out. The third remains.
