package stitch

import (
	"math"
	"math/bits"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// Effort says how hard to search for the hashes behind a root.
type Effort int

const (
	// Quick tries each source's own version, with gaps filled from the others.
	Quick        Effort = iota
	mix                 // also tries mixtures of sources that mostly agree
	mixAll              // also mixes in those that differ all over
	readDisputed        // also rehashes chunks whose stored hashes disagree
	readAll             // also rehashes every chunk of every source
	// Exhaustive tries everything, and may read all sources from end to end.
	Exhaustive = readAll
)

// Mixtures grow exponentially with the number of places where the sources differ.
// A node keeps all of them up to maxGuesses, and past that the likeliest few.
const (
	maxGuesses  = 1024
	keptGuesses = 128
	everySource = ^uint64(0)
	uncounted   = -1
	sourceBits  = 64
)

// A guess is a possible hash of a tree node. Its other fields only order the
// search: no number of agreeing sources proves anything.
type guess struct {
	hash     Hash
	sources  uint64 // a bit for each source that could supply it
	switches int    // how often it changes source on the way
	dissent  int    // how many sources it overrules, summed over its disputes

	left, right int32 // which guesses for its children it pairs
}

// Sources 64 apart share a bit. That is safe, since the bits only steer the search.
func sourceBit(source int) uint64 { return 1 << (source % sourceBits) }

// addGuess notes that a source suggests h, unless h is unknown.
func addGuess(found []guess, h Hash, source int) []guess {
	if h == (Hash{}) {
		return found
	}
	bit := sourceBit(source)
	for i := range found {
		if found[i].hash == h {
			found[i].sources |= bit
			return found
		}
	}
	return append(found, guess{hash: h, sources: bit, dissent: uncounted})
}

// fromChildren guesses a node's hash by pairing the guesses for its children.
func (p *Pool) fromChildren(s Span, effort Effort, guesses func(Span, Effort) []guess) []guess {
	leftSpan, rightSpan := s.children()
	left := guesses(leftSpan, effort)
	if len(left) == 0 {
		return nil // which also ends the walk over a tree of absurd size
	}
	right := guesses(rightSpan, effort)
	crowded := len(left)*len(right) > maxGuesses
	if crowded && effort > Quick {
		p.pruned.add(s)
	}
	var found []guess
	for i, l := range left {
		for j, r := range right {
			if crowded && (i+1)*(j+1) > maxGuesses/2 {
				break // an unlikely guess is paired only with likely ones
			}
			g := guess{
				left:     int32(i),
				right:    int32(j),
				sources:  l.sources & r.sources,
				switches: l.switches + r.switches,
				dissent:  l.dissent + r.dissent,
			}
			if g.sources == 0 {
				if effort == Quick {
					continue
				}
				g.sources, g.switches = l.sources|r.sources, g.switches+1
			}
			found = append(found, g)
		}
	}
	if crowded || effort == Quick {
		found = rank(found, keptGuesses)
	}
	for i, g := range found {
		found[i].hash = merkle.Node(left[g.left].hash, right[g.right].hash)
	}
	return found
}

// settle merges equal guesses and puts the likeliest first.
func settle(found []guess) []guess {
	if len(found) > 1 {
		found = merge(found)
	}
	if len(found) == 1 {
		// Where nobody disagrees, a source with a gap may borrow from the others.
		return []guess{{hash: found[0].hash, sources: everySource}}
	}
	// Dissent is counted from the best guess. Otherwise a wholly foreign copy, which
	// overrules the others once, would outrank a mixture that settles many disputes.
	normalize(found)
	var all uint64
	for _, g := range found {
		all |= g.sources
	}
	for i, g := range found {
		if g.dissent == uncounted {
			found[i].dissent = bits.OnesCount64(all &^ g.sources)
		}
	}
	normalize(found)
	return rank(found, len(found))
}

// normalize counts dissent from the guess that has the least.
func normalize(found []guess) {
	least := math.MaxInt
	for _, g := range found {
		if g.dissent != uncounted {
			least = min(least, g.dissent)
		}
	}
	for i, g := range found {
		if g.dissent != uncounted {
			found[i].dissent -= least
		}
	}
}

func merge(found []guess) []guess {
	at := make(map[Hash]int, len(found))
	var out []guess
	for _, g := range found {
		i, seen := at[g.hash]
		if !seen {
			at[g.hash] = len(out)
			out = append(out, g)
			continue
		}
		out[i].sources |= g.sources
		out[i].switches = min(out[i].switches, g.switches)
		out[i].dissent = max(out[i].dissent, g.dissent)
	}
	return out
}

// rank returns the likeliest guesses in order, taking turns between two ideas of
// likely. The fewest switches is right when one copy is mostly true, however
// outnumbered. The least dissent is right when many each have scattered damage.
func rank(found []guess, keep int) []guess {
	if len(found) < 2 {
		return found
	}
	// A key packs both measures above the position, so that plain integers sort.
	const width, mask = 20, 1<<20 - 1
	var orders [2][]uint64
	for i, g := range found {
		switches, dissent := uint64(min(g.switches, mask)), uint64(min(g.dissent, mask))
		orders[0] = append(orders[0], dissent<<(2*width)|switches<<width|uint64(i))
		orders[1] = append(orders[1], switches<<(2*width)|dissent<<width|uint64(i))
	}
	slices.Sort(orders[0])
	slices.Sort(orders[1])
	ranked, taken := make([]guess, 0, min(keep, len(found))), make([]bool, len(found))
	for turn := 0; len(ranked) < cap(ranked); turn++ {
		if i := orders[turn%2][turn/2] & mask; !taken[i] {
			ranked = append(ranked, found[i])
			taken[i] = true
		}
	}
	return ranked
}
