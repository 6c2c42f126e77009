# A first watch counts a key whose removal a replica hides

**Found by** the model that made [the first fix](suspect-q25-first-watch-counts-a-planted-key.md). It is open: `TestKnownIssueAFirstWatchCountsAKeyWhoseRemovalIsHidden`.

**How it shows.** The replicas serve a false state that still lists a removed key, and leave the removal out of the holder's history. A watch that begins then does not flag that key's changes.

**Cause.** Nothing short of the log proves that a history is complete. Mirrors search only for signed requests.

**Not tried.** A fix exists: read the whole log, as `--from 0` does, and as a first watch does when it gets no history. At full size that is 600 million entries for each of 30,000 members, during which their watch reports nothing. The other way is to open the mirrors' search to members, and to ask a quorum. That puts a costly public call on the nodes that writes wait for.
