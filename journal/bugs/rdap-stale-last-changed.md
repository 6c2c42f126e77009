# RDAP gave a "last changed" from before the last edit

**Found by** a model that used release 0.7.0 from outside.

**How it showed.** An object that was imported with `last-modified` in 2021 was edited. RDAP showed the new name, last changed in 2021.

**Cause.** The event was read from the field, whoever had edited what since.

**Fix.** The state has a stamp for each field, under the proof. Wording 5 gives the event only if no field has a later stamp than the date's own. Having the client write `last-modified` at each edit was rejected: other clients would not, and every change would grow.

**Test.** `TestLastChangedIsNeverFromBeforeAnEdit`.
