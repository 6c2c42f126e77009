# A failed resume by the program of 0.11.0 undid a confirmed pause

**Found by** a model acting as tester of the cluster's fixes.

**How it showed.** The operator's link fell silent in mid-request, and `operator resume` failed. A pause was then confirmed, the rest of the request arrived, and the pause was gone.

**Cause.** That program takes no [ticket](history-late-release-undoes-a-hold.md), and a request with none counted from its arrival.

**Fix.** The leader refuses every edit that has no ticket, and says to upgrade. A replica of 0.11.0 does not pass the call for a ticket on, which would have shut out a new program that names one during an upgrade. Such a program now sends a ticket that no leader gave, and the reply `expired` carries a fresh one.

**Tests.** `TestRequestWithNoTicketUndoesNothing`, and `TestPauseGetsItsTicketThroughAReplicaThatLacksThatCall` for the upgrade.

**Cost.** `pause`, `resume`, `hold` and `release` of 0.11.0 fail at an upgraded leader, as do those of 0.12.0 through a replica of 0.11.0. So operators' programs, also those that an alarm runs, must be upgraded before the replicas.

Rejected: letting such a pause or hold through, since a late one undoes a confirmed resume, or shortens a hold. Also dating a request by its TLS handshake, which would work, but is a second mechanism for one old program.
