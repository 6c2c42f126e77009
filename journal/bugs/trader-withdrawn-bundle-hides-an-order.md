# Withdrawing a bundle warned of an order only if that came first

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** The withdrawal was saved with no warning, and the order still moved the numbers.

**Cause.** Only the first transfer was looked at.

**Fix.** Each is, until one is an order.

**Test.** `TestWithdrawingABundleWarnsOfAnOrderAnywhereInIt`.

**Cost.** None.
