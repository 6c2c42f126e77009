package audit

import (
	"context"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// adoptedPages is the content of workdir.AdoptedPagesFile. The entries before the adoption, and their verdicts, fix Sets.
type adoptedPages struct {
	Before   checkpoint.Tree    `json:"before"`
	Gaps     replay.Gaps        `json:"gaps,omitempty"`
	Verdicts entry.Hash         `json:"verdicts"`
	Sets     []inforce.PagedSet `json:"sets"`
}

// KeepAdoptedPages does the replay that DateCauses may need, so that a recovery can do it before its fence.
func (r *Result) KeepAdoptedPages(ctx context.Context) {
	if r.input.Epochs[0].Version < rules.SetsVersion && r.Replay.State.Meta().HasSets() {
		r.addRouting(ctx)
	}
}

func (r *Result) addRouting(ctx context.Context) {
	r.Findings.AddRouting(r.Replay, r.certified, r.input.Epochs, func(u *inforce.Undoing, index uint64) ([]inforce.PagedSet, bool) {
		return r.pagedAtAdoption(ctx, u, index)
	})
}

// pagedAtAdoption is Undoing.PagedAtAdoption, and reports whether it could tell. That takes a replay up to the
// adoption at index, so the directory keeps the outcome, for the recovery that asks again while writes are stopped.
func (r *Result) pagedAtAdoption(ctx context.Context, undoing *inforce.Undoing, index uint64) (_ []inforce.PagedSet, known bool) {
	root, isRooted := r.Head.Tree.RootAt(index)
	now := adoptedPages{Before: checkpoint.Tree{Size: index, Root: root}, Gaps: r.Replay.Gaps.Within(0, index), Verdicts: r.Replay.Ledger.RootBefore(index)}
	dir := r.input.Scratch
	canKeep := dir != "" && isRooted
	var kept adoptedPages
	if canKeep && workdir.ReadJSON(dir, workdir.AdoptedPagesFile, &kept) == nil && kept.Before == now.Before && kept.Verdicts == now.Verdicts && slices.Equal(kept.Gaps, now.Gaps) {
		return kept.Sets, true
	}
	r.Log.Progress.Printf("replaying up to entry %d again, for the pages that AS sets had before version 7 of the rules", index)
	input, log := r.input, r.Log.Again()
	input.Stored, input.NewReader, input.Fleet = log.Stored(), log.NewWholeReader, nil // a recovery may be done with its workers
	before, err := replay.BeforeAdoption(ctx, input, r.Findings.Ruling, replay.Prior{From: r.Replay, Waypoints: r.waypoints(ctx)})
	if err != nil {
		r.Log.Progress.Printf("the list of AS sets may be incomplete: %v", err)
		return nil, false
	}
	if now.Sets = undoing.PagedAtAdoption(before); canKeep {
		if err := workdir.WriteJSON(dir, workdir.AdoptedPagesFile, now, 0o644); err != nil {
			r.Log.Progress.Printf("the next audit here will take longer: %v", err)
		}
	}
	return now.Sets, true
}
