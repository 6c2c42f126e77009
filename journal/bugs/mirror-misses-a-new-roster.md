# A mirror that slept through a new roster never rejoined

**Found by** a model that wrote none of the product, with the recorder's random episode `shift`.

**How it showed.** A mirror was down while an upkeep replaced 10 of 16 witnesses. Back again, it stayed in the old epoch, and another mirror's absence then stopped writes. `recorder/run -witnesses 7 -faults mirror-misses-a-roster` showed it on 0.19.0 too, and neither on 0.17.0 nor with `CONTROL=1`.

**Cause.** Since b078f036, a mirror that has just started refuses every signed call until a quorum of witnesses has said which keys were retired. Too few of those that it knew were left. The leader would have told it of the new epoch, but signs all its calls once it has been given a challenge. So it got 503 where it expected the 404 that makes it send the records.

**Fix.** That guard spares `/add-checkpoint` and `/epochs`. Both are open to unsigned callers, so a retired key gains nothing. The mirror still cosigns nothing until the new epoch's witnesses have answered.

**Test.** `TestTheLeaderTellsAMirrorThatHasJustStartedOfANewEpoch`. The episode now passes with 40 witnesses.
