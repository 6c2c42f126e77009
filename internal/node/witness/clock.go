package witness

import (
	"cmp"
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

// rows marks as adjacent those of the first tier that follow each other in size and in the file.
func (r *ring) rows(match matcher) ([]clock.Row, error) {
	info, err := r.file.Stat()
	if err != nil {
		return nil, err
	}
	rows := make([]clock.Row, 0, info.Size()/slotSize)
	slots := map[uint64]int64{} // by size
	err = r.scan(func(slot int64, p retained) {
		if !match(p.number()) {
			return
		}
		rows = append(rows, clock.Row{Tree: p.tree, Time: p.time, Epoch: uint32(p.epoch)})
		if r.period == 0 {
			slots[p.tree.Size] = slot
		}
	})
	slices.SortFunc(rows, func(a, b clock.Row) int { return cmp.Compare(a.Tree.Size, b.Tree.Size) })
	for i := 1; i < len(rows) && r.period == 0; i++ {
		rows[i].Adjacent = slots[rows[i].Tree.Size] == (slots[rows[i-1].Tree.Size]+1)%r.slots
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
