# A recovery took a key that the intruder had given the registrar

**Found by** a model reproducing known issues.

**How it showed.** A forged `contact add` gave the registrar a key, and was quarantined. `recover --pool-key` accepted that key, which then added numbers in the new epoch.

**Cause.** New keys were compared with the legitimate state, in which a quarantined change leaves no trace.

**Fix.** `recover` and `trustee check` also read the quarantine for contacts and orders that give the registrar a key. The log key gets both checks too. That takes the replay, so it comes after the fence and before the record.
Unwitnessed changes are not searched: a lying mirror could make one up for every new key that it hears of.

**Test.** `TestAKeyThatAQuarantinedChangeGaveTheRegistrarIsNoNewKey`.
