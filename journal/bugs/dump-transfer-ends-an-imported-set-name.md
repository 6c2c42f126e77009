# A sale of its AS number ends an imported set's name (open)

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`. No fix has been tried. The README's [known issues](../../README.md#known-issues) name its test.

- **Kind:** LOSS
- **Needs:** plain use
- **Promise:** I12, N15
- **Trigger:** The AS number of an imported AS-TRANSIT is sold, and the dump keeps the set. CONTROL=1 has no sale.
- **Got:** Status 2, and only the full name is left.
- **Cause:** Only an import can write `as-set-aliases`.
- **0.11.0:** has it too.
- **Runs:** 2 of 2 at b77f7498. The control passes.
