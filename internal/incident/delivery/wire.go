// Package delivery takes a recovery's seed to replicas that were started beforehand.
//
// Nearly all of a seed is its state, which is final well before the epoch is cosigned.
// So it goes first, while its trie is still being built, and is loaded as it arrives. It is
// cut into pieces, and each piece goes to one replica, which passes it to the
// others. That uses the links between all of them, where the sender's own would
// take five times as long. The other files are made once the recovery is complete, and
// only then does a replica have a seed. One that holds the others up, or missed some pieces, gets them directly.
//
// Better still, replicas get a state before the final one is known: an audit's, or as a hint that of
// a suspect disk. They serve none of it, and later fetch only what differs. So it is with the other files.
//
// The sender proves that it holds the new log key, and each replica its own key.
// That keeps the seed's documents private, and strangers out. It does not make
// the seed true: a replica checks it against the cosigned checkpoint like any other.
package delivery

import "time"

// A "root" is that of the seed's state. A "snapshot" is that too, or else any other name for
// one that was begun before its root was known.
const (
	// hintPrefix starts the name of a snapshot from a suspect disk.
	hintPrefix = "hint-"
	// pulseHeader asks a replica to send "102 Processing" now and then, for as long as the call makes progress.
	pulseHeader = "Cadastre-Pulse"

	// readyPath takes nothing, and answers if the replica is waiting: with holdsState, if it does.
	readyPath  = "/seed/2/ready"
	holdsState = "state"
	// advancePath has a replica that holds a state fetch the one with some "root". See advance.go.
	advancePath = "/seed/2/advance"
	// piecePath takes the piece of a "snapshot" with some "number", packed. An empty
	// one follows the last. Each "to" is a replica to pass it on to, and the reply has a
	// line for each of those that did not take it.
	piecePath = "/seed/2/piece"
	// listPath takes a list of the seed's other files (files.go), and has the replica drop any other blocks. The reply has
	// a mark for each block, or is empty if none is lacking. With a "root", the replica then makes the files of that seed.
	listPath                = "/seed/2/list"
	blockHeld, blockLacking = '+', '-'
	// filesPath takes those files whole, as a tar file.
	filesPath = "/seed/2/files"
	// completePath takes nothing, and makes a seed of those files and the state. The reply is
	// empty, or else the number of the first piece that is missing.
	completePath = "/seed/2/complete"
	// SeededPath takes nothing. A replica that waits no more answers it, if it has the epoch of the caller's log key.
	SeededPath = "/seed/2/seeded"
	// DocumentsPath takes a pack of documents that the seed has gained since such a replica got it.
	DocumentsPath = "/seed/2/documents"
)

const (
	// pieceSize is the bytes of a snapshot in each piece but the last.
	pieceSize = 1 << 20
	// piecesAtOnce is the most that a replica is given at a time. Each has a connection of its
	// own, since one connection seldom fills a link.
	piecesAtOnce = 16

	// hopPatience is how long a replica may stall while others wait for it.
	hopPatience = 3 * time.Second
	// directPatience is for calls that hold up no other replica.
	directPatience = 10 * time.Second
)
