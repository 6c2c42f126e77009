package replay

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// tail is the engine that applies everything in order to the Merkle trie, as
// a replica does.
type tail struct {
	from Result
	txn  *state.Txn
	// checked is where the seals to check begin.
	checked uint64
}

func newTail(from *Result, checked uint64) *tail {
	t := &tail{*from, from.State.Begin(), checked}
	t.from.FalseSeals = FalseSeals{}
	return t
}

func (*tail) laneCount() int                        { return 0 }
func (t *tail) base() *Result                       { return &t.from }
func (t *tail) openEpoch(e rules.Epoch)             { rules.OpenEpoch(t.txn, e) }
func (t *tail) apply(a *rules.Act) rules.Outcome    { return rules.Apply(t.txn, a) }
func (*tail) flush(c *chunk, applied chan<- *chunk) { applied <- c }
func (*tail) stop()                                 {}
func (t *tail) finish() (*state.State, error)       { return t.txn.Commit(), nil }

func (*tail) expect([]lookup) {}

func (t *tail) other(index uint64, b []byte) rules.Fault {
	root, seal := entry.ParseSeal(b)
	if !seal {
		return rules.Import(t.txn, index, b)
	}
	if index >= t.checked && root != entry.Hash(t.txn.Root()) {
		t.from.FalseSeals.Join(FalseSeals{First: index, Last: index, Count: 1})
	}
	return rules.None
}

func (t *tail) directory() rules.Directory { return t.txn }
