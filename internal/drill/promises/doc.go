// Package promises judges a record of what a registry's clients sent and got
// against the promises in docs/promises.md.
//
// It is a second opinion, so it shares little with what it judges: the parsers,
// the trust chain and the state-proof verifier. It counts cosignatures, hashes the
// log and replays changes by itself, plainly and slowly.
//
// A load works in an arena, a range of numbers that it adds to the pool itself.
// Who holds what in an arena then follows from the log alone, whatever else the
// registry contains.
//
// # The check
//
// Thirteen clients send lookups, edits, rival sales, repeats and badly signed changes, and a proxy records each
// replica's own replies.
//
// Besides each promise itself, it demands these:
//
//   - P1: A receipt proves the very bytes that were sent, at that index of the final log. Every replica and mirror
//     gives back the final log, and each sale's evidence. No cosigner signs while its disk fails.
//   - P2: Checkpoints never fall, across a client's restarts too. Every checkpoint that a cosigner was shown, or
//     an honest witness kept, is on the final log. The drill causes no lost round (package replica) that is not.
//   - P3: The quarantine is exactly what its own replay skips, and receipts say so. Nothing is logged that no
//     client sent, or that lacks a party's signature.
//   - P4: Nothing new is acknowledged without a quorum of mirrors or replicas either. If nothing else is wrong,
//     every read succeeds, and from 5 s on each new change is refused within 2 s.
//   - Outcomes: No change is logged twice, but for an order after a contact's copy of it. None is logged after
//     only refusals, or a `final` one. No saved change is later refused for good.
//   - Progress: Within a minute of the faults' end, a new change is saved, every node is ready and caught up, and
//     every honest witness has cosigned. No node exits unless its disk is failing.
package promises
