package state

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
)

const (
	// pageBytes ends a page early, so that large values or many tombstones cannot
	// make one proof enormous. Each item counts for its body and itemBytes.
	pageBytes = 1 << 20
	itemBytes = 128

	maxAmbiguous = 64
)

// An evaluation is one run of a query, the same for prover and verifier. What
// it reads never depends on out, which is nil when only a proof is wanted.
type evaluation struct {
	*walker
	q            Query
	out          *Answer
	items, bytes int
	// holdingBytes is how many bytes of holdings a page of inside: may pass, or 0 for any number.
	holdingBytes int
	cut          bool
}

// evaluate reports whether the page ended because it had passed holdingBytes.
func evaluate(w *walker, q Query, holdingBytes int, out *Answer) (cut bool) {
	e := evaluation{walker: w, q: q, out: out, holdingBytes: holdingBytes}
	switch q.Kind {
	case QueryNumbers:
		e.numbers()
	case QueryInside:
		e.inside()
	case QueryHolder:
		if id, ok := e.subject(); ok {
			e.contacts(spaceContact, id)
		}
	case QueryRemoved:
		if id, ok := e.subject(); ok {
			e.contacts(spaceTombstone, id)
		}
	case QueryHoldings:
		if id, ok := e.subject(); ok {
			e.holdingsOf(id)
		}
	case QueryMeta:
		e.meta()
	case QuerySets:
		e.setHeads()
	case QuerySet:
		e.set()
	}
	return e.cut
}

// fits counts one more value towards the page, unless the page is full. listed
// says whether the value will be shown.
func (e *evaluation) fits(value []byte, listed bool) bool {
	if e.bytes >= pageBytes || listed && e.items == cmp.Or(e.q.Limit, DefaultLimit) {
		return false
	}
	e.bytes += len(value) + itemBytes
	if listed {
		e.items++
	}
	return true
}

// after is the name at which the previous page ended, if there was one.
func (e *evaluation) after() (entry.Name, bool) {
	var buf keyBuffer
	name, n := decodeName(buf[:copy(buf[:], e.q.After)])
	return name, n > 0
}

// more says that another page follows the item with this cursor.
func (e *evaluation) more(cursor []byte) {
	if e.out != nil {
		next := e.q
		next.After = string(cursor)
		e.out.Next = &next
	}
}

func (e *evaluation) moreAfter(name entry.Name) {
	var buf keyBuffer
	e.more(name.Append(buf[:0]))
}

func (e *evaluation) numbers() {
	r := e.q.Range
	if after, ok := e.after(); ok {
		if rest, ok := r.Above(after.Range); ok {
			e.spanned(rest)
		}
		return
	}
	var holding item
	e.covering(r, func(it item) {
		if it.Kind == kindHeld {
			holding = it
		} else if e.out != nil {
			for extent := range extents(it) {
				if extent.Contains(r) {
					e.out.Records = appendPieces(e.out.Records, it, extent, r)
				}
			}
		}
	})
	if e.out != nil {
		slices.SortFunc(e.out.Records, bySpecificity)
	}
	if len(holding.body) == 0 {
		e.spanned(r)
		return
	}
	id := holderOf(holding)
	if value := e.holder(id); e.out != nil {
		e.out.Holder = e.newHolder(id, value)
		e.out.Holding = new(e.newHolding(holding, e.out.Holder.Handle))
	}
}

// spanned lists the holdings that overlap r.
func (e *evaluation) spanned(r number.Range) {
	var last entry.Name
	var sole entry.HolderID
	rest, whole := r, r == e.q.Range // whole: one holder has everything below rest
	e.holdings(r, func(it item) bool {
		if !e.fits(it.body, true) {
			e.moreAfter(last)
			return false
		}
		id := holderOf(it)
		value := e.holder(id)
		e.bytes += len(value)
		whole = whole && !rest.First.Less(it.Range.First) && (e.items == 1 || id == sole)
		last, sole = it.Name, id
		rest, _ = rest.Above(it.Range)
		if e.out != nil {
			holder := e.newHolder(id, value)
			e.out.Holdings = append(e.out.Holdings, e.newHolding(it, holder.Handle))
			if whole && !rest.Valid() {
				e.out.Holder = holder
			}
		}
		return true
	})
}

func (e *evaluation) inside() {
	r, from := e.q.Range, e.q.Range
	last, resumed := e.after()
	if resumed && from.First.Less(last.Range.First) {
		from.First = last.Range.First
	}
	passed := 0
	// Holdings are not listed, but the proof shows each one that the walk passes.
	holdingsFit := func(at number.Range, holding item) bool {
		passed += len(holding.body)
		if e.holdingBytes == 0 || passed <= e.holdingBytes {
			return true
		}
		done, _ := from.Below(at)
		if !done.Valid() || done.Last == from.First { // the next page must start higher than this one
			return true
		}
		e.cut = true
		e.moreAfter(entry.Name{Kind: entry.KindAssignment, Range: number.Single(r.Family, done.Last)})
		return false
	}
	e.records(from, holdingsFit, func(it item) bool {
		if resumed && it.Compare(last) <= 0 {
			return true
		}
		listed := false
		for extent := range extents(it) {
			listed = listed || r.Contains(extent) && r != extent
		}
		if !e.fits(it.body, listed) {
			e.moreAfter(last)
			return false
		}
		last = it.Name
		if listed && e.out != nil {
			for extent := range extents(it) {
				if r.Contains(extent) {
					e.out.Records = appendPieces(e.out.Records, it, extent, r)
				}
			}
		}
		return true
	})
}

// subject finds the holder that the query names.
func (e *evaluation) subject() (id entry.HolderID, ok bool) {
	var key keyBuffer
	id = e.q.Holder
	if e.q.Handle != "" {
		var buf [maxAmbiguous]entry.HolderID
		found := buf[:0]
		ids(e.Reader, key.handle(e.q.Handle, nil), trie.Key{}, func(id [32]byte, _ []byte) bool {
			found = append(found, id)
			return len(found) < maxAmbiguous
		})
		if len(found) > 1 && e.out != nil {
			e.out.Ambiguous = append([]entry.HolderID(nil), found...)
		}
		if len(found) != 1 {
			return id, false
		}
		id = found[0]
	}
	value, ok := e.Get(key.holder(id))
	if e.out != nil && ok {
		e.out.Holder = e.newHolder(id, value)
	}
	if e.out != nil && e.q.Handle != "" && (!ok || rules.FoldHandle(e.out.Holder.Handle) != rules.FoldHandle(e.q.Handle)) {
		e.fail("the index gives handle %q to holder %s, which does not have it", e.q.Handle, id)
	}
	// Later pages go by id, in case the handle moves meanwhile.
	e.q.Holder, e.q.Handle = id, ""
	return id, ok
}

// contacts lists a holder's live contacts or its tombstones, by their space.
func (e *evaluation) contacts(space byte, id entry.HolderID) {
	var prefix, from keyBuffer
	var last [32]byte
	resumed := copy(last[:], e.q.After) > 0
	e.q.Limit = cmp.Or(e.q.Limit, MaxLimit) // so that a holder's contacts nearly always come whole
	ids(e.Reader, prefix.join(space, id[:], nil), from.join(space, id[:], last[:len(e.q.After)]), func(public [32]byte, value []byte) bool {
		if resumed && public == last {
			return true
		}
		if !e.fits(value, true) {
			e.more(last[:])
			return false
		}
		last = public
		if e.out != nil && space == spaceTombstone {
			e.out.Removed = append(e.out.Removed, public)
		} else if e.out != nil {
			c, err := decodeContact(value, true)
			e.decoded("a contact", err)
			e.out.Holder.Contacts = append(e.out.Holder.Contacts, showContact(public, c))
		}
		return true
	})
}

// holdingsOf follows each entry of the index to the holding itself, or a
// hostile root could list one number under two holders.
func (e *evaluation) holdingsOf(id entry.HolderID) {
	var prefix, buf keyBuffer
	var from trie.Key
	last, resumed := e.after()
	if resumed {
		from = buf.held(id, last.Range)
	}
	e.Scan(prefix.join(spaceHeld, id[:], nil), from, func(k trie.Key, _ []byte) bool {
		r, n := number.Decode(k.Bytes[1+len(id):])
		if n == 0 || k.Bits != 8*(1+len(id)+n) {
			e.fail("the index of holder %s has a malformed key", id)
			return false
		}
		if r == last.Range {
			return true
		}
		if !e.fits(nil, true) {
			e.moreAfter(last)
			return false
		}
		var holding item
		last = heldName(r)
		e.covering(r, func(it item) {
			e.bytes += len(it.body)
			if it.Name == last {
				holding = it
			}
		})
		if len(holding.body) == 0 || holderOf(holding) != id {
			e.fail("the index gives %s to holder %s, which does not hold it", r, id)
			return false
		}
		if e.out != nil {
			e.out.Holdings = append(e.out.Holdings, e.newHolding(holding, e.out.Holder.Handle))
		}
		return true
	})
}

func (e *evaluation) meta() {
	var key keyBuffer
	if value, ok := e.Get(key.space(spaceMeta)); ok && e.out != nil {
		m, err := decodeMeta(value)
		e.decoded("the meta", err)
		e.out.Meta = &Meta{m.Version, m.Context, m.Trustees}
	}
}
