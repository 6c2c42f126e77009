# An audit with only `--irregular` wiped a damaged note

- **Found by** a model tester, as rulings3-damaged-note-is-wiped-by-an-audit.
- **How it showed.** With one bit flipped in tried-ruling.json, `audit --irregular keep` replaced it in silence, and `recover` without the ruling certified the theft.
- **Cause.** The audit had begun to note the flag alone, and dropped the error of reading the note.
- **Did a fix cause it?** Yes: 0.18.0 refused.
- **Fix.** Only a given ruling replaces a damaged note, with a warning. Without one the audit fails, and says to give it. See [the design](../rulings-as-decided.md).
- **Test.** e2e/rulings `TestAnAuditWithoutARulingLeavesADamagedNote`.
