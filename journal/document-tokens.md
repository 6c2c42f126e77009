# Checking documents again without downloading them

**Removed in 0.15.0:** see [the shortcuts that were cut](fewer-shortcuts.md).

## Problem

A prepared operator [pulled 299 MB after the fence](incident-benchmark.md#at-full-size) at full size, against a bound of 271. Of those, 295 were documents that it had downloaded for its audit.
It cannot [take that audit's word](bugs/recovery-resumed-audit-wrong-on-documents.md), since a copy may have been altered since. Real evidence is scans, which outweigh the log, so the real cost is far higher.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Report the audit's result, with its date | A recovery would no longer notice evidence that the intruder destroyed meanwhile. |
| Compress the stream | Gzip leaves 68% of a generated pack, and scans do not compress. |
| Keep the documents in the own copy | It puts personal data on another disk, which erasures must then reach. It may not fit, and it says nothing of the mirrors. |
| Ask a mirror which hashes it holds | A liar reads those off the log. |
| Have two mirrors agree on a digest under a fresh nonce | It needs no earlier download. But it believes the mirrors, where a download believes nobody. |
| **Work out digests under secret nonces while downloading, and disclose one for each later check** | Chosen. A right answer takes every byte, after the nonce is known. |

## Choices

- **A digest is the XOR of one hash for each document**, since a pack is in no set order and may come from several nodes. An attack on XOR needs the target, which never leaves the directory.
- **The nonce is removed from the file before it is sent.** If that write fails, the documents are downloaded. A restored directory has used nonces again, which only helps a mirror that kept its answers and dropped the documents. The manual says to delete the file.
- **A wrong answer blames nobody.** The node may hold a document more, or have erased one by order. Those documents are downloaded, and that decides, as before. So a lying mirror can still cost the bytes, once writes have resumed.
- **Audits leave three of eight nonces.** With none kept back, a recovery could follow the audit that used the last. A recovery without `--wait` uses two.
- **A token ends after about 32 MiB**, so that the reply needs no stream.
- **A monitor makes none**, since each turn would add one and rewrite the file. Its directory gets them from its first audit.

A proof shows that a node has the bytes or can fetch them, and not that it will send them to a replica. A download by the operator showed no more.

## Gain

`bench incident --prepared` on `generate --attack stolen-keys --changes 2000000 --seed 5`, which has 26,254 documents in 3.7 MB. One run each, since these are counts.

| The operator's MB | 0.10.0 | With tokens |
|---|---|---|
| In all | 34.9 | 28.4 |
| After the fence | 7.03 | 3.36 |

What is left after the fence is about the size of the three signed copies of the record. The tokens took 4 kB. The price is eight more hashes of each document that is downloaded.

## The tokens at release 0.14.0

Every directory's documents are hashed. For any that none holds, nodes are asked in turn until one has them, so nothing is said of the other nodes.

A node can prove that it still holds documents. An audit that downloads them keeps their [digests](../internal/store/archive/doc.go) under eight secret nonces, in `DIR/documents.tokens`.
Each later check spends one nonce, and downloads only what the node fails to prove. Audits leave three for a recovery, so every sixth audit downloads everything, as `--scan` always does.
