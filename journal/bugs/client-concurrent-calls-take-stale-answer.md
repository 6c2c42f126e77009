# While one call looked for a newer checkpoint, the others returned the old one

**Found by** a model acting as tester of the client.

**How it showed.** With one replica of three cut off, a quarter of an idle client's concurrent lookups named the seller, 10 s after the sale was saved.

**Cause.** `survey` returned false at once if another call was surveying, and the read took that for "nothing newer".

**Fix.** A survey runs in the background, and all calls wait for it. A call asks again if the client's head has passed its answer's.
If a survey ended within 3 s, only the call that starts the next one waits. Otherwise an outage of the witnesses would stall most reads.

**Test.** `TestCallsBesideASurveyDoNotTakeTheStaleAnswer`.
