# A leader could confirm a hold that was already over

**Found by** models acting as testers of 0.14.0, as two leads. Tests showed both.

**How it showed.** A hold for two hours was confirmed, and the sale that it should have stopped was saved. The leader had been suspended for three hours, and had got no quorum since. In the other case a new leader took a slow clock from the witnesses' replies.

**Cause.** A leader adds the time on its monotonic clock to its last reading of the witnesses' clocks, and that clock stands still in a suspension. A leader with no reading goes by the unsigned `Date` of replies, which a proxy may set.

**Fix.** A reading dates a hold only while the monotonic and wall clocks agree on its age. Otherwise the witnesses are asked. Their unsigned dates never put a hold before the last time that they signed.

**What remains.** If the leader and most witnesses' proxies share a slow clock, and nothing has been cosigned for a while, a hold ends early by at most that while. A virtual machine whose pause stops both clocks is not noticed until its wall clock is set.

**Test.** `TestALeaderThatWasSuspendedDatesNoHoldEarly`, `TestUnsignedDatesPutNoHoldBeforeTheLastCosignedTime`.
