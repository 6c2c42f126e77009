# On a quiet log, a sale that lapsed any time ago raises no alarm (open)

**Found by** a model acting as tester of the fixes to irregular changes. No fix has been tried. The README's [known issues](../../README.md#known-issues) name its test.

- **Kind:** WRONG (the new manual admits it)
- **Needs:** the log key, and an expired signed sale
- **Promise:** R11 and R14 of 0.11.0
- **Trigger:** Nothing stalls. Fewer than three rounds are saved between the expiry and the sale.
- **Got:** It is listed, and stops a recovery, but `audit` exits 0.
- **Cause:** 74b3a72b takes it for a stalled round. Witnesses retain nothing of the idle refreshes that would refute that.
- **In 0.11.0:** No, but any member could raise a lasting false alarm there.
- **Runs:** 2 of 2 on eab466ff. `CONTROL=1` passes.
