package state

import (
	"context"
	"io"
	"slices"

	"meridian.example/cadastre/trie"
)

// Weight returns the bytes that the state takes in memory, at most.
func (s *State) Weight() int64 { return s.tree.Weight() }

// Spots is [trie.Tree.Spots].
func (s *State) Spots(count int) []byte { return s.tree.Spots(count) }

// ShareLacking is [trie.Tree.ShareLacking].
func (s *State) ShareLacking(spots []byte) float64 { return s.tree.ShareLacking(spots) }

// UsualWeight is about what a record adds to that.
const UsualWeight = 400

// A Patch gathers the keys that change from one state to the next. It holds only the latest
// state, since an earlier one would keep each pack in memory that has been copied since.
type Patch struct {
	to   *State
	keys map[changedKey]struct{}
}

type changedKey struct {
	bytes string
	bits  int
}

// NewPatch returns the empty patch from s to itself.
func NewPatch(s *State) *Patch { return &Patch{s, map[changedKey]struct{}{}} }

// Extend makes p lead on to s, at a cost in proportion to what differs.
func (p *Patch) Extend(s *State) {
	trie.Diff(p.to.tree, s.tree, func(k trie.Key) { p.keys[changedKey{string(k.Bytes), k.Bits}] = struct{}{} })
	p.to = s
}

// Keys returns how many keys p changes.
func (p *Patch) Keys() int { return len(p.keys) }

// Write writes p in the form in which it follows a snapshot, and returns the weight of its pairs.
func (p *Patch) Write(w io.Writer) (weight int64, _ error) {
	keys := make([]trie.Key, 0, len(p.keys))
	for k := range p.keys {
		keys = append(keys, trie.Key{Bytes: []byte(k.bytes), Bits: k.bits})
	}
	slices.SortFunc(keys, trie.Key.Compare)
	return p.to.tree.WritePatch(w, keys)
}

// A Fetcher gets from any state to the one with a given root, by fetching only what differs.
// It believes neither its source nor the state that it starts from.
type Fetcher struct{ trie trie.Fetcher }

// NewFetcher returns one that starts from s, which may be [Empty].
func NewFetcher(s *State) *Fetcher { return &Fetcher{trie.Fetcher{Tree: s.tree}} }

// OnArrival sets [trie.Fetcher.Arrived].
func (f *Fetcher) OnArrival(arrived func(*State)) {
	f.trie.Arrived = func(t trie.Tree) {
		if s, err := adopt(t); err == nil { // Fetch reports the error
			arrived(s)
		}
	}
}

// Fetch returns the state with this root. Each ask must reach its [State.Answer]. After a failure
// the next call goes on from what arrived, be it for a later root or from another source.
func (f *Fetcher) Fetch(ctx context.Context, root [32]byte, ask trie.Ask) (*State, error) {
	if err := f.trie.Fetch(ctx, root, ask); err != nil {
		return nil, err
	}
	return adopt(f.trie.Tree)
}

// Answer returns the reply to a [Fetcher]'s request.
func (s *State) Answer(request []byte) ([]byte, error) { return s.tree.Answer(request) }
