# An upload that a mirror refused hid the saved sale on its disk

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** An honest mirror saved a sale, and then wrote 5,000 more entries that it refused to cosign. With its disk as a `--source`, after a flood of checkpoints, the ruling on offer dropped the sale unseen.

**Cause.** Only the very end of a copy was weighed, on the false premise that a mirror's log ends where its last cosignature does.

**Fix.** A mirror's directory has its last checkpoint, under `cosigner/`. That is now read, and weighed like the end of the copy, also where a longer history has a hole.

**What stays.** A copy without `cosigner/`, or one that only a worker reads, is still weighed only at its end.

**Test.** `TestEntriesThatAMirrorNeverCosignedDoNotHideTheRoundOnItsDisk`, seen failing.
