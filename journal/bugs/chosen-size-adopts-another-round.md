# A ruling that chose one round in doubt applied any other of its size

**Found by** a model acting as tester of the further fixes to rulings.

**How it showed.** The trustees chose the end of a backup, with a saved sale. The intruder swapped that backup for one as long, with another sale. The same ruling drafted that one.

**Cause.** A ruling named the head that it kept only by its size.

**Fix.** The `give_up` of a head in doubt has its root too, as `keep_root`. With another round in its place, `recover` asks again. A ruling without that field works as before. The `give_up` that a bad upkeep's refusal offers now carries the choice on; it dropped `keep_at_least`. That was found by reading, and has no test.

**Test.** `TestChoosingOneRoundAdoptsNoOtherOfItsSize`, seen failing.
