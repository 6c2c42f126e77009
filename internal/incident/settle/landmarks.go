package settle

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// landmarks returns the checkpoints that most of the witnesses retain, so that
// all are of one branch.
func landmarks(ctx context.Context, witnesses *snapshots.Set) (all []stitch.Landmark) {
	witnesses.Quorum(ctx)
	holders, shown := map[checkpoint.Tree]int{}, 0
	for rows := range witnesses.Rows() {
		shown++
		for _, r := range rows {
			holders[r.Tree]++
		}
	}
	for tree, n := range holders {
		if n > shown/2 {
			all = append(all, stitch.Landmark(tree))
		}
	}
	slices.SortFunc(all, func(a, b stitch.Landmark) int { return cmp.Compare(a.Size, b.Size) })
	return all
}
