package cosigners

import (
	"cmp"
	"sync/atomic"

	"meridian.example/cadastre/trust"
)

// Newest keeps in memory the longest verified chain that a node has heard of. A node may be unable to store
// a record or to follow it, and must still refuse the keys that it retires. The zero value has heard of none.
type Newest struct{ chain atomic.Pointer[trust.Chain] }

// Hear notes a verified chain.
func (n *Newest) Hear(chain *trust.Chain) {
	for old := n.chain.Load(); old == nil || supersedes(chain, old); old = n.chain.Load() {
		n.chain.CompareAndSwap(old, chain)
	}
}

// supersedes reports whether a chain is longer than old, or a rival with a later recovery. Either rival
// may be the one that opened, and a recovery retires more keys.
func supersedes(chain, old *trust.Chain) bool {
	return cmp.Or(cmp.Compare(chain.Current().Number, old.Current().Number), cmp.Compare(lastRecovery(chain), lastRecovery(old))) > 0
}

// lastRecovery returns the number of the latest epoch that no upkeep opened.
func lastRecovery(chain *trust.Chain) uint64 {
	n := chain.Current().Number
	for chain.Epoch(n).Record.Kind == trust.Upkeep {
		n--
	}
	return n
}

// Or returns the chain that was heard of if it is longer than own, and else own. So of two rival records, the node's own counts.
func (n *Newest) Or(own *trust.Chain) *trust.Chain {
	if heard := n.chain.Load(); heard != nil && heard.Current().Number > own.Current().Number {
		return heard
	}
	return own
}
