package replay

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/claims"
	"meridian.example/cadastre/internal/replay/stage"
)

// claimsFrom yields the claims among the remarks from index first on.
func (r *Result) claimsFrom(first uint64) iter.Seq[claims.Claim] {
	return func(yield func(claims.Claim) bool) {
		for remark := range r.Remarks(first) {
			if remark.Stated.Claimed != 0 && !yield(claims.Claim{Index: remark.Index, Op: opOf(remark.action), Stated: remark.Stated}) {
				return
			}
		}
	}
}

// ExposedClaim returns the index of a claim, which may be earlier, that a transfer from index first on has shown to be false.
func (r *Result) ExposedClaim(first uint64) (index uint64, found bool) {
	return r.exposed.Claim, r.exposed.Transfer >= max(first, 1)
}

// keepNotes takes those among a chunk's skips.
func (p *pipeline) keepNotes(lists [][]stage.Skip) {
	for _, skips := range lists {
		for i := range skips {
			if notes := skips[i].Notes; notes != nil {
				p.history.Add(notes)
			}
		}
	}
}

// markFalseClaims completes the remarks of a play that has ended. A transfer in it can also show an earlier claim to be false.
func (p *pipeline) markFalseClaims(ctx context.Context) error {
	if p.history == nil {
		return nil
	}
	found, err := p.history.Judge(ctx, p.result.claimsFrom(min(p.start, p.history.FirstUnseen())), p.sequence.Country)
	if err != nil || len(found.False) == 0 {
		return err
	}
	marked := spill.New(p.Scratch)
	for remark := range p.result.Remarks(0) {
		if _, isFalse := slices.BinarySearch(found.False, remark.Index); isFalse {
			remark.FalseClaim = true
		}
		marked.Add(remark.Index, append(remark.Append(nil), remark.action...))
	}
	p.result.remarks, p.result.exposed = marked, cmp.Or(found.Exposed, p.result.exposed)
	return marked.Err()
}
