package promises

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
)

func idOf(e []byte) entry.ID {
	change, err := entry.ParseChange(e)
	if err != nil {
		return entry.Sum("malformed", e)
	}
	return change.ID()
}

// receiptFlaw says why a result does not prove that sent is in the final log.
// A load always resends the same bytes, so the log's copy must be those.
func (c *checker) receiptFlaw(sent []byte, r api.Result, t checkpoint.Tree) error {
	if r.Index >= uint64(len(c.Log)) || !bytes.Equal(c.Log[r.Index], sent) {
		return fmt.Errorf("entry %d of the final log is not that change", r.Index)
	}
	if r.Entry != nil && !bytes.Equal(r.Entry, sent) {
		return errors.New("the receipt holds other bytes than were signed")
	}
	return tlog.CheckRecord(r.Proof, int64(t.Size), t.Root, int64(r.Index), tlog.RecordHash(sent))
}

func (c *checker) checkWrites() {
	var attempts []attempt
	for _, w := range c.Writes {
		attempts = append(attempts, attempt{Span: w.Span, who: w.Client, id: idOf(w.Entry), result: w.Result})
		if w.Result.Outcome != api.Saved {
			continue
		}
		h := c.head(w.Checkpoint)
		flaw := h.flaw
		if flaw == nil {
			flaw = c.receiptFlaw(w.Entry, w.Result, h.tree)
		}
		if flaw != nil {
			c.broke(P1, "%s was told at %s that change %s was saved, but %v", w.Client, clock(w.Ended), idOf(w.Entry).Short(), flaw)
		} else if flaw := c.asideFlaw(w.Entry, w.Result, h.number); flaw != nil {
			c.broke(P3, "%s was told that %v", w.Client, flaw)
		}
	}
	c.checkOutcomes(attempts, func(who, what string) { c.broke(Outcomes, "%s %s", who, what) })
}

func (c *checker) checkSubmissions() {
	var attempts []attempt
	for _, s := range c.Submissions {
		attempts = append(attempts, attempt{Span: s.Span, who: s.Replica, id: idOf(s.Entry), result: s.Result})
		if s.Result.Outcome != api.Saved {
			continue
		}
		flaw := fmt.Errorf("its checkpoint %s is no seal of the final log", s.Checkpoint)
		if _, sealed := c.sealAt(s.Checkpoint.Size); sealed {
			flaw = c.receiptFlaw(s.Entry, s.Result, c.tree.at(s.Checkpoint.Size))
		}
		if flaw != nil {
			c.badReply(P1, s.Replica, "said at %s that change %s was saved, but %v", clock(s.Ended), idOf(s.Entry).Short(), flaw)
		} else if flaw := c.asideFlaw(s.Entry, s.Result, s.Checkpoint); flaw != nil {
			c.badReply(P3, s.Replica, "said that %v", flaw)
		}
	}
	c.checkOutcomes(attempts, func(who, what string) { c.badReply(Outcomes, who, "%s", what) })
}

// An attempt is a Write or a Submission. Those of one change come from one machine.
type attempt struct {
	Span
	who    string
	id     entry.ID
	result api.Result
}

func (c *checker) checkOutcomes(attempts []attempt, broke func(who, what string)) {
	mayHaveLanded := map[entry.ID]int64{} // from when
	firstSaved := map[entry.ID]int64{}
	for _, a := range attempts {
		if at, known := mayHaveLanded[a.id]; a.result.Outcome != api.Refused && (!known || a.Began < at) {
			mayHaveLanded[a.id] = a.Began
		}
		if at, known := firstSaved[a.id]; a.result.Outcome == api.Saved && (!known || a.Ended < at) {
			firstSaved[a.id] = a.Ended
		}
	}
	seen := c.firstSeen()
	for _, a := range attempts {
		index, inLog := c.logged[a.id]
		if a.result.Outcome != api.Refused || !inLog {
			continue
		}
		refusal := fmt.Sprintf("reported change %s as refused at %s (%s)", a.id.Short(), clock(a.Ended), a.result.Reason)
		if a.result.Final {
			broke(a.who, fmt.Sprintf("%s, and called that final, yet it is entry %d", refusal, index))
		} else if since, may := mayHaveLanded[a.id]; !may {
			broke(a.who, fmt.Sprintf("%s, as did every other attempt, yet it is entry %d", refusal, index))
		} else if at, known := seen[a.id]; known && at < since {
			broke(a.who, fmt.Sprintf("%s, yet it was entry %d before any attempt that was not refused began", refusal, index))
		} else if at, saved := firstSaved[a.id]; saved && at < a.Began && !a.result.Retry {
			broke(a.who, fmt.Sprintf("%s, for good, though it had been saved as entry %d at %s", refusal, index, clock(at)))
		}
	}
}

// firstSeen says when the load that sent each change first read a checkpoint
// that holds it. Other loads' clocks may differ.
func (c *checker) firstSeen() map[entry.ID]int64 {
	seen := map[entry.ID]int64{}
	reads := slices.SortedFunc(slices.Values(c.Reads), func(a, b Read) int { return cmp.Compare(a.Ended, b.Ended) })
	for _, arena := range c.Arenas {
		var next uint64
		for _, read := range reads {
			if read.Failure != "" || !arena.Contains(read.Query) {
				continue
			}
			for h := c.head(read.Head); h.flaw == nil && next < h.tree.Size; next++ {
				if change, err := entry.ParseChange(c.Log[next]); err == nil {
					if r, ok := entry.Addresses(change.Op); ok && arena.Contains(r) {
						seen[change.ID()] = cmp.Or(seen[change.ID()], read.Ended)
					}
				}
			}
		}
	}
	return seen
}

// asideFlaw demands that a receipt say so exactly when a recovery before it undid the change.
func (c *checker) asideFlaw(sent []byte, r api.Result, at checkpoint.Number) error {
	epoch, undone := c.setAside[idOf(sent)]
	undone = undone && epoch <= at.Epoch
	if undone != r.SetAside {
		return fmt.Errorf("entry %d is set aside at %s: %t; a replay says %t", r.Index, at, r.SetAside, undone)
	}
	return nil
}
