package settle

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// earlierPoints returns the histories from before the latest record to which a recovery could rewind the log: the records'
// heads, the copies' notes, and for each copy that falls short of that record, the longest part that the witnesses retain.
func (q *Search) earlierPoints(s *Standing) []trust.RewindPoint {
	e, pool, notes := q.Chain.Current(), s.Copies.Pool, s.Copies.Notes
	if q.Upkeep || e.Number == 1 {
		return nil
	}
	if s.pinned != nil {
		notes = append(slices.Clip(notes), s.pinned.Cosigned)
	}
	points := e.RewindPoints(notes...)
	for source, opened := range s.Copies.Opened {
		if root, ok := pool.ClaimedRoot(source, e.Record.Head.Size); opened.Size() == 0 || ok && root == e.Record.Head.Root {
			continue
		}
		witnesses, _ := s.retained(true)
		if p, ok := retainedPoint(q.Chain, pool, agreementWith(pool, source, opened.Size()), witnesses.ByWitness()); ok {
			points = append(points, p)
		}
	}
	return points
}

// retainedPoint returns the longest point among the last rows with which a source agrees.
func retainedPoint(chain *trust.Chain, pool *stitch.Pool, agreed func([]clock.Row) []clock.Row, witnesses iter.Seq2[trust.Cosigner, []clock.Row]) (trust.RewindPoint, bool) {
	all := maps.Collect(witnesses)
	e, vouches := chain.Current(), newVouching(pool)
	for epoch := e.Number - 1; epoch > 0; epoch-- {
		var lasts []checkpoint.Tree
		said := map[trust.Cosigner][]clock.Row{}
		for w, rows := range all {
			if rows = agreed(slices.DeleteFunc(slices.Clone(rows), func(r clock.Row) bool { return uint64(r.Epoch) != epoch })); len(rows) > 0 {
				said[w], lasts = rows, append(lasts, rows[len(rows)-1].Tree)
			}
		}
		slices.SortFunc(lasts, func(a, b checkpoint.Tree) int { return cmp.Compare(b.Size, a.Size) })
		for _, t := range slices.Compact(lasts) {
			var signers []trust.Cosigner
			for w, rows := range said {
				if vouches(rows, t) {
					signers = append(signers, w)
				}
			}
			if p, ok := e.RewindPointOf(t, epoch, signers); ok && logsRecord(pool.Prove(t.Size, t.Root, stitch.Exhaustive), chain.Epoch(epoch)) {
				return p, true
			}
		}
	}
	return trust.RewindPoint{}, false
}

// logsRecord reports whether a tree, which may be nil, has e's record where that epoch opens. A row names
// its epoch only by number, and an honest witness may have cosigned the opening of a rival record first.
func logsRecord(tree *stitch.Tree, e *trust.Epoch) bool {
	if tree == nil {
		return false
	}
	var text []byte
	for index, reader := e.Record.Head.Size, tree.NewReader(); index < tree.Size(); index++ {
		part, more, ok := entry.ParseEpochPart(reader.Entry(index))
		if text = append(text, part...); !ok || !more {
			break
		}
	}
	logged, err := trust.ParseRecord(text)
	return err == nil && logged.Digest() == e.Digest
}

// proveRewind is Prove for a record that rewinds. Its note, if there is one, is of the kept tree and so of a closed epoch.
func (s *Standing) proveRewind(fenced *trust.Epoch, record *trust.Record) {
	points := fenced.RewindPoints(append(slices.Clip(s.Copies.Notes), record.Cosigned)...)
	record.Proofs, record.Branches, record.Cosigned = fenced.ProveHead(record, s.Head.Tree), nil, nil
	for _, p := range points {
		if p.Size == fenced.KeptSize(record) && s.Head.Tree.Contains(p.Size, p.Root) {
			record.Cosigned = p.Note
			return
		}
	}
}

// subtreesOfRewind returns those of a record's head that its lines and proofs give, or nil unless it rewinds.
func (q *Search) subtreesOfRewind(record *trust.Record) []merkle.Subtree {
	if !record.Rewinds() {
		return nil
	}
	size := q.Chain.Current().KeptSize(record)
	for _, p := range record.Proofs {
		if edge, ok := merkle.EdgeInProof(p.Proof, p.Size, p.Root, record.Head.Size); ok && p.Size == size {
			return edge.PaddedSubtrees(record.Head.Size)
		}
	}
	return provenlog.Lost(record).Blanks()
}
