# Voiding a stripped copy by its index voids the fully signed sale (open)

**Found by** a model acting as tester of the fixes to irregular changes. No fix has been tried. The README's [known issues](../../README.md#known-issues) name its test.

- **Kind:** LOSS
- **Needs:** the log key
- **Promise:** B14
- **Trigger:** The ruling voids the stripped copy, which the findings list as irregular.
- **Got:** Both fall, with exit 0.
- **Cause:** A void line takes every later entry with that ID. A stretch does not.
- **In 0.11.0:** Yes.
- **Runs:** once on each build. `CONTROL=1` passes. OPEN, with no fix tried.
