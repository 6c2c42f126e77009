# During an upgrade, a pause made `reconcile` end the routes of unsold numbers

**Found by** a model acting as tester of [groups](late-hold-ends-a-route.md), which caused it. No release has it.

**How it showed.** Release 0.13.0 led, and `--replica` named only an upgraded replica. A pause began after the plan. The sale was refused, and the leader took the rest of its group, which ended the seller's route. Release 0.13.0's `reconcile` lost nothing there.

**Cause.** A replica said that it heeds groups, and passed them to a leader that ignores them.

**Fix.** A parcel with a group goes to a path that such a leader lacks. The request is then refused, and `reconcile` sends its steps in the plan's order. Asking for the leader's own status was not chosen: it would end groups behind a balancer, and miss an election.

**Test.** `TestALeaderThatWouldIgnoreAGroupIsNotSentOne`, seen failing.

**Left, and untried.** An old replica drops the group of a request that it receives itself. `reconcile` sends it one only if it missed that replica's status, as behind a balancer. The README's row on holds covers that.
