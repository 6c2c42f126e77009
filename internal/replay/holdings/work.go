package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/table"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// Work is one chunk's ordered entries, and what applying them gives. It aliases the
// chunk, and so do its Skips. Reuse it for a later chunk.
type Work struct {
	// Effects and Skips are set once it is applied.
	Effects stage.Effects
	Skips   []stage.Skip

	end   uint64
	items []item
	// keys backs the items' Signers.
	keys []sig.PublicKey
	// lookups are those that the items will probably need.
	lookups []lookup
}

// item is a change, or else raw bytes and no Op.
type item struct {
	rules.Act
	raw []byte
	// forPool is set if the change acts for the pool, and not on a record.
	forPool bool
	// lookups is how many of the work's lookups belong to it and those before.
	lookups int
}

// Prepare parses c's ordered entries. It does all that needs no state, so any core may call it.
func (w *Work) Prepare(c *stage.Chunk) {
	clear(w.items)
	clear(w.Skips)
	*w = Work{Effects: w.Effects[:0], Skips: w.Skips[:0], end: c.End, items: w.items[:0], keys: w.keys[:0], lookups: w.lookups[:0]}
	var decoder entry.Decoder
	var change entry.Change
	var e stage.Entry
	for rest := c.Ordered; len(rest) > 0; {
		rest = rest.Cut(&e)
		if n := len(w.items); n == cap(w.items) && n >= 256 {
			// Room for the rest at this rate, since growing by appends would touch five times the memory.
			w.items = slices.Grow(w.items, n*len(rest)/(len(c.Ordered)-len(rest))+n/8)
		}
		index := c.Index(e.Place)
		if !e.IsChange {
			w.items = append(w.items, item{Act: rules.Act{Index: index, ID: verdict.MalformedID(e.Bytes)}, raw: e.Bytes, lookups: len(w.lookups)})
			continue
		}
		if _, err := decoder.Decode(e.Bytes, &change); err != nil {
			panic("holdings: the scan passed on a change that does not parse: " + err.Error())
		}
		w.keys = slices.Grow(w.keys, len(e.Keys)/len(sig.PublicKey{}))
		signers := slices.Clip(c.AppendSigners(w.keys[len(w.keys):], index, e.Keys))
		w.keys = w.keys[:len(w.keys)+len(signers)]
		w.add(rules.Act{Index: index, ID: e.ID, Context: change.Context, Stamp: change.Stamp, Op: stage.Detach(change.Op), Signers: signers})
	}
}

func (w *Work) add(a rules.Act) {
	expect := func(holder entry.HolderID, key sig.PublicKey) {
		w.lookups = append(w.lookups, lookup{table.Hash(&holder), table.Hash(&contactKey{holder, key})})
	}
	parties := a.Op.Parties()
	for _, holder := range parties {
		for _, key := range a.Signers[:min(4, len(a.Signers))] {
			expect(holder, key)
		}
	}
	forPool := len(parties) > 0 && parties[0] == entry.Pool
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		forPool = false
	case *entry.SetRole:
		expect(op.Holder, op.Key)
	case *entry.AddContact:
		expect(op.Holder, op.Contact.Key)
	case *entry.RemoveContact:
		expect(op.Holder, op.Key)
	}
	w.items = append(w.items, item{Act: a, forPool: forPool, lookups: len(w.lookups)})
}

// warm reads what another core wrote for these items, so that the misses overlap.
func warm(items []item) (sum byte) {
	for i := range items {
		it := &items[i]
		sum += it.ID[0] + it.Context[31] + byte(len(it.Barred))
		if len(it.Signers) > 0 {
			sum += it.Signers[0][0]
		}
		switch op := it.Op.(type) {
		case *entry.AddContact:
			sum += op.Holder[0] + op.Contact.Details[31]
		case *entry.RemoveContact:
			sum += op.Holder[0]
		case *entry.SetRole:
			sum += op.Holder[0] + byte(op.Role)
		case *entry.Transfer:
			sum += op.From[0] + op.To[31] + byte(len(op.Evidence))
		}
	}
	return sum
}
