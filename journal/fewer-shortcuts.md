# Three shortcuts cut, and one kept

## The problem

A review of 0.14.0 listed four mechanisms that only save time, and that are small gains for the state which they keep. Each was weighed by the figures in this journal. None was timed again.

| Shortcut | Gain when it was built | Decision |
|---|---|---|
| [Tokens for documents](document-tokens.md) | 295 MB of downloads at full size, all after writes have resumed | Cut. It kept secrets in the audit's directory, and needed inode numbers and the boot id to notice a restored copy. An audit now downloads again. |
| A waiting replica loaded `seed.partial` before the epoch opened | [About 0.6 s](finish.md), and only on the recovery's own machine | Cut. `--deliver` still sends the state ahead, which is the case of a real incident. |
| Splicing two damaged copies of a chunk | Within the noise | Cut. The mender was always its fallback. |
| [The second replay](ruling-fork.md), fed by the first one's scan | 100 million changes under a ruling took 11.5 to 13.1 s against 14.5 to 17.0, and half the reading | **Kept.** A real recovery has a ruling, and nothing shows that it is no slower without. |

## What stays

Nodes still answer `/archive/documents/digest`, which audits of 0.14.0 ask. Nothing reads a `documents.tokens` that an earlier release left, so it can be deleted.

## The price

An audit or recovery whose only sources are nodes downloads every document each time. With real evidence, which is scans, that can outweigh the log. A directory among the sources avoids it,
except after `--deliver`: `recover` then downloads what it must show the new replicas can reach.

So a prepared operator misses the old target of 0.01 of the log after the fence, 271 MB at full size, as it did before the tokens. No test or command checks that target.
[A later comparison](attack-recovery-0.15.md#downloading-documents-again) found the stop and the trustees' downloads unchanged, and kept the cut.
