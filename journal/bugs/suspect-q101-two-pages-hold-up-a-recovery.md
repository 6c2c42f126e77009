# Under version 6, two pages at one address make an honest change irregular (old logs only)

**Found by** a model that listed the known bugs from the manual and the journal. A test showed it before 0.14.0.

**How it shows.** A forgery hides a set's full page at a holder's only address, and the holder signs another set there. An audit lists that change as `too-large`, and a recovery waits until the trustees keep it.

**Cause.** The replay [moves the hidden page aside](../moving-aside.md) within the same record, which then passes the limit. Version 7 has no such pages.

**Untried.** The audit could leave out the bytes that were moved aside. Programs of 0.9.0 and 0.10.0 are also said to refuse such a set, which was not run.

**Ended** for new entries in 0.15.0, when [version 6 stopped taking changes](../old-ways.md).

**Test.** `TestAPageLosesNoneThatAForgeryHidAtTheOnlyAddress`.
