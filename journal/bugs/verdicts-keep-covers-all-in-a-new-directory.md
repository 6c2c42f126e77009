# In a new directory, keep certifies a theft that no audit listed (open)

**Found by** a model acting as tester of the fixes to irregular changes. No fix has been tried. The README's [known issues](../../README.md#known-issues) name its test.

- **Kind:** SECURITY
- **Needs:** the log key and a seller's key
- **Promise:** A3 of KNOWN-BUGS.md
- **Trigger:** The theft is logged after the audit, and `recover --irregular keep` gets another `--dir`.
- **Got:** Exit 0.
- **Cause:** `findings.WasShown` passes all where there are no findings. Refusing would break a documented command of 0.11.0.
- **In 0.11.0:** Yes.
- **Runs:** once on each build. `CONTROL=1` passes. OPEN, with no fix tried.
