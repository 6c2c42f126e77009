# A forgotten `--omit` publishes a field that only new objects have (open)

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`. No fix has been tried. The README's [known issues](../../KNOWN-ISSUES.md) name its test.

- **Kind:** LEAK
- **Needs:** plain use
- **Promise:** S11
- **Trigger:** Founded with --omit descr. The one object with it is replaced by another, and the flag is forgotten. CONTROL=1 keeps the old object.
- **Got:** Status 0, and the field is in the log.
- **Cause:** The registry does not remember the founding's flags, and `disclosure` sees only old objects.
- **0.11.0:** has it too.
- **Runs:** 2 of 2 at b77f7498. The control passes.
