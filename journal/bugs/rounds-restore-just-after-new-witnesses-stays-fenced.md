# Replicas that lost their disks just after an upkeep to new witnesses stayed in the fenced epoch

**Found by** a model acting as tester of the changes to rounds.

**How it showed.** An upkeep replaced all witnesses. Before the next round the old ones stopped, and every replica lost its disk. With the old trust file, writes never resumed.

**Cause.** A leader's survey asked the mirrors for later records only once a quorum of the old witnesses had shown the fence. Catching up did ask them, but needs a saved checkpoint of the new epoch, which mirrors get with the next round.

**Fix.** A survey that has had no quorum for 500 ms asks the mirrors too, and starts again with any later record's witnesses. The question ends with the survey, so silent mirrors add no wait.

**Test.** `TestRestoreJustAfterAnUpkeepNeedsNoOldWitness`.

**Cost.** One call to each mirror for each slow survey.

By itself this fix turned one stop of writes into [a lost pause](cluster-witnesses-with-the-record-miss-the-holds.md), so the two landed together.
