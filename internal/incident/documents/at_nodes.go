package documents

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// atNodes looks for the wanted documents that are not yet found, and returns an answer for
// each node. It downloads only those that no node shows itself to hold by a token.
func (d *Check) atNodes(ctx context.Context, w *wanted, found []bool) []document.Answer {
	confirmed, failed := confirm(ctx, d.search.Nodes, w, found)
	before, maker := slices.Clone(found), newTokenMaker(digestsPerToken)
	visit := maker.add
	makesTokens := d.tokens != nil && w.span.Len() > 0
	if !makesTokens {
		visit = func(document.Key, []byte) {}
	}
	// One request for the whole pack is quickest, unless that is large or little of it is wanted.
	find := d.search.Nodes.Find
	if confirmed > 0 || !d.search.Light(w.keys[0].Index/segment.Size) {
		find = d.search.Nodes.FindScattered
	}
	answers := find(ctx, w.keys, found, visit)
	for node, err := range failed {
		answers[node].Err = cmp.Or(answers[node].Err, err)
	}
	if ctx.Err() != nil {
		return answers
	}
	d.confirmed.Add(confirmed)
	if makesTokens {
		d.tokens.add(maker.tokens(w.keys, before, found))
	}
	return answers
}

// confirm marks the documents of each token that a node answers rightly, and counts those not found before.
// It also returns the errors of the nodes that were passed over for that one, by position.
func confirm(ctx context.Context, nodes *document.Finder, w *wanted, found []bool) (count uint64, failed map[int]error) {
	failed = map[int]error{}
	for _, t := range w.tokens {
		unfound := slices.DeleteFunc(t.covers(w.keys), func(i int) bool { return found[i] })
		if len(unfound) == 0 {
			continue
		}
		held, errs := nodes.Confirm(ctx, t.First, t.End, t.Digests[0])
		if !held {
			continue // the download asks those nodes again
		}
		maps.Copy(failed, errs)
		count += uint64(len(unfound))
		for _, i := range unfound {
			found[i] = true
		}
	}
	return count, failed
}
