package replay

import (
	"context"
	"iter"
	"slices"

	"meridian.example/cadastre/internal/replay/claims"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/spill"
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
	found, err := p.history.False(ctx, p.result.claimsFrom(min(p.start, p.history.FirstUnseen())), p.sequence.Country)
	if err != nil || len(found) == 0 {
		return err
	}
	marked := spill.New(p.Scratch)
	for remark := range p.result.Remarks(0) {
		if _, isFalse := slices.BinarySearch(found, remark.Index); isFalse {
			remark.FalseClaim = true
		}
		marked.Add(remark.Index, append(remark.Append(nil), remark.action...))
	}
	p.result.remarks = marked
	return marked.Err()
}
