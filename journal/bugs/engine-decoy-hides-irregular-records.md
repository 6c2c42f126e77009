# One decoy hid any number of irregular records

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** An intruder logged a failing transfer of all numbers to itself, and then huge records and false facts under names that reached past its own block. None was listed, and the recovered registry could not answer for an innocent holder.

**Cause.** A change had only its first kind. A new record that is `part-of-name` and dependent was excused, since honest ones are left so by a forgery, and its other faults were never tested.

**Fix.** The remark keeps a second kind, `rules.Besides`. Such a record is excused only if it has none, swells no answer and makes no false claim. The first kind is unchanged, so stored rulings void the same changes.

**Test.** `TestADecoyExcusesOnlyARecordWithNothingElseAgainstIt`.

**Cost.** A saved remark can have one more byte.
