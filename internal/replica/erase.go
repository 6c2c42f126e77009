package replica

import "meridian.example/cadastre/internal/archive/erasure"

// savedLog returns the saved state, whose marks decide which documents are erased.
func (r *Replica) savedLog() erasure.Saved {
	if view := r.view.Load(); view != nil { // readers get a state a moment before the line does
		return erasure.Saved{Size: uint64(view.Tree.N), Chain: view.Chain, Marked: view.State.Marked}
	}
	base := r.line.Load().base()
	return erasure.Saved{Size: base.size(), Chain: base.chain, Marked: base.state.Marked}
}
