# One dragging mirror kept a watch silent for minutes

**Found by** a model acting as tester of the client.

**How it showed.** A mirror answered each read after 14 s. The watch printed neither the theft nor a warning.

**Cause.** One mirror was read to the end of its checkpoint, and the clock was looked at only between polls. The replicas could do the same with an endless history.

**Fix.** A second mirror starts beside the first after 1 s, and the first to reach the root wins. The warning comes during a read too. Questions to the replicas that events wait for get 10 s for each kind, and 20 s for root causes. Racing whole polls was rejected: a liar could win each race with a small step. A long catch-up reads from every mirror at once. A holder whose history takes over 10 s to read may see its own key flagged, with a warning.

**Test.** `TestADraggingMirrorDoesNotHoldAWatch`.
