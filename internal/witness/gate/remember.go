package gate

// Term returns the latest term that the gate has heard in its epoch.
func (g *Gate) Term() uint64 { return g.term }

// Recall takes a term that the node heard in this epoch before it started.
func (g *Gate) Recall(term uint64) { g.term = max(g.term, term) }
