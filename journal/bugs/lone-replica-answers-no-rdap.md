# A replica that starts while no cosigner or peer can be heard answers no RDAP or WHOIS

**Found by** a model that compared the manual's limits with its promises. It is **open**.

**How it shows.** A replica restarts on an intact disk, and reaches nobody. It gives proven lookups, and refuses RDAP, WHOIS and documents until it hears a mirror or the witnesses, or a peer that has. Reads are to go on in such an outage. P4 had gained an exception for this, which is now gone.

**Cause.** It is the cost of [two](lone-replica-shows-old-rdap.md) [fixes](core-old-replicas-show-old-whois-together.md). The replica cannot tell its disk from an old one, and those readers check no checkpoint.

**Fix.** None yet. To answer would bring back a wrong answer, which is worse than a refusal. A fix needs evidence of the disk's age from outside that disk, or an operator's word for it.

**Test.** `TestKnownIssueAReplicaThatStartsAloneAnswersNoRDAPOrWHOIS`.
