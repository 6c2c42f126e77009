# Notices of what has no verdict, and of a flood

## Entries that were given up

A notice says only what signed roots bear out, and a lost entry is under none. Two things can still be proven: that the trustees gave it up, and who holds some numbers without it.
Format 2 has those two. Every holder gets one, since no smaller set is known to hold all whom the entries named.

Which numbers to prove is the writer's choice. It compares the recovered state with the earlier states at hand, and takes the numbers whose holder differs although no later entry moved them,
and no new verdict tells of them. A wrong earlier state can only make it prove something true and useless.

Proving the earlier holder too was not built. An audit's state is under no signature, and a sealed one may be the intruder's.

The cost is a file for each holder, and loading the earlier states, only once some recovery has given entries up.

## A flood

A notice was cut at 10,000 changes, oldest first. Any rule for choosing 10,000 can be beaten, since the intruder can make its flood look like its theft. So nothing is cut, and the rest goes in further parts.
The kinds of change take turns, which puts a theft in the first part unless the flood is of its kind. Every holder's first part is written before any second.

The cost is disk and time in proportion to the flood: each forged change is written once for each of its parties, with its proofs.
