package audit

import (
	"context"
	"maps"
	"slices"
	"sort"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// samplesPerChunk is how many checkpoints are worth checking for a time that serves a whole chunk.
const samplesPerChunk = 4

// sample returns one witness's checkpoints, spread over the whole log.
func (t *timeline) sample(ctx context.Context, w trust.Cosigner) ([]cosign.Retained, error) {
	chunks := t.heard.Last[w.Name].Size/replay.ChunkSize + 1
	return t.retained(ctx, w, 1, checkpoint.MaxSize, int(min(samplesPerChunk*chunks, cosign.MaxRetained)))
}

// askAhead asks what seenBy will, so that the replies are checked while the sources open.
func (t *timeline) askAhead(ctx context.Context) { cosigners.Ask(ctx, t.witnesses, t.sample) }

// seenBy returns, for each chunk of the head, a Unix time by which an honest witness
// had cosigned it, or 0. A transfer that expires later cannot have lapsed, and one
// question to each witness so clears nearly all of them before the replay starts.
func (t *timeline) seenBy(ctx context.Context) []int64 {
	poll := cosigners.Ask(ctx, t.witnesses, func(ctx context.Context, w trust.Cosigner) ([]cosign.Retained, error) {
		checkpoints, err := t.sample(ctx, w)
		return t.keepInHead(checkpoints), err
	})
	// There is no grace, since a transfer that more replies would have cleared is only dated later.
	poll.Wait(func() bool { return len(poll.Replies) >= t.enough() }, 0)
	// later has each witness's checkpoints, less the first few that end before the chunk does.
	later := slices.Collect(maps.Values(poll.Replies))
	seen := make([]int64, t.head.Chunks())
	var times []int64
	for chunk := range seen {
		end := min(uint64(chunk+1)*replay.ChunkSize, t.head.Size())
		times = times[:0]
		for i := range later {
			for len(later[i]) > 0 && later[i][0].Tree.Size < end {
				later[i] = later[i][1:]
			}
			if len(later[i]) > 0 {
				times = append(times, later[i][0].Time.Unix())
			}
		}
		if len(times) >= t.credible() {
			// Liars may give the earliest times, but not that many of them.
			slices.Sort(times)
			seen[chunk] = times[t.credible()-1]
		}
	}
	return seen
}

// keepInHead returns those of one witness's checkpoints that the head contains. An honest
// witness's checkpoints of one epoch extend one another, so it seeks only the last in each.
func (t *timeline) keepInHead(checkpoints []cosign.Retained) (kept []cosign.Retained) {
	for len(checkpoints) > 0 {
		n := slices.IndexFunc(checkpoints, func(p cosign.Retained) bool { return p.Number.Epoch != checkpoints[0].Number.Epoch })
		if n < 0 {
			n = len(checkpoints)
		}
		inside := n
		if !t.inHead(checkpoints[n-1]) {
			inside = sort.Search(n-1, func(i int) bool { return !t.inHead(checkpoints[i]) })
		}
		kept = append(kept, checkpoints[:inside]...)
		checkpoints = checkpoints[n:]
	}
	return kept
}
