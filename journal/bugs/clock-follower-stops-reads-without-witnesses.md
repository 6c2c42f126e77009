# Without witnesses, a follower stopped answering after a restart, a pause or a step of its clock

**Found by** a model acting as tester of the core of 0.13.0.

**How it showed.** With too many witnesses down, a follower gave 503 for 15 s after a restart, and for 24 s after a pause or a step of 10 s. With writes going on and two replicas frozen, a step of 7 minutes cost 11 s.

**Cause and fix.** It is [the silence in an outage](follower-is-silent-in-an-outage.md), which 20abc273 had fixed before this find was run again. A forward step counts as a pause.

| Scene, on the real programs | 0.13.0 | After 20abc273, one run |
|---|---|---|
| Witnesses down: a restart | 15 s | 1 s |
| Witnesses down: a pause | 24 s | 3 s |
| Witnesses down: a step of 10 s | 24 s | 3 s |
| Two of five replicas frozen: a step of 7 minutes | 11 s | 3 s |

**What is left.** Those seconds, in which it hears its upstreams and the cosigners again, and the open wait of 15 s for witnesses that hang. A step still counts as a pause: a suspended machine can show only as a step of the wall clock, and its follower must not serve old answers. Nothing more was changed.
