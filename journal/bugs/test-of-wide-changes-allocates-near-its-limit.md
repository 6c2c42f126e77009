# A test's limit on allocation lay within its noise

**Found by** a model that ran the suite on a busy machine, in search of flaky tests.

**How it showed.** `TestAWideChangeCostsNoMoreOverMoreForgedTransfers` failed once: wide changes allocated 19 MiB more than narrow ones, and it allowed 16.

**Cause.** In 24 measurements the difference ran from 4 to 13 MiB. The likely reason is that the garbage collector empties pools of buffers at different moments.

**Fix.** The limit is 64 MiB. [The bug that it guards against](known-k4-wide-changes-over-many-claims.md) took 250. The replay's tests now also count allocations on one core, so that the machine's size does not matter. That alone did not end the spread.

**Elsewhere.** Fourteen other files' tests of memory were made to print their figures, six times each. None came near its limit by chance.
