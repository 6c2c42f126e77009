package replica

import (
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A sealedState is the registry at one seal. It never changes.
type sealedState struct {
	chain *trust.Chain // ends with the sealed state's epoch
	tree  checkpoint.Tree
	state *state.State
	// note is the fully cosigned checkpoint, or nil if there is none yet.
	note *checkpoint.Signed

	// An open state also has the round that made it, and where that put each change.
	round   *round
	changes map[entry.ID]uint64
	// openedIn is when the round was committed, or earlier.
	openedIn lead.Moment
	// openedAt is when this replica stored it.
	openedAt time.Time
}

func (p *sealedState) size() uint64        { return p.tree.Size }
func (p *sealedState) epoch() *trust.Epoch { return p.chain.Current() }

func (p *sealedState) number() checkpoint.Number {
	return checkpoint.Number{Epoch: p.epoch().Number, Size: p.size()}
}

// A line is the newest saved state, then the open ones. It never changes.
//
// There are at most two open rounds, except that an upkeep record can follow
// those that its fence left open. The first state lacks cosignatures only when
// it is a seed's opening, which the trustees' record vouches for.
type line []*sealedState

func (l line) base() *sealedState { return l[0] }
func (l line) tip() *sealedState  { return l[len(l)-1] }

// find returns the place of the sealed state with this tree, or -1.
func (l line) find(tree checkpoint.Tree) int {
	return slices.IndexFunc(l, func(p *sealedState) bool { return p.tree == tree })
}

// with returns the line that ends in p, directly after the sealed state at place i.
func (l line) with(i int, p *sealedState) *line { return new(append(slices.Clone(l[:i+1]), p)) }

// open returns the index of a change in an open round.
func (l line) open(id entry.ID) (uint64, bool) {
	for _, p := range l[1:] {
		if index, ok := p.changes[id]; ok {
			return index, true
		}
	}
	return 0, false
}
