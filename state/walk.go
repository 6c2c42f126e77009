package state

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trie"
)

// A walker reads the number spaces, of a state or of a proof.
//
// It checks every bucket on its way: that each item sits at its own prefix,
// and that no two holdings on the path overlap. Two holdings that share a
// number both lie on that number's path, so whatever the root, the lower of the
// two cannot be reached without meeting the other, and is never accepted.
type walker struct {
	*trie.Reader
	held    []number.Range // the holdings on the current path
	pending []item
	err     error
}

func (w *walker) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf(format, args...)
	}
}

// top is the top node of a family's space.
func (w *walker) top(f number.Family) trie.Node {
	w.held = w.held[:0]
	var key keyBuffer
	return w.Subtree(key.space(byte(f)))
}

// enter reads and checks n if its block overlaps r. It returns the block, the
// bucket, and the bucket's holding, if any, which it also adds to w.held.
func (w *walker) enter(n trie.Node, r number.Range) (at number.Range, b bucket, holding item, ok bool) {
	if !n.Exists() || w.err != nil {
		return at, nil, holding, false
	}
	at, ok = block(r.Family, n.Key())
	if !ok {
		w.fail("a key is too long for %s", r.Family)
	}
	if !ok || !at.Overlaps(r) {
		return at, nil, holding, false
	}
	if value, valued := w.Value(n); valued {
		b, holding = value, w.check(at, value)
	}
	return at, b, holding, w.err == nil
}

func (w *walker) check(at number.Range, b bucket) (holding item) {
	var previous item
	for first := true; (first || len(b) > 0) && w.err == nil; first = false {
		var it item
		it, b = b.cut()
		switch {
		case len(it.body) == 0 || !first && previous.Compare(it.Name) >= 0:
			w.fail("the bucket of %s is malformed", at)
		case !at.Contains(it.Range) || it.Range.CommonBits() != at.CommonBits():
			w.fail("%s is filed under %s", it.Range, at)
		case it.Kind == kindHeld:
			if i := slices.IndexFunc(w.held, it.Range.Overlaps); i >= 0 {
				w.fail("holdings %s and %s overlap", w.held[i], it.Range)
			}
			holding = it
			w.held = append(w.held, it.Range)
		}
		previous = it
	}
	return holding
}

// child is the child of n on one side, if r reaches into that half of its block.
func (w *walker) child(n trie.Node, at number.Range, bit int, r number.Range) trie.Node {
	if at.First == at.Last || !r.Contains(at) && !half(at, bit).Overlaps(r) {
		return trie.Node{}
	}
	return w.Child(n, bit)
}

// covering visits the items whose range contains r, outermost bucket first.
func (w *walker) covering(r number.Range, visit func(item)) {
	w.held = w.held[:0]
	var key keyBuffer
	w.Path(key.numbers(r), func(k trie.Key, value []byte) bool {
		if k.Bits < 8 {
			w.fail("a value lies above the key spaces")
			return false
		}
		w.check(number.Prefix(r.Family, r.First, k.Bits-8), value)
		for it, rest := bucket(value).cut(); len(it.body) > 0 && w.err == nil; it, rest = rest.cut() {
			if it.Range.Contains(r) {
				visit(it)
			}
		}
		return w.err == nil
	})
}

// holdings visits the holdings that overlap r, ascending, until yield returns
// false. It does not look inside them, where their records are.
func (w *walker) holdings(r number.Range, yield func(item) bool) {
	w.holdingsUnder(w.top(r.Family), r, yield)
}

func (w *walker) holdingsUnder(n trie.Node, r number.Range, yield func(item) bool) bool {
	at, _, holding, ok := w.enter(n, r)
	if !ok {
		return true
	}
	depth := len(w.held)
	low, high, found := r, r, holding.Range.Overlaps(r)
	if found {
		// A holding straddles its block's middle, so what is left of r on each
		// side lies in that side's half. An empty part overlaps nothing.
		low, _ = r.Below(holding.Range)
		high, _ = r.Above(holding.Range)
	}
	if !w.holdingsUnder(w.child(n, at, 0, low), low, yield) || found && !yield(holding) {
		return false
	}
	w.held = w.held[:depth]
	return w.holdingsUnder(w.child(n, at, 1, high), high, yield)
}

// records visits the records whose name overlaps r, in the order of their
// names, until yield returns false. It also stops if goOn does, which may be nil. That is
// shown each block that is entered, and its holding, once every record that starts lower is yielded.
func (w *walker) records(r number.Range, goOn func(at number.Range, holding item) bool, yield func(item) bool) {
	w.pending = w.pending[:0]
	if w.recordsUnder(w.top(r.Family), r, goOn, yield) {
		w.release(len(w.pending), yield)
	}
}

// recordsUnder holds each record back until the walk has passed its first
// number, because one that is not a prefix sits above others that start lower.
func (w *walker) recordsUnder(n trie.Node, r number.Range, goOn func(number.Range, item) bool, yield func(item) bool) bool {
	at, b, holding, ok := w.enter(n, r)
	if !ok {
		return true
	}
	passed := 0
	for passed < len(w.pending) && w.pending[passed].Range.First.Less(at.First) {
		passed++
	}
	if !w.release(passed, yield) || goOn != nil && !goOn(at, holding) {
		return false
	}
	for it, rest := b.cut(); len(it.body) > 0; it, rest = rest.cut() {
		if it.Kind != kindHeld && it.Range.Overlaps(r) {
			i, _ := slices.BinarySearchFunc(w.pending, it, func(a, b item) int { return a.Compare(b.Name) })
			w.pending = slices.Insert(w.pending, i, it)
		}
	}
	depth := len(w.held)
	if !w.recordsUnder(w.child(n, at, 0, r), r, goOn, yield) {
		return false
	}
	w.held = w.held[:depth]
	return w.recordsUnder(w.child(n, at, 1, r), r, goOn, yield)
}

// release yields and drops the first n pending records.
func (w *walker) release(n int, yield func(item) bool) bool {
	if n == 0 {
		return true
	}
	for _, it := range w.pending[:n] {
		if !yield(it) {
			return false
		}
	}
	w.pending = slices.Delete(w.pending, 0, n)
	return true
}
