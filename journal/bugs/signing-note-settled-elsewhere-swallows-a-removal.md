# `contact remove` exits 0 and removes nothing, after its earlier run was settled from another memory (open)

**Found by** a model acting as tester of the fixes to signing. No fix has been tried. The README's [known issues](../../KNOWN-ISSUES.md) name its test.

- **Kind:** WRONG
- **Promise:** M18, M19.
- **Trigger:** A removal ends unknown. Another memory settles it, and adds the key again. The control uses one memory.
- **Got:** The same command reports the old entry, and the key stays.
- **Cause:** The note remains, and the run cannot be told from a retry.
- **In 0.11.0:** Yes.
