package spans

import "meridian.example/cadastre/number"

// An ID is the place of a span in its map, or 0 for none. A registry has millions of
// holdings, and the collector would follow a pointer to each from every table that names it.
type ID uint32

const pageSpans = 512

// places has the spans of a map, which never move.
type places[V any] struct {
	// KeepsPlaces has the place of a span that is gone stay empty until Recycle is called.
	// An ID then stands for the same numbers or for none, so that a caller may cache it by itself.
	KeepsPlaces bool

	pages         [][]Span[V]
	last          ID
	count         int
	retired, free []ID
}

// At returns the span in a place, or nil for place 0.
func (p *places[V]) At(id ID) *Span[V] {
	if id == 0 {
		return nil
	}
	return &p.pages[id/pageSpans][id%pageSpans]
}

func (p *places[V]) add(r number.Range, value V) (id ID) {
	if n := len(p.free) - 1; n >= 0 {
		id, p.free = p.free[n], p.free[:n]
	} else {
		p.last++
		if id = p.last; int(id/pageSpans) == len(p.pages) {
			p.pages = append(p.pages, make([]Span[V], pageSpans))
		}
	}
	p.count++
	*p.At(id) = Span[V]{value, r, id}
	return id
}

// retire is for a span that has left the trees, or 0.
func (p *places[V]) retire(id ID) {
	if id == 0 {
		return
	}
	p.count--
	if *p.At(id) = (Span[V]{}); p.KeepsPlaces {
		p.retired = append(p.retired, id)
	} else {
		p.free = append(p.free, id)
	}
}

// Retired counts the places that wait for Recycle.
func (p *places[V]) Retired() int { return len(p.retired) }

// Recycle is for a caller who has dropped the ID of every span that is gone.
func (p *places[V]) Recycle() { p.free, p.retired = append(p.free, p.retired...), p.retired[:0] }
