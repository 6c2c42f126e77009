# A replica that started alone served its old state in RDAP and WHOIS

**Found by** a model that read the manual's caveats for wrong answers by default.

**How it showed.** A replica started on an old disk, and reached no other node. After about 20 s it answered from that disk.

**Cause.** Reads must go on without the witnesses, and it could not tell. That is safe for the API, whose client remembers its checkpoint and is shown the answer's age. An RDAP or WHOIS client does neither.

**Fix.** Those two are refused until a peer, a mirror or a quorum of witnesses has answered since the start, and the replica has what it showed. Proven lookups go on.

**What remains.** Replicas that all start on old disks, and reach only each other, still serve them. Refusing there too would end RDAP and WHOIS for any restart while the mirrors and witnesses are out of reach.

**Test.** `TestOldDiskThatCannotTellIsNotCompleteAndAnswersNoRDAPOrWHOIS`, `TestAReplicaThatIsAloneGivesNoUnprovenAnswer`.

**Later.** What remained [was fixed](core-old-replicas-show-old-whois-together.md), at that cost.
