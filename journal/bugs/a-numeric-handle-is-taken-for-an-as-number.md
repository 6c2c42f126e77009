# A numeric handle was taken for an AS number in silence

**Found by** a model tester of release 0.17.0, as `a-numeric-handle-is-taken-for-an-as-number`.

**How it showed.** `operator hold 21461` held another member's AS. `lookup`, `history` and the page answered for the AS, and for `::ffff:10.0.1.5` said that nothing is registered. It is W9 of the page.

**Cause.** Each took the first reading that parsed.

**Fix.** `hold` and `release` refuse a bare number that is also a handle. Those that only show say what else the text can mean. That costs a lookup of a bare number one more request.

**Test.** `TestAHandleThatTwoHaveOrThatIsANumberSelectsNeither`.
