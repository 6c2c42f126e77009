# One hung node kept a new mirror from being fed

**Found** on 0.12.0 by a model acting as tester of the core under load and faults. 0.11.0 has it too.

**How it showed.** A recovery had left a few documents nowhere. Then one mirror or replica hung, and another mirror got an empty
disk. That mirror never got an entry, and writes were refused for as long as the hang lasted.

**Cause.** The leader asked every peer for each document that it lacked, one document at a time, and waited out the hung peer for
each. It resigned before one step was gathered, and the next leader began again.

**Fix.** For saved entries the leader uses the archive's `document.Finder` (`LookUpDocuments`, wired in `mirror.RoundFrom`). That
asks each copy once for a whole step, and passes over a stalled one for a minute. Documents of unsaved entries, which a mirror
demands, are still sought from every copy.

**Not chosen.** Sending only what is on the leader's own disk needs no wait. But a leader that was just restored would then leave a
new mirror without documents that only other replicas hold.

**Cost.** While a feed meets absent documents, each hung copy still costs it about 8 s a minute. A leader whose turn ends sooner
hands that wait on to the next, whose turn is longer. In the tester's script writes came back after 21 s.

**Test.** `TestAHungPeerCostsANewMirrorsFeedOneWait`. Its first form passed without the fix, since it wired the round by itself.
The leader and the tests now share `RoundFrom`.
