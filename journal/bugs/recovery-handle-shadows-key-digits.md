# A handle that looked like a key's digits made `explain` rule another key stolen

**Found by** a model acting as tester of recovery.

**How it showed.** The intruder enrolled a decoy whose handle was the first 8 digits of the stolen key. The runbook's command then ruled the decoy's key stolen.

**Cause.** `FindKey` tried handles first.

**Fix.** Digits only ever name a key, and such a handle is written `key:holder:HANDLE`. Gathering both kinds of match was the first idea, but a stolen key
that has been removed matches nothing, and the decoy would then have won again. In the same way, a handle that read as numbers hid that resource's
chain of title. `explain` now shows both.

**Test.** `TestAHandleStandsInNeitherForAKeysDigitsNorForAResource` in `internal/e2e/irregular`.
