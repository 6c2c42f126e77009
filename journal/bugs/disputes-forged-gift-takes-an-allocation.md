# A thief's dispute undid an honest member's allocation

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** An intruder forged a gift to a member, and disowned that member's old allocation with the stolen registrar's key. `rule` took the file and exited 0.

**Cause.** To take numbers back from a suspect counted as harmless, but the intruder chooses who is a suspect.

**Fix.** No file adds to the ruling without `--accept`. Sparing only the sales from before the intrusion would not do: an intrusion lasts months, and a thief could date it earlier by calling an idle key stolen.

**Test.** `TestAForgedGiftDoesNotLetADisputeUndoAPurchase`, seen failing.

**Cost.** Every true dispute needs `--accept`. In the rehearsal with 22 stolen keys, 21 of 26 already did.
