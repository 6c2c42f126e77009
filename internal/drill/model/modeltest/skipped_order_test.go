package modeltest

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
)

// draftOrder returns an order that the trustees sign on the state as it is shown.
func (w *live) draftOrder() *entry.Change {
	op := w.op(oneOf(w.dice, "ordered", "ordered", ""), honestKeys)
	for op.Code() == model.Enrol {
		op = w.op("ordered", honestKeys)
	}
	if w.percent(15) {
		op = &entry.SetFields{Holder: entry.Hash(pick(w.dice, w.holders)), Fields: entry.Fields{}.With(oneOf(w.dice, "a", "b"), oneOf(w.dice, "ordered", ""))}
	}
	if bind, ok := op.(*entry.BindKeys); ok && w.percent(50) {
		bind.Bindings = append(bind.Bindings, entry.Binding{Holder: bind.Bindings[0].Holder})
	}
	c := w.draft(op)
	c.Signatures = sign(c.AppendBody(nil), trusteeKeys[:1])
	return c
}

// governed returns an honest registry, whose leader is offered orders late and
// in any order, and what would void each order that it admitted.
func governed(seed, version uint64) (w *live, orders []rules.Void) {
	w = newLive(seed, version)
	var held []*entry.Change
	for range 900 {
		switch roll := w.IntN(100); {
		case roll < 25:
			held = append(held, w.draftOrder())
		case roll < 55 && len(held) > 8:
			i, index := w.IntN(len(held)), w.Size
			w.admit(held[i])
			if w.Size > index {
				orders = append(orders, rules.Void{Index: index, ID: held[i].ID()})
			}
			held = slices.Delete(held, i, i+1)
		default:
			w.behave()
		}
	}
	return w, orders
}

func TestSkippingOneOrderTakesOnlyWhatReliedOnIt(t *testing.T) {
	for _, version := range []uint64{3, 4, 5} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			var seen tally
			Seeds(t, 8, func(t *testing.T, seed uint64) {
				w, orders := governed(seed, version)
				l := model.Read(w.Entries)
				if q := agreed(t, "as admitted", l, w.Job(w.Size, 1)).Quarantine; len(q) > 0 {
					t.Fatalf("the leader admitted what fails: %+v", q)
				}
				seen.add(1, "histories")
				w.recover(spareKeys[0], rules.Ruling{})
				for i, order := range orders {
					c := model.ParseChange(w.Entries[order.Index])
					w.Epochs[1].Ruling.Void = []rules.Void{order}
					job := w.Job(w.Size, 2)
					job.Workers = 1
					got := must(job.Replay(t.Context()))
					if i%32 == 0 { // the model is slow
						Check(t, "without one order", l, job, got)
					}
					op := entry.Code(c.Op)
					seen.add(1, "skipped %v", op)
					q := quarantineOf(got.Quarantine)
					for _, v := range q[1:] {
						if v.Class != model.ClassDependent {
							t.Errorf("without the %v at %d, the %v at %d falls: %v", op, order.Index, entry.Code(model.ParseChange(w.Entries[v.Index]).Op), v.Index, rules.Fault(v.Fault))
							continue
						}
						seen.add(1, "dependent")
						w.checkReliance(t, q, &v)
					}
				}
			})
			seen.require(t, append(forEachRankedOp("skipped %v"), "dependent")...)
		})
	}
}
