# An audit stayed in a closed epoch, and exited 0 over a forgery

**Found by** a model acting as tester of the fixes to rulings.

**How it showed.** An upkeep replaced five of seven witnesses, which stayed up. With the older trust file, an audit that heard those five first never learnt of the new epoch.

**Cause.** `Learn` stopped at the first quorum. Outgoing witnesses get the fence, and not the record.

**Fix.** Once any reply shows a fence, `Learn` waits for every cosigner, until one has the next record. If some never reply, it says that the epoch may not be the newest.
The cost: in a fenced epoch a silent cosigner holds it for 10 s, and `certificate get` then needs `--epoch`.

**Test.** `TestAQuorumThatWasFencedDoesNotShowThatItsEpochIsTheNewest` in `internal/cosigners`.
