# `# EOF` still joined a dump's last value

**Found by** a model acting as tester of [an earlier fix](end-mark-joins-the-last-value.md).

**How it showed.** That mark, or either before a blank line, became part of the last value.

**Cause.** `readRPSL` looked for only one mark there, and only at the very end.

**Fix,** in 0.13.0. Both are refused, unless a true end mark follows.
