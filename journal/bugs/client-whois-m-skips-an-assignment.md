# WHOIS `-m` left out an assignment that lies across two holdings

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** With 20 small assignments before it, `-m` gave only the two holdings.

**Cause.** After each step, `-m` skipped every name that starts within a listed object, also those that end beyond it.

**Fix.** In wording 3, a jump asks what covers the next number, and ends before any such object. That costs one more proof for each jump.

**Test.** `TestTheOutermostIncludeOneThatReachesOutOfAnother`.
