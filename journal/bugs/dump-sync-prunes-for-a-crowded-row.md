# `record sync --prune` deletes for a row that the limit of 32 records refuses (open)

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`. No fix has been tried. The README's [known issues](../../KNOWN-ISSUES.md) name its test.

- **Kind:** LOSS
- **Needs:** plain use
- **Promise:** M25
- **Trigger:** A resized assignment would be the 33rd record with one covering prefix. CONTROL=1: the 32nd.
- **Got:** Status 2, and the customer has no record.
- **Cause:** The plan does not know that limit, and deletions go first.
- **0.11.0:** has it too.
- **Runs:** 2 of 2 at b77f7498. The control passes.
