// Package mailbox carries an incident's files between its commander and the trustees, through the mirrors.
//
// Each key has one slot in each role, which holds its newest letter. A mirror keeps the slots ([Keeper]), and
// a party reads and writes them at all mirrors ([Box]). Letters are signed, so a mirror can withhold or replay
// one, and cannot make or alter one. What a letter says is its sender's word, and no more.
//
// A key signs only a [Pass], for a deputy key that signs all else. So a hardware token is touched once, and
// an offline key stays offline.
//
// The calls are these. Each has a pass in its Authorization header, and the deputy's signature of the call
// and of the mirror's key, so that no mirror can repeat it at another.
//
//	PUT /mailbox/slot?sent=NANOSECONDS&size=N&hash=HEX&signature=HEX    replaces the pass's slot with the body
//	GET /mailbox/slots?seen=TOKEN        lists the slots, once they differ from the listing that had that token
//	GET /mailbox/bodies/HASH             sends one letter's body
package mailbox
