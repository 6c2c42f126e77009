package state

import (
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A write copies and hashes its whole bucket. An intruder can put any number of
// records in one, and the time would grow with their square. So a Txn holds back
// the records for a crowded bucket, and writes them together when they are needed.

const (
	// crowdedBucket is the size in bytes from which records are held back.
	crowdedBucket = 64 << 10
	// mostHeldBack bounds the cost of keeping those records in order.
	mostHeldBack = 1 << 13
)

func (x *Txn) findHeldBack(name entry.Name) (int, bool) {
	return slices.BinarySearchFunc(x.heldBack, name, func(it item, name entry.Name) int { return it.Compare(name) })
}

// Record implements rules.Reader.
func (x *Txn) Record(name entry.Name) rules.Record {
	if i, held := x.findHeldBack(name); held {
		return x.heldBack[i].body
	}
	return x.view.Record(name)
}

// Records implements rules.Reader. They come in the order of their names.
func (x *Txn) Records(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	if len(x.heldBack) == 0 {
		return x.view.Records(r)
	}
	return func(yield func(entry.Name, rules.Record) bool) {
		offer := func(it item) bool { return len(it.body) == 0 || !it.Range.Overlaps(r) || yield(it.Name, it.body) }
		held := x.heldBack
		for name, rec := range x.view.Records(r) {
			for ; len(held) > 0 && held[0].Compare(name) < 0; held = held[1:] {
				if !offer(held[0]) {
					return
				}
			}
			replaced := len(held) > 0 && held[0].Name == name
			if !replaced && !yield(name, rec) {
				return
			}
		}
		for len(held) > 0 && offer(held[0]) {
			held = held[1:]
		}
	}
}

// putRecord writes a record or holds it back, and returns the old one.
func (x *Txn) putRecord(name entry.Name, rec rules.Record) (old rules.Record) {
	at, held := x.findHeldBack(name)
	if held {
		x.work += int64(len(rec))
		old = x.heldBack[at].body
		x.heldBack[at].body = append([]byte(nil), rec...)
		return old
	}
	var key keyBuffer
	k := key.numbers(name.Range)
	b, _ := x.reader.Get(k)
	if len(b) < crowdedBucket {
		return x.putItemIn(k, b, item{name, rec}).body
	}
	x.work += int64(len(b))
	_, old, _ = bucket(b).find(name)
	x.heldBack = slices.Insert(x.heldBack, at, item{name, append([]byte(nil), rec...)})
	if len(x.heldBack) == mostHeldBack {
		x.writeHeldBack()
	}
	return old
}

// writeHeldBack writes each bucket that has records held back, once.
func (x *Txn) writeHeldBack() {
	if x.heldBack == nil {
		return
	}
	byBucket := map[number.Range][]item{}
	for _, it := range x.heldBack {
		prefix := rules.CoveringPrefix(it.Range)
		byBucket[prefix] = append(byBucket[prefix], it)
	}
	x.heldBack = nil
	for prefix, items := range byBucket {
		var key keyBuffer
		k := key.numbers(prefix)
		rest, _ := x.reader.Get(k)
		var parts [][]byte
		for _, it := range items {
			before, _, after := bucket(rest).find(it.Name)
			if len(before) > 0 {
				parts = append(parts, before)
			}
			if len(it.body) > 0 {
				parts = append(parts, it.appendHead(nil), it.body)
			}
			rest = after
		}
		if len(parts)+len(rest) == 0 {
			x.delete(k)
		} else {
			x.put(k, append(parts, rest)...)
		}
	}
}
