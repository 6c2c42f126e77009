# A replica whose disk hung, or turned read-only, served its old state as healthy

**Found by** a model acting as tester, with a record of clients' requests.

**How it showed.** The other four saved a sale. From 15 to 30 s later, each of this replica's RDAP answers named the seller.

**Cause.** A full disk excuses a lag. The probe for that ran in the one goroutine that notices a lag, and took any failure for a full disk.

**Fix.** The probe runs by itself, and only a recent ENOSPC, EDQUOT or EFBIG counts.

**Tests.** `TestOnlyAFullDiskExcusesOldAnswers` in `internal/replica`, which fails with the old probe put back.

**Cost.** None.
