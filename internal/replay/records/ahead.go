package records

import (
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/table"
	"meridian.example/cadastre/number"
)

// warm reads, in steps, what following the first few effects will need, and returns the rest.
// Every shard follows every effect, so with many shards this is most of their work.
func (u *upper) warm(effects stage.Effects) stage.Effects {
	const few = 32
	moved := make([]number.Range, 0, few)
	edits := make([]stage.Effect, 0, few)
	var e stage.Effect
	for n := 0; n < few && len(effects) > 0; n++ {
		effects = effects.Cut(&e)
		if e.Kind == stage.Moved {
			moved = append(moved, e.Numbers)
		} else if e.Kind == stage.Edits && int(e.Holder) < len(u.holders) {
			edits = append(edits, e)
			u.warmed += uint64(u.holders[e.Holder].id[0])
		}
	}
	u.warmed += u.titles.Warm(moved)
	hashes := make([]uint32, 0, few)
	for i := range edits {
		w := wordOf(&u.holders[edits[i].Holder].id, edits[i].Bytes)
		hashes = append(hashes, table.Hash(&w))
	}
	for _, hash := range hashes {
		u.warmed += uint64(u.editors.byWord.Warm(hash))
	}
	for _, hash := range hashes {
		if c := u.editors.byWord.Guess(hash); c != nil {
			u.warmed += uint64(c.Key[0]) + uint64(c.Value.holder)
		}
	}
	return effects
}
