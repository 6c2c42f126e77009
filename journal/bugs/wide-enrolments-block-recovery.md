# Voided enrolments with many contacts ran a recovery out of memory

**Found by** a model acting as tester of the replay without the ruling.

**How it showed.** A ruling voided 3,600 enrolments of 1,851 contacts each. They were within the allowance, and `recover` on 32 cores aborted at 12.6 GB, after the fence.

**Cause.** A fallen change was charged its own size, which is 35 bytes for a contact. The state keeps far more, and each shard of the records has a copy.

**Fix.** Each contact after a change's first is charged 1 KiB (`furtherContacts` in `internal/audit/unruled.go`). The same log is now certified with a peak of 5.6 GB.

At that price 9 MB of log would have had the replay of authority given up too, [which leaves forgeries unproven](few-large-fields-unprove-a-forgery.md). So that replay has one shard, and is charged 200 bytes.

**Cost.** It judges the changes to records on one core. About a million fallen contacts, which take 40 MB of log, have it given up, as a million fallen changes do.

**Test.** `TestTheContactsOfAVoidedEnrolmentCountTowardsTheAllowance` in `internal/recovery`.
