# `rule --stolen KEY@LATER` forgot exceptions, and what a dispute had disowned

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** After a start was moved later and then corrected, a sale that had been excepted fell. And a sale that its holder had disowned stood once the start was moved past it, unless that step was given the dispute again.

**Cause.** The file held only the shortest ruling, and not the two facts that depend on no start: that a change is genuine, or is disowned.

**Fix.** A theft in the file keeps the exceptions before its start under `genuine`, and what accepted disputes left to it under `disowned`. `SetStolen` turns those into exceptions and voids as the start moves. A start that is edited past a disowned change is refused. Neither key reaches the record.

A dispute that nobody accepted leaves nothing in the file, since a thief may have signed it.

**Cost.** Programs up to 0.13.0 refuse a ruling's file with either key. A file that they wrote has neither, so give its disputes again.

**Test.** `TestCorrectingATheftsStartBringsItsExceptionsBack` and `TestALaterStartLetsNoChangeStandThatAnEarlierStepsDisputeDisowned`, both seen failing.
