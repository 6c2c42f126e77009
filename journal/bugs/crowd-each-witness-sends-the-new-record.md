# A program that lacked a record fetched it from every witness

**Found by** a count of a trustee's bytes by path, in the board's incident with 200 witnesses.

**How it showed.** To learn of the new epoch took that trustee 14 MB. A recovery's record has the roster and a quorum's answers, so the bytes grow with the square of the witnesses. With 1,000 that is about 180 MB, by arithmetic, and a call has 20 s. So a trustee at 15 Mbit/s whose trust file lacked a record would have heard nobody.

**Cause.** `cosigners.Learn` asked all at once, and each that had the record sent it.

**Fix.** Past 100 witnesses it asks the mirrors first, for up to 3 s. A longer chain from one of them is checked as ever, and the witnesses are then asked only for what follows that. It costs such a roster one more round trip.

A waiting trustee's look for the end of its epoch had the same fault, and now asks the mirrors and 48 witnesses, drawn anew each time.

**Tests.** `TestANewRecordIsNotFetchedFromEachOfManyWitnesses`: 3 copies, from 123. `TestALookForTheEndAsksOnlySomeOfManyWitnesses`.
