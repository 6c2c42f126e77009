// Package erasure keeps a store of documents in step with the erasures in the saved log.
//
// Only the saved log decides. A replica asks the saved state, which has the mark of
// every valid erasure. A mirror has no state, and believes none that the leader shows
// it, so it keeps a Ledger of the erasures that it has read and acts only on orders,
// and on those members' erasures that the trustees have passed on.
// The store's own list of erasures withholds documents until the log bears it out.
package erasure

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Saved is what a node knows to be saved at one moment.
type Saved struct {
	// Size is that of a fully cosigned tree which the node's log holds. Only a recovery lowers it.
	Size  uint64
	Chain *trust.Chain
	// Marked asks the state at Size. It is nil on a node that has none.
	Marked func(rules.Mark) bool
}

// PoolsOrder is the mark of an order to erase document k in the pool's name. Beside the Marks, it erases a document
// that an entry names if a recovery set all of that entry aside, since its parties may then not exist.
func PoolsOrder(k document.Key) rules.Mark {
	return rules.Erasure(&entry.Erase{Holder: entry.Pool, Index: k.Index, Document: k.Hash}, true)
}

// Marks returns the marks of which any one erases document k, given the change at
// k's index, which may be nil. There are none unless that change names the document, or was
// given up. Nobody can tell who was a party to it then, so the pool stands in, by order only.
func Marks(chain *trust.Chain, k document.Key, source *entry.Change) []rules.Mark {
	marks := partiesMarks(k, source)
	if GivenUp(chain, k.Index) {
		marks = append(marks, PoolsOrder(k))
	}
	return marks
}

// Erases reports whether m erases a document of source, which is the change at its index or nil, in a log with these verdicts.
func Erases(m rules.Mark, source *entry.Change, verdicts *verdict.Store) bool {
	k := document.Key{Index: m.Index, Hash: m.Hash}
	marks := partiesMarks(k, source)
	return slices.Contains(marks, m) || len(marks) > 0 && m == PoolsOrder(k) && skipsAll(verdicts, m.Index)
}

// GivenUp reports whether a recovery went on without the entry at index.
func GivenUp(chain *trust.Chain, index uint64) bool {
	for n := chain.Current().Number; n > 1; n-- {
		if slices.ContainsFunc(chain.Epoch(n).Record.Lost, func(h trust.Hole) bool { return h.First <= index && index < h.End }) {
			return true
		}
	}
	return false
}

func partiesMarks(k document.Key, source *entry.Change) (marks []rules.Mark) {
	if source == nil {
		return nil
	}
	for _, d := range source.Documents() {
		if d.Hash != k.Hash {
			continue
		}
		for _, party := range source.Parties() {
			op := &entry.Erase{Holder: party, Index: k.Index, Document: k.Hash}
			for _, m := range []rules.Mark{rules.Erasure(op, true), rules.Erasure(op, false)} {
				if m.Erases(k.Index, source, d) {
					marks = append(marks, m)
				}
			}
		}
	}
	return marks
}

// Named returns the document that op asks to erase.
func Named(op *entry.Erase) document.Key { return document.Key{Index: op.Index, Hash: op.Document} }
