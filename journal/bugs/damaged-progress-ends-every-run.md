# Damage to one part of a saved state ended every run

**Found by** cutting short, flipping and swapping each file of a prepared directory, and then recovering from it.

**How it showed.** `recover` fenced the registry and exited with status 74, "run the command again". So did every later run, with writes stopped, and none named the file. `audit` ended in the same way. Other damage only made them start afresh. Since 0.9.0.

**Cause.** A saved state was opened first and checked second. Opening reads the state's meta, through a reader that can only end the program. The test of a file that is cut short had the meta in the part that was left.

**Fix.** `state.OpenIndexed` checks every stored part before it reads any.

**Test.** `TestDamageAnywhereInAStateIsAnErrorOfReading` in `internal/incident/workdir/saved`.
