# Seven seconds without mirrors spoiled a whole audit

**Found by** cutting the power of all three mirrors during the operator's download, [on separate machines](../separate-machines.md). Release 0.17.0 has the same code.

**How it showed.** One chunk stayed unread. The audit went on for 160 s beside mirrors that were back, and exited with status 2: those entries "are in no source". Its report had 83,459 "proven forgeries" in place of 6, which is what the loss of that chunk would mean. It named the mirrors as unread and offered nothing to give up, so only time was lost, and the operator's nerves.

**Cause.** Sources were opened again only if one had been too slow to open, and never after one had failed in mid-read.

**Fix.** If a node left the first hole unread, the sources are opened again and asked for that chunk, under the usual caps. If one gives it, the log is examined once more. That repeats the replay, and any download for which there was no room. To wait inside the reader would spare that, but would hold up every audit whose nodes are really gone.

**Test.** `TestAnAuditOutlastsAnOutageOfItsOnlySource`.
