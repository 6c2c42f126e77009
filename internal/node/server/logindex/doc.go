// Package logindex finds the log entries that concern some numbers or a holder.
//
// It keeps one small filter for each whole chunk of the log, which says what
// the chunk may name. A search goes backwards and reads only the chunks that
// pass. For those, a fine filter says the same of each block, so that an entry
// that is found costs about one block. Filters are derived and never believed
// beyond their checksum and their chunk's hash: one that is absent or damaged
// costs time, and is built again. Where a replica has none yet, it asks the mirrors.
//
// # Excerpts
//
// Whoever wants all of a history rides a sweep of the log instead (see Board), on at most a quarter of the cores.
// That needs no filter. Addresses share its places and its work equally, so no stranger can starve it.
//
// # The index
//
// Nodes build an index under `history/` in the background, of at most about 170 KB for each 65,536 entries, on up
// to half of a replica's cores. None is taken from another copy, and a damaged one is built again. Until then
// history is slower, and no different. A damaged log is an error, never a gap.
//
// # On a new replica
//
// Where a replica lacks the entries or their index, it has a quorum of mirrors (package mirror), and at least two,
// search for it. So one false mirror hides nothing, and `history` works as soon as a recovered replica serves. If
// too few answer within 5 s, it reads its own copies slowly, and refuses what it has not fetched yet. It answers
// `busy` if too many searches wait.
package logindex
