# One slow mirror held up a prepared audit, and the fence

**Found by** a model acting as tester of the changes to recovery. No release has it.

**How it showed.** The first of three mirrors answered in 0.4 s. On one core, an audit of two chunks that it already held took 15 s, against 2 s with 0.11.0, and `recover` waited as long before its fence. In proportion, that is two hours for 600 million entries on 8 cores.

**Cause.** The [search for what only the own copy holds](incident-own-copy-hides-lost-entries.md) makes 16 round trips for each chunk, and always asked the first node. If every node overran the cap on one read, it downloaded the log again.

**Fix.** The node whose probes have taken the least time goes first. An audit, and a recovery before its fence, start at a random chunk, begin none after 20 s, and say what they left out. The pass after the opening covers every chunk, and probes a slow node patiently before it reads one.

**Test.** `TestSlowNodesDoNotDragOutTheSearchForWhatIsOnlyKept`, seen failing with those three changes taken out.

**Cost.** A plain audit of a long log can miss such a loss, as all did up to 0.11.0. A recovery then finds it at its end, too late for a seed that was delivered, and exits 6. That last pass still takes 2.3 million requests at full size, which was not measured.
