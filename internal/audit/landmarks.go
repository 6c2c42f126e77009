package audit

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// maxQuestions is room for all that a witness retains after decades.
const maxQuestions = 400

// landmarks returns the checkpoints that most of the witnesses retain, so that
// all are of one branch.
func (t *timeline) landmarks(ctx context.Context) []stitch.Landmark {
	poll := cosigners.Ask(ctx, t.up(), func(ctx context.Context, w trust.Cosigner) (map[checkpoint.Tree]bool, error) {
		trees := map[checkpoint.Tree]bool{}
		ranges := [][2]uint64{{1, checkpoint.MaxSize}}
		for asked := 0; asked < min(len(ranges), maxQuestions); asked++ {
			low, high := ranges[asked][0], ranges[asked][1]
			checkpoints, err := t.client.Kept(ctx, w, t.chain, low, high, cosign.MaxRetained)
			if err != nil {
				return nil, err
			}
			for _, p := range checkpoints {
				trees[p.Tree] = true
			}
			if len(checkpoints) == cosign.MaxRetained { // there may be more between them
				middle := checkpoints[len(checkpoints)/2].Tree.Size
				ranges = append(ranges, [2]uint64{low, middle - 1}, [2]uint64{middle + 1, high})
			}
		}
		return trees, nil
	})
	poll.Wait(func() bool { return len(poll.Replies) >= t.chain.Current().Config.Witnesses.Quorum }, cosigners.Grace)
	votes := map[checkpoint.Tree]int{}
	var all []stitch.Landmark
	for _, trees := range poll.Replies {
		for tree := range trees {
			votes[tree]++
			if votes[tree] == len(poll.Replies)/2+1 {
				all = append(all, stitch.Landmark(tree))
			}
		}
	}
	slices.SortFunc(all, func(a, b stitch.Landmark) int { return cmp.Compare(a.Size, b.Size) })
	return all
}
