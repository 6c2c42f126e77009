# A replaced replica's key voted again after three disks were lost

**Found by** a model acting as tester of the suspected issues.

**How it showed.** After a confirmed `operator replace`, three replicas started on empty disks with their old `--peer` lists, and so did the replaced one. A write was saved by a majority that needed the old key.

**Cause.** The replacement was in Raft alone.

**Fix.** The list of holds at the witnesses now carries the signed replacements, and the command waits for their quorum. Every replica reads that list at each start, since the leader may be the replaced one, and a leader admits nothing before it has. A replacement counts only if its signer has a place, as in an introduction, so the log key alone locks nobody out. The leader commits again any that Raft has lost, and deposits any that the witnesses lack, such as those of 0.11.0. Each is encrypted under its old key, since anyone can read the list and it holds a private address.

**Test.** `TestReplacedKeyStaysOutThoughEveryDiskIsLost`, `TestOnlyAMembersSignatureMakesARecalledReplacement`. They take the place of a known-issue test in which a plain command stood for a replacement.

**Cost.** `operator replace` needs a quorum of witnesses to exit 0. The list has a new key, `replaced`, which a leader of 0.11.0 drops and the next new one puts back. Until witnesses answer, a replica with no disk still talks to the old key, though nothing can be saved. A recovery starts a new list, and a thief of the log key can empty it, so the `--peer` lists must still be edited.

A file beside the replica's key was rejected: that directory may be read-only, or be restored with the rest.
