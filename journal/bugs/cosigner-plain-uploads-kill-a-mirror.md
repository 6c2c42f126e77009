# Each connection could take 16 MiB of a mirror's memory

**Found by** a model acting as tester of the cosigners.

**How it showed.** Sixty stalled uploads of junk to `/add-entries` took 1 GiB.

**Cause.** Each route had to charge its own body, and three did not.

**Fix.** One wrapper charges every unsigned body. An address loses its larger uploads first, and an IPv6 /64 is one address.
Junk is hashed outside the mirror's lock. Signed bodies have their own 128 MiB.

Replies that nobody read had the same fault. A witness keeps one copy of each record's file, a mirror streams it, and entry
bundles are charged as uploads are.

The cost: a sender with hundreds of addresses can make the leader the heaviest, and so cut its large uploads short. Their
proven packages stay.

**Test.** `TestStalledUploadsTakeBoundedMemory`, `TestStalledReadersTakeBoundedMemory`,
`TestSmallUploadOutlivesJunkFromItsOwnAddress`.
