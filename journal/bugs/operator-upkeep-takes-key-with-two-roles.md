# An upkeep took a registrar's key as a trustee's

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The epoch opened, so one theft would take both roles. The roll call also counted a witness that was listed as a
mirror, and tested a trust file's address in place of the roster's new URL.

**Cause.** Only a roster's own `registrar` lines were compared, and a printed roster has none. A witness's status looks like a
mirror's.

**Fix.** `Chain.CheckNextConfig` compares with the registrar's keys in the chain. Keys that the registrar gained in the log are not
compared, since an upkeep has no audited state. The roll call asks each mirror for a path that witnesses lack. A URL that the roster
changes is the one tested, and the address that it replaces is left out of `DIR/trust`.

**Test.** `TestAnUpkeepWithAWrongRosterFencesNothing`.
