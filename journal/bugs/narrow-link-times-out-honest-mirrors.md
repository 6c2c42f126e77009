# On a narrow link, honest mirrors were timed out and read twice

**Found by** a model that ran `trustee check` behind a relay of 15 Mbit/s.

**How it showed.** Reads of honest mirrors ended with "context deadline exceeded", the same tiles and chunks were fetched again, and mirrors were called `tainted`.

**Cause.** Each request had a limit of its own, though all shared one link.

**Fix.** [A full link is not a slow source](../narrow-links.md).

**Test.** `TestRequestsThatShareAFullLinkAreNotTimedOut`, `TestANarrowLinkCarriesEachChunkOnceAndNoSourceIsBlamed`, `TestASlowSourceCannotHideBehindTheLink`.
