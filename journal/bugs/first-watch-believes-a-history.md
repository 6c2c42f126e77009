# A first watch counted a key whose removal a replica hides

**Found by** the model that made [the first fix](suspect-q25-first-watch-counts-a-planted-key.md).

**How it shows.** The replicas serve a false state that still lists a removed key, and leave the removal out of the holder's history. A watch that begins then does not flag that key's changes.

**Cause.** Nothing short of the log proves that a history is complete. Mirrors search only for signed requests.

**Fix.** Whenever the watch takes the registry's list of contacts, it checks that against the whole log, from the mirrors. `--believe-history` asks for the old way.

**Test.** `TestAFirstWatchCountsNoKeyWhoseRemovalIsHidden`.

**Cost.** It is large. A first run, `--relist`, and `--from` a bare index each read the log once, for all their holders. At the 107 bytes an entry of the drill's log, 600 million entries are 64 GB. As first made, the watch [was blind meanwhile](standin-first-watch-is-blind-while-it-reads.md).
The drill's member starts from a bare index, where a real one has a position, so it gives `--believe-history`.

**Rejected.** Opening the mirrors' search to members, and asking a quorum, puts a costly public call on the nodes that writes wait for. Reading only from the oldest listed key's addition saves little, since most holders keep their first key.
