# Withdrawing a bundle that begins with an order crashed

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** `change withdraw` panicked, and wrote no draft.

**Cause.** The warning named the command's first argument, which this path does not keep.

**Fix.** It names the transfer.

**Test.** `TestWithdrawingABundleWarnsOfAnOrderAnywhereInIt`.

**Cost.** None.
