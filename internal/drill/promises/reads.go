package promises

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A claim is an answer that is to be compared with a replay of the log.
type claim struct {
	who   string
	at    checkpoint.Number
	query number.Range
	view  View
}

// proven returns what a proof shows under the final log's seal at a checkpoint.
func (c *checker) proven(at checkpoint.Number, query number.Range, proof []byte) (View, error) {
	root, sealed := c.sealAt(at.Size)
	if !sealed {
		return View{}, fmt.Errorf("the final log has no seal at checkpoint %s", at)
	}
	answer, err := state.Verify(root, Query(query), proof)
	if err != nil {
		return View{}, fmt.Errorf("the proof fails under the final log's seal at %s: %w", at, err)
	}
	return ViewOf(answer), nil
}

func (c *checker) checkReads() (claims []claim) {
	for _, r := range c.Reads {
		if r.Failure != "" {
			continue
		}
		who := fmt.Sprintf("%s, asking for %s at %s,", r.Client, r.Query, clock(r.Ended))
		h := c.head(r.Head)
		if h.flaw != nil {
			c.broke(P2, "%s accepted an answer though %v", who, h.flaw)
			continue
		}
		if r.Cosigned > r.Ended+int64(time.Minute) {
			c.broke(P4, "%s was shown an answer from the future, %s, which hides its age", who, clock(r.Cosigned))
		}
		if witnessed := h.witnessed * int64(time.Second); r.Cosigned != witnessed {
			c.broke(P4, "%s was shown an answer as of %s, and a quorum of witnesses dates it %s", who, clock(r.Cosigned), clock(witnessed))
		}
		if view, err := c.proven(h.number, r.Query, r.Proof); err != nil {
			c.broke(P2, "%s accepted an answer though %v", who, err)
		} else if !reflect.DeepEqual(view, r.Told) {
			c.broke(P2, "%s was told something else than its proof shows", who)
		}
		claims = append(claims, claim{who: who, at: h.number, query: r.Query, view: r.Told})
	}
	return claims
}

func (c *checker) checkLookups() (claims []claim) {
	for _, l := range c.Lookups {
		view, err := c.proven(l.Checkpoint, l.Query, l.Proof)
		switch {
		case l.Checkpoint.Less(l.Min):
			c.badReply(P2, l.Replica, "answered at %s when asked for at least %s", l.Checkpoint, l.Min)
		case err != nil:
			c.badReply(P2, l.Replica, "answered for %s, but %v", l.Query, err)
		default:
			claims = append(claims, claim{
				who:   fmt.Sprintf("%s, asked for %s,", l.Replica, l.Query),
				at:    l.Checkpoint,
				query: l.Query,
				view:  view,
			})
		}
	}
	return claims
}

func (c *checker) checkServed() {
	for _, s := range c.Served {
		h, wire := c.head(s.Head), c.Heads[s.Head]
		flaw := h.flaw
		if flaw == nil {
			flaw = c.receiptFlaw(wire.Seal, api.Result{Index: h.tree.Size - 1, Proof: wire.SealProof}, h.tree)
		}
		if flaw == nil && entry.TypeOf(wire.Seal) != entry.TypeSeal {
			flaw = fmt.Errorf("checkpoint %s does not end in a seal", h.number)
		}
		if flaw != nil {
			c.badReply(P2, s.Replica, "sent a head though %v", flaw)
		}
	}
}

// checkOrder compares each call's checkpoint with the newest that its client had
// returned, with an answer or a receipt, before the call began.
func (c *checker) checkOrder() {
	type sighting struct {
		Span
		number checkpoint.Number
	}
	clients := map[string][]sighting{}
	for _, r := range c.Reads {
		if r.Failure == "" {
			clients[r.Client] = append(clients[r.Client], sighting{r.Span, c.head(r.Head).number})
		}
	}
	for _, w := range c.Writes {
		if w.Result.Outcome == api.Saved {
			clients[w.Client] = append(clients[w.Client], sighting{w.Span, c.head(w.Checkpoint).number})
		}
	}
	for client, calls := range clients {
		ended := slices.SortedFunc(slices.Values(calls), func(a, b sighting) int { return cmp.Compare(a.Ended, b.Ended) })
		slices.SortFunc(calls, func(a, b sighting) int { return cmp.Compare(a.Began, b.Began) })
		var newest checkpoint.Number
		for _, call := range calls {
			for ; len(ended) > 0 && ended[0].Ended < call.Began; ended = ended[1:] {
				if newest.Less(ended[0].number) {
					newest = ended[0].number
				}
			}
			if call.number.Less(newest) {
				c.broke(P2, "%s saw checkpoint %s at %s, having seen %s", client, call.number, clock(call.Ended), newest)
			}
		}
	}
}
