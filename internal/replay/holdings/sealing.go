package holdings

import (
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

// A pairNotes makes effects of a view's writes to the trie, for a plan that checks seals.
type pairNotes struct {
	state.Writer
	view  *view
	limit *stage.SealLimit
	bytes []byte
}

func newPairNotes(v *view, limit *stage.SealLimit) *pairNotes {
	n := &pairNotes{view: v, limit: limit}
	n.To = n
	return n
}

// add notes an effect, unless the chunk has too many. Each has a whole value, and a small change can write
// any number of large ones. Only an import's are bounded by its own size.
func (n *pairNotes) add(e stage.Effect) {
	switch v := n.view; {
	case n.limit.PassedBy(v.index):
	case len(v.effects) <= n.limit.EffectBytes || v.importing:
		v.note(e)
	default:
		n.limit.Lower(v.index)
	}
}

// Put implements state.Pairs.
func (n *pairNotes) Put(k trie.Key, value []byte) { n.note(k, value, true) }

// Delete implements state.Pairs.
func (n *pairNotes) Delete(k trie.Key) { n.note(k, nil, false) }

func (n *pairNotes) note(k trie.Key, value []byte, put bool) {
	n.bytes = append(append(binary.AppendUvarint(n.bytes[:0], uint64(len(k.Bytes))), k.Bytes...), value...)
	n.add(stage.Effect{Kind: stage.Wrote, Bytes: n.bytes, Flag: put})
}

// putHolding is given who had the same holding before, or nil.
func (n *pairNotes) putHolding(h rules.Holding, before *entry.HolderID) {
	if before != nil && *before != h.Holder {
		n.ListHolding(*before, h.Range, false)
	}
	if before == nil || *before != h.Holder {
		n.ListHolding(h.Holder, h.Range, true)
	}
	n.bytes = state.AppendHoldingBody(h.Range.Append(n.bytes[:0]), h)
	n.add(stage.Effect{Kind: stage.Held, Bytes: n.bytes})
}

func (n *pairNotes) deleteHolding(h rules.Holding) {
	n.ListHolding(h.Holder, h.Range, false)
	n.add(stage.Effect{Kind: stage.Held, Bytes: h.Range.Append(n.bytes[:0])})
}

// holderOfExactly returns nil unless one holding has just these numbers.
func (v *view) holderOfExactly(r number.Range) *entry.HolderID {
	if found := v.tables.holdings[familyOf(r.Family)].Find(r, nil); len(found) > 0 && found[0].Range == r {
		return &found[0].Value.holder
	}
	return nil
}
