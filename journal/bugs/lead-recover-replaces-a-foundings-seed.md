# `recover --dir` replaced a founding's seed

**Found by** a model acting as tester, as a lead.

**How it showed.** In a copy of the directory that `init` wrote, `recover` opened the epoch and failed to rename its seed. Run again, it replaced the founding's, which may be the only copy of the import.

**Cause.** Both commands call their output `seed`, and a recovery took any such directory for its own, damaged.

**Fix.** A recovery refuses, before its fence, a `seed` that holds no recovery's record.

**Test.** `TestARecoveryLeavesAFoundingsSeedAlone`.
