# A ruling for the witnessed head adopted the end of a backup that came later

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** The trustees took the ruling on offer. With a suspect backup as one more `--source`, the same ruling drafted that backup's end, with a sale that no cosigner showed.

**Cause.** A ruling fitted any choice whose end it did not name, and it could not have named this one.

**Fix.** A choice that extends another is taken only if the ruling's `keep_at_least` is its size, as it is in `refusal.choices`. Otherwise `recover` asks again.

**Test.** `TestARulingDoesNotAdoptTheEndOfACopyThatCameLater`, seen failing.
