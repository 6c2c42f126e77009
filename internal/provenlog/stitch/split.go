package stitch

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// split searches for the two children of a node whose hash is proven. It tries the
// cheapest way first: the plain search, then the same with slow sources read to the end,
// and last the search between landmarks. However they are found, the children must hash
// to want, so the order costs only time.
func (p *Pool) split(s Span, want Hash, limit Effort) (children [2]Hash, ok bool) {
	if ended, isKnown := p.recall(s, want); isKnown && limit == Exhaustive {
		if !ended.ok { // A source that has been mended since is found at little cost.
			ended.children, ended.ok = p.search(s, want, Quick)
		}
		return p.conclude(want, ended)
	}
	if p.guide.engaged.Load() { // it helped before, and failing without it is slow
		children, _, ok = p.searchGuided(s, want)
		if ok {
			p.remember(s, want, endedSearch{children: children, ok: true})
			return children, true
		}
	}
	children, ok = p.search(s, want, limit)
	if ok || limit < Exhaustive || p.pins != nil {
		return children, ok
	}
	if patient := p.patient(); patient != nil {
		return patient.split(s, want, limit)
	}
	left, right := s.children()
	if !p.pruned.overlap(s, s) || len(p.guesses(right, limit)) == 0 || len(p.guesses(left, limit)) == 0 {
		return children, false // every mixture was tried, or there is none
	}
	var ended endedSearch
	ended.children, ended.crowded, ended.ok = p.searchGuided(s, want)
	if p.patient() == nil { // or else some source went unread
		p.remember(s, want, ended)
	}
	return p.conclude(want, ended)
}

func (p *Pool) conclude(want Hash, ended endedSearch) (children [2]Hash, ok bool) {
	if !ended.ok && ended.crowded != (Span{}) {
		// Some mixture went untried, so nobody may be told that these entries are missing.
		p.undecided.Store(want, ended.crowded)
	}
	return ended.children, ended.ok
}

func (p *Pool) search(s Span, want Hash, limit Effort) (children [2]Hash, ok bool) {
	// Usually the first source will do, and the others need not be read at all.
	for _, i := range p.order {
		if !covers(p.sources[i], s) {
			continue
		}
		left, right := s.children()
		children = [2]Hash{p.claim(i, left), p.claim(i, right)}
		if parent(children[0], children[1]) == want && want != (Hash{}) {
			return children, true
		}
		if placeOf(p.sources[i]) == Near { // The others' claims cost far less than the search below.
			break
		}
	}
	if s.Len() <= ChunkSize {
		limit = min(limit, mixAll) // more effort only reads other chunks
	}
	for effort := Quick; effort <= limit; effort++ {
		children, ok = p.match(s, want, effort)
		if ok {
			return children, true
		}
		if effort != mix {
			continue
		}
		// Among many copies, each one's noise crowds out the true mixture. Between
		// two good ones there are few enough mixtures to try them all.
		for _, pair := range p.pairs() {
			children, ok = pair.matchCheaply(s, want)
			if ok {
				pair.wins.Add(1)
				return children, true
			}
		}
	}
	return [2]Hash{}, false
}

// covers is false of a source that is too short, or that leaves the chunk of s to others.
func covers(src Source, s Span) bool {
	partial, ok := src.(interface{ Defers(chunk uint64) bool })
	return src.Size() >= s.End && (!ok || s.Len() > ChunkSize || !partial.Defers(s.First/ChunkSize))
}

func (p *Pool) match(s Span, want Hash, effort Effort) ([2]Hash, bool) {
	leftSpan, rightSpan := s.children()
	// The right side first: it is the smaller, and a tree that no source holds has no guesses there.
	rights := p.guesses(rightSpan, effort)
	if len(rights) == 0 {
		return [2]Hash{}, false
	}
	for _, l := range p.guesses(leftSpan, effort) {
		for _, r := range rights {
			if merkle.Node(l.hash, r.hash) == want {
				return [2]Hash{l.hash, r.hash}, true
			}
		}
		if p.ctx.Err() != nil {
			break
		}
	}
	return [2]Hash{}, false
}

// maxPaired is how many sources, from the first, are tried in pairs.
const maxPaired = 16

// pairs returns a pool for every two sources, those that have helped before first.
func (p *Pool) pairs() []*Pool {
	p.pairing.Do(func() {
		var whole []int
		for i, src := range p.sources {
			if _, sparse := src.(*Sparse); !sparse && len(whole) < maxPaired {
				whole = append(whole, i)
			}
		}
		for n, i := range whole {
			for _, j := range whole[:n] {
				pair := p.over(p.sources[j], p.sources[i])
				pair.parent = p
				pair.members = []int{j, i}
				pair.pins, pair.Sound = p.pins, nil // or each pair would check the same signatures
				pair.copySets.limit = 1
				p.paired = append(p.paired, pair)
			}
		}
	})
	wins := make(map[*Pool]int64, len(p.paired))
	for _, pair := range p.paired {
		wins[pair] = pair.wins.Load()
	}
	return slices.SortedStableFunc(slices.Values(p.paired), func(a, b *Pool) int { return cmp.Compare(wins[b], wins[a]) })
}

// matchCheaply is match with as much effort as takes reading only a few chunks.
func (p *Pool) matchCheaply(s Span, want Hash) ([2]Hash, bool) {
	switch {
	case s.Len() > ChunkSize && p.readsFew(readDisputed):
		return p.match(s, want, readDisputed)
	case s.Len() <= ChunkSize || p.readsFew(mix):
		return p.match(s, want, mix)
	}
	return [2]Hash{}, false
}

func (p *Pool) readsFew(effort Effort) bool {
	const few = 8
	reads := 0
	for s := (Span{0, ChunkSize}); s.End <= p.size && reads <= few; s = (Span{s.End, s.End + ChunkSize}) {
		if p.mustRead(s, effort) {
			reads++
		}
	}
	return reads <= few
}
