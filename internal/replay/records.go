package replay

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// recordKey is a name without padding, which makes it quick to hash and compare.
type recordKey [5]uint64

func keyOf(n entry.Name) (k recordKey) {
	k.set(&n)
	return k
}

// set and restore go field by field, in place: a processor stalls when it
// copies a struct whose fields it has just written.
func (k *recordKey) set(n *entry.Name) {
	r := &n.Range
	k[0], k[1], k[2], k[3], k[4] = uint64(n.Kind)<<8|uint64(r.Family), r.First.Hi, r.First.Lo, r.Last.Hi, r.Last.Lo
}

func (k *recordKey) restore(r *number.Range) entry.Kind {
	r.Family, r.First.Hi, r.First.Lo, r.Last.Hi, r.Last.Lo = number.Family(k[0]), k[1], k[2], k[3], k[4]
	return entry.Kind(k[0] >> 8)
}

func (k *recordKey) name() (n entry.Name) {
	n.Kind = k.restore(&n.Range)
	return n
}

// recordBatch carries one lane's share of a chunk's record changes from one
// core to another. Every byte crosses main memory twice, so it is kept small.
type recordBatch struct {
	changes []recordChange
	// extras holds, for each change in turn, its context if that differs from
	// the one before, its addresses if they are a part, its other keys and its fields.
	extras  []byte
	context entry.Hash
	// hearings are those that the lane made of the changes.
	hearings []hearing
}

type recordChange struct {
	index uint64
	stamp entry.Stamp
	name  recordKey
	// signer is the holder, and the first key if there is one.
	signer               contactKey
	nameHash, signerHash uint32
	fields               uint16
	keys                 uint8
	action               entry.Code
	newContext, part     bool
}

// put adds a change to the batch of its lane.
func put(lanes []recordBatch, index uint64, c *entry.Change, op *entry.RecordOp) {
	var name recordKey
	name.set(&op.Name)
	signer := contactKey{holder: op.Holder}
	if len(c.Signatures) > 0 {
		signer.key = c.Signatures[0].Key
	}
	part, signerHash, nameHash := op.Addresses != op.Name.Range, hashOf(&signer), hashOf(&name)
	prefix := prefixOf(&op.Name)
	b := &lanes[laneOf(hashOf(&prefix), len(lanes))]
	n := len(b.changes)
	b.changes = slices.Grow(b.changes, 1)[:n+1]
	r := &b.changes[n]
	r.index, r.stamp, r.nameHash, r.signerHash = index, c.Stamp, uint32(nameHash), uint32(signerHash)
	r.fields, r.keys, r.action, r.part = uint16(len(op.Fields)), uint8(len(c.Signatures)), op.Action, part
	r.name = name
	r.signer = signer
	if r.newContext = n == 0 || c.Context != b.context; r.newContext {
		b.context, b.extras = c.Context, append(b.extras, c.Context[:]...)
	}
	if part {
		b.extras = op.Addresses.Append(b.extras)
	}
	for i := 1; i < len(c.Signatures); i++ {
		b.extras = append(b.extras, c.Signatures[i].Key[:]...)
	}
	b.extras = append(b.extras, op.Fields...)
}

// laneOf spreads covering prefixes evenly whoever holds them.
func laneOf(prefixHash uint64, lanes int) int { return int(prefixHash >> 32 * uint64(lanes) >> 32) }

// take restores the next change into op and context, and returns its other keys.
func (b *recordBatch) take(change *recordChange, op *entry.RecordOp, context *entry.Hash) (keys []byte) {
	rest := b.extras
	if change.newContext {
		rest = rest[copy(context[:], rest):]
	}
	op.Action, op.Name.Kind = change.action, change.name.restore(&op.Name.Range)
	op.Holder = change.signer.holder
	if change.part {
		rest = rest[number.DecodeInto(&op.Addresses, rest):]
	} else {
		change.name.restore(&op.Addresses)
	}
	n := max(0, int(change.keys)-1) * len(sig.PublicKey{})
	keys, op.Fields, b.extras = rest[:n], rest[n:][:change.fields], rest[n:][change.fields:]
	return keys
}
