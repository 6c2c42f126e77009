# Two gaps in sharing out an overload

**Found by** a model acting as tester of stress and overload in 0.11.0, as two leads. Tests showed both before 0.14.0.

**How it shows.** A saved change that is sent again with 64 signatures costs its sender nothing for them, and a refused one 6,000. And an address with nothing queued is refused once a heavy one has waited 500 ms for its turn. The tests call the two functions; the tester's loads were not run again.

**Cause.** `extraCost` spares every saved change. `Queue.Refuses` takes the oldest turn's wait for the newcomer's.

**Fix of the first.** Since 0.15.0, signatures are free only if they reach the log.

**The second is an accepted limit.** The refusal asks for a retry. A newcomer could always queue one small request, but then a flood from many addresses would not be refused at all.

**Test.** `TestAResendPaysForTheSignaturesThatItAdds`, `TestALightAddressIsRefusedOnlyOnceTurnsComeTooSlowly`.
