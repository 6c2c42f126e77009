# A padded list of signatures hid a thief's changes from the ruling

**Found by** a model acting as tester of recovery.

**How it showed.** The intruder listed the stolen key twice, first with a false signature. The rules applied the change, but `explain key:` called
it falsely named. `--rule stolen` then dated the theft after it, and the certified state kept the stolen allocation.

**Cause.** `explain` verified only the first signature in the key's name. The rules count a key if any of its signatures holds.

**Fix.** `explain` asks `signers.Of`, which decides as the rules do. The same mistake ran the other way in `checkTheft`, which let a ruling
except an entry that only named the key. It asks `signers.Of` too. Every other reader of signatures was searched, and verifies them all.

**Test.** `TestAFalseSignatureBeforeTheTrueOneHidesNoTheft` and `TestARulingExceptsNoChangeThatOnlyNamesTheKey` in `internal/e2e/irregular`.
