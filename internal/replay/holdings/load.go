package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// An Upper has the layers above the records. It is a state, or other tables.
type Upper interface{ CopyUpper(state.UpperWriter) }

// Load fills empty tables from layers in which so many epochs were opened. It returns the
// effects that bring an empty shard of the records to the same point.
func (t *Tables) Load(from Upper, opened int) stage.Effects {
	v := &view{tables: t, alone: true, importing: true}
	for range opened {
		v.note(stage.Effect{Kind: stage.Opened})
	}
	from.CopyUpper(v)
	return slices.Clip(v.effects)
}

// PutOrdered takes the stamp of an order on a record, in place of any that was loaded.
func (t *Tables) PutOrdered(s rules.Subject, stamp entry.Stamp) { t.orders[s] = t.orders[s].Max(stamp) }
