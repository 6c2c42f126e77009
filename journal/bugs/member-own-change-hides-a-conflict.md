# After its own threshold or removal, a key overwrote a colleague's unseen change

**Found by** a model acting as tester of members' commands.

**How it showed.** One manager removed a key. Another, who had not seen that, removed it and added it again, and both were saved.

**Cause.** Admission took the signer's own last write as proof that nobody else had written since. Thresholds, removals and revocations skip that check, and still become the last write.

**Fix.** The leader remembers each write that such a change has overlooked, in `rules.Overlooked`, and checks later changes against that too.

**Test.** `TestAKeysOwnChangeDoesNotHideAColleagues`, which also shows that the same drafts pass with no overlap.

**Cost.** One item in the leader's memory for each holder or contact with such an overlap.

**Left.** A leader that takes over between the two changes does not know of it. Only new rules can put that in the state. Refusing every change that follows such a write would break one client's drafts taking effect in order.
