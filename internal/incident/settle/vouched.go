package settle

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sort"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// An intruder can strip the cosignatures from a copy's note. The checkpoints that the witnesses retain still vouch for that copy.

// A retainedFunc waits for those of a quorum, or of all the witnesses that are up. It also returns how many more may come.
type retainedFunc func(all bool) (_ *snapshots.Set, outstanding int)

// retainedBy returns one that fetches nothing until a cut needs it.
func (q *Search) retainedBy(ctx context.Context, heard cosigners.Heard) retainedFunc {
	set := sync.OnceValue(func() *snapshots.Set { return q.Snapshots(heard, nil) })
	return func(all bool) (*snapshots.Set, int) {
		witnesses := set()
		if !all {
			return witnesses, witnesses.Quorum(ctx).Outstanding
		}
		witnesses.Until(ctx, func(h snapshots.Heard) bool { return h.Complete >= witnesses.Up })
		return witnesses, 0
	}
}

// cuts lists those that the trustees could name.
func (q *Search) cuts(s *Standing) []head.Cut { return head.Cuts(q.vouchedEvidence(s), s.Copies.Pool) }

// cutAt is head.CutAt. It waits for the witnesses' retained checkpoints only if the cut needs them.
func (q *Search) cutAt(s *Standing, at checkpoint.Tree) (*head.Head, error) {
	h, err := head.CutAt(q.evidence(s), s.Copies.Pool, at)
	if errors.Is(err, head.ErrUnwitnessed) {
		return head.CutAt(q.vouchedEvidence(s), s.Copies.Pool, at)
	}
	return h, err
}

// vouchedEvidence adds to the evidence, for each source, the longest part that the witnesses vouch for.
func (q *Search) vouchedEvidence(s *Standing) head.Evidence {
	ev := q.evidence(s)
	enough := ev.Quorum
	if ev.Escrow { // an honest witness cosigns only what a quorum has voted for
		enough = ev.Credible
	}
	witnesses, outstanding := s.retained(false)
	for source, opened := range s.Copies.Opened {
		tree, isFinal := vouchedIn(s.Copies.Pool, source, opened.Size(), witnesses.Rows(), enough, outstanding)
		if !isFinal { // writes are stopped, so nothing else is worth the wait
			witnesses, outstanding = s.retained(true)
			tree, _ = vouchedIn(s.Copies.Pool, source, opened.Size(), witnesses.Rows(), enough, outstanding)
		}
		if tree.Size > 0 {
			ev.Vouched = append(ev.Vouched, tree)
		}
	}
	return ev
}

// vouchedIn returns the longest part of a source that enough witnesses vouch for, or the zero Tree.
// It is final if the outstanding witnesses cannot lengthen it.
func vouchedIn(pool *stitch.Pool, source int, size uint64, witnesses iter.Seq[[]clock.Row], enough, outstanding int) (_ checkpoint.Tree, isFinal bool) {
	agreed, lasts := lastAgreed(pool, source, size, witnesses)
	isFinal = !mayVouchForMore(lasts, enough, outstanding)
	if len(lasts) < enough {
		return checkpoint.Tree{}, isFinal
	}
	proven := map[checkpoint.Tree]*stitch.Tree{}
	for _, last := range slices.Compact(slices.Clone(lasts)) {
		proven[last] = pool.Prove(last.Size, last.Root, stitch.Quick)
	}
	// A source's stored hashes may be false, and so agree with a branch and with a longer checkpoint that lacks it.
	for _, tree := range slices.Compact(lasts[enough-1:]) {
		vouching := 0
		for _, rows := range agreed {
			last := proven[rows[len(rows)-1].Tree]
			if last != nil && last.Contains(tree.Size, tree.Root) || slices.ContainsFunc(rows, func(r clock.Row) bool { return r.Tree == tree }) {
				vouching++
			}
		}
		if vouching >= enough {
			return tree, isFinal
		}
		isFinal = outstanding == 0
	}
	return checkpoint.Tree{}, isFinal
}

// mayVouchForMore reports whether some outstanding witnesses could lengthen what enough of them agree with. agreed is longest first.
func mayVouchForMore(agreed []checkpoint.Tree, enough, outstanding int) bool {
	if len(agreed) < enough {
		return len(agreed)+outstanding >= enough
	}
	return outstanding >= enough || agreed[enough-1-outstanding] != agreed[enough-1]
}

// lastAgreed returns each witness's rows up to the last that a source claims to agree with, and the trees
// of those last rows, longest first. Witnesses need not retain the same ones.
func lastAgreed(pool *stitch.Pool, source int, size uint64, witnesses iter.Seq[[]clock.Row]) (agreed [][]clock.Row, last []checkpoint.Tree) {
	probed := map[checkpoint.Tree]bool{}
	agrees := func(r clock.Row) bool {
		if _, done := probed[r.Tree]; !done {
			root, ok := pool.ClaimedRoot(source, r.Tree.Size)
			probed[r.Tree] = ok && root == r.Tree.Root
		}
		return probed[r.Tree]
	}
	for rows := range witnesses {
		n := sort.Search(len(rows), func(i int) bool { return rows[i].Tree.Size > size })
		// Damage in the middle of a source could mislead a bisection, so its end is tried first.
		if n > 0 && !agrees(rows[n-1]) {
			n = sort.Search(n, func(i int) bool { return !agrees(rows[i]) })
		}
		if n > 0 {
			agreed, last = append(agreed, rows[:n]), append(last, rows[n-1].Tree)
		}
	}
	slices.SortFunc(last, func(a, b checkpoint.Tree) int { return cmp.Compare(b.Size, a.Size) })
	return agreed, last
}
