package witness

import (
	"net/http"
	"slices"

	"meridian.example/cadastre/internal/node/witness/clock"
)

// Clock returns the signed page of retained checkpoints that q asks for.
func (s *Store) Clock(q clock.Query) ([]byte, error) {
	chain := s.Chain()
	rows, err := s.history.rows(q, keptUpTo(chain, q.Epoch))
	if err != nil {
		return nil, err
	}
	return q.Sign(chain.ID(), rows, s.key), nil
}

func (h *routes) clock(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	q, err := clock.ParseQuery(r.URL.Query())
	if err != nil {
		return nil, badRequest(err)
	}
	done, err := h.scans.Take(r)
	if err != nil {
		return nil, err
	}
	defer done()
	w.Header().Set("Content-Type", "application/octet-stream")
	return h.store.Clock(q)
}

// rows returns what q selects among the checkpoints that match. It reads the files and nothing that add changes.
func (h *history) rows(q clock.Query, match matcher) ([]clock.Row, error) {
	var all []clock.Row
	for i := range h.rings {
		tier, err := h.rings[i].rows(match)
		if err != nil {
			return nil, err
		}
		all = mergeRows(all, q.Select(tier))
	}
	return q.Select(all), nil
}

// A slotted is a row, and where its ring holds it.
type slotted struct {
	clock.Row
	slot int64
}

// oldestSlots is how many slots after the newest claim nothing, in a thinned ring that has come round. A lost write leaves a row
// from the lap before. That reads as reversed with the slot before it, once the ring holds nothing between the two.
const oldestSlots = 8

// rows returns the ring's checkpoints that match, each once and in order.
func (r *ring) rows(match matcher) ([]clock.Row, error) {
	info, err := r.file.Stat()
	if err != nil {
		return nil, err
	}
	all := make([]slotted, 0, info.Size()/slotSize)
	err = r.scan(func(slot int64, p retained) {
		all = append(all, slotted{clock.Row{Tree: p.tree, Time: p.time, Epoch: uint32(p.epoch)}, slot})
	})
	slices.SortFunc(all, func(a, b slotted) int { return a.Number().Compare(b.Number()) })
	adjoins := r.adjoins
	if r.period > 0 && len(all) > 0 && info.Size()/slotSize >= r.slots {
		newest := all[len(all)-1].slot
		adjoins = func(earlier, later int64) bool {
			return r.adjoins(earlier, later) && (later-newest+r.slots-1)%r.slots >= oldestSlots
		}
	}
	rows := make([]clock.Row, 0, len(all))
	var before, copies []slotted // a checkpoint before a quiet spell can be in two slots
	for ; len(all) > 0; all, before = all[len(copies):], copies {
		for copies = all[:1]; len(copies) < len(all) && all[len(copies)].Number() == all[0].Number(); {
			copies = all[:len(copies)+1]
		}
		row := copies[0].Row
		for _, earlier := range before {
			row.Adjacent = row.Adjacent || match(earlier.Number()) &&
				slices.ContainsFunc(copies, func(later slotted) bool { return adjoins(earlier.slot, later.slot) })
		}
		if match(row.Number()) {
			rows = append(rows, row)
		}
	}
	return rows, err
}

// mergeRows adds a coarser tier's rows to those of the finer ones, with no size twice. A row
// that falls between two adjacent ones is of the same second as the later, and so adjacent too.
func mergeRows(finer, coarser []clock.Row) []clock.Row {
	all := make([]clock.Row, 0, len(finer)+len(coarser))
	for len(finer)+len(coarser) > 0 {
		var next clock.Row
		if len(coarser) == 0 || len(finer) > 0 && finer[0].Tree.Size <= coarser[0].Tree.Size {
			next, finer = finer[0], finer[1:]
			// The finer tier may have lost the row before, which the coarser has.
			next.Adjacent = next.Adjacent || len(coarser) > 0 && coarser[0].Number() == next.Number() && coarser[0].Adjacent
		} else {
			next, coarser = coarser[0], coarser[1:]
			next.Adjacent = next.Adjacent || len(finer) > 0 && finer[0].Adjacent
		}
		if len(all) == 0 || next.Tree.Size > all[len(all)-1].Tree.Size {
			all = append(all, next)
		}
	}
	return all
}
