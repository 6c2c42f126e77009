# A ruling made an intruder's route regular, and nothing listed it

**Found by** a model acting as tester of the handling of an incident.

**How it showed.** A route lacked the second key that its holder demanded, and the monitor raised an alarm. The ruling voided the demand. `recover --irregular void` then certified the route.

**Cause.** Irregular changes were taken only from the replay under the ruling. The replay without it kept no remarks.

**Fix.** It keeps them. A change that was irregular there, and stands, is listed and needs a decision. `void` names each, since a stretch cannot take it. If that replay is given up, each change that the ruling may have made regular is listed as untried.

**Test.** `TestARulingHidesNoChangeThatWasIrregularWhenItWasLogged`, and the random `TestWhatNeededAnIntruderFallsOrIsListedUnderAnyRuling`.

**Cost.** See [the design](../doubt.md#what-it-costs). The list of untried changes can be longer.
