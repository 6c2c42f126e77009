# An expired sale that no witness could date was certified unseen

**Found by** a model acting as tester of escrow and the mirrors.

**How it showed.** An intruder got an expired sale escrowed, and cosigned by three of seven witnesses. The recovery was refused as `no-quorum` with every witness up, and no finding named the sale. The only way on, `--irregular keep`, certified it. Another tester saw that, once most witnesses have been replaced, such a sale was certified with no refusal at all.

**Cause.** An undated transfer was only counted, on the assumption that more answers would date it, or that it was too old to matter.

**Fix.** It is listed as `undated`, is doubtful, needs a decision, and counts among those that the record keeps. The refusal is `no-quorum` only if witnesses failed to answer. It raises no alarm, since an outage or a change of witnesses leaves honest sales undated too.

**Test.** `TestASaleThatNoAnswerCanDateIsListedAndCanBeVoided`. It replaces a test that expected the dead end.

**Cost.** A registry that has replaced most of its witnesses since its last recovery must decide on the older expired transfers at its next.
