# Documents that no entry names hid the evidence behind them

**Found by** a model acting as tester of the mirrors.

**How it showed.** The log key sent each mirror 256 MiB that no entry names, and a member then saved evidence. Over 100 Mbit/s, a recovery dropped all three honest mirrors as stalled, and the new replica never got the evidence.

**Cause.** A range of documents was every frame of the pack. A reader takes 8 s with nothing that it wants for a flood, and each new try began at the same byte.

**Fix.** A range, and its digest, has only the documents that the node's log names. Each block of the log is read once for a reply, so the order of the padding costs nothing, and padding is not hashed. A replica that cannot read an entry now breaks the reply off, where it used to leave the document out as if absent. A mirror sends it.

**Tests.** `TestPaddingIsNotSentBeforeEvidence`.

**Cost.** A mirror decodes the blocks of the log that have documents, as replicas already did. The padding stays on the disk, and a long range still reads past it there.

Two other ways were left out. Asking for each lacking document after a stall costs a request for each forgery of a flood. Moving the padding out of the packs would put a dropped round's personal data beyond the reach of erasures.
