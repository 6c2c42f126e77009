package cosigners

import (
	"sync/atomic"

	"meridian.example/cadastre/trust"
)

// Newest keeps in memory the longest verified chain that a node has heard of. A node may be unable to store
// a record or to follow it, and must still refuse the keys that it retires. The zero value has heard of none.
type Newest struct{ chain atomic.Pointer[trust.Chain] }

// Hear notes a verified chain.
func (n *Newest) Hear(chain *trust.Chain) {
	for old := n.chain.Load(); old == nil || old.Current().Number < chain.Current().Number; old = n.chain.Load() {
		n.chain.CompareAndSwap(old, chain)
	}
}

// Or returns the chain that was heard of if it is longer than own, and else own. So of two rival records, the node's own counts.
func (n *Newest) Or(own *trust.Chain) *trust.Chain {
	if heard := n.chain.Load(); heard != nil && heard.Current().Number > own.Current().Number {
		return heard
	}
	return own
}
