package incident

import (
	"context"
	"errors"
	"fmt"
	"io"

	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/sig"
)

// A laterStart is where a theft from entry 0 could begin, and still take every signature of its key.
// A ruling that reaches entry 0 leaves no base to start from, so each trustee must download the whole log.
type laterStart struct {
	Key  sig.PublicKey `json:"key"`
	From uint64        `json:"from"`
}

var errFound = errors.New("found")

func findLaterStarts(ctx context.Context, in inquiry) (starts []laterStart, _ error) {
	if len(in.Missing) > 0 { // The key may have signed one of those.
		return nil, nil
	}
	for _, theft := range in.Ruling.Stolen {
		if theft.From > 0 {
			continue
		}
		start := laterStart{theft.Key, in.Head.Size}
		_, err := in.Signed(ctx, in.state, in.log, explain.Selection{Key: theft.Key}, func(first *explain.Act) error {
			start.From = first.Index
			return errFound
		})
		if err != nil && !errors.Is(err, errFound) {
			return nil, err
		}
		starts = append(starts, start)
	}
	return starts, nil
}

func writeLaterStarts(w io.Writer, starts []laterStart) {
	for _, start := range starts {
		fmt.Fprintf(w, "A theft from entry 0 has every trustee download the whole log. This key signed nothing before entry %d, so consider --stolen %s@%[1]d\n", start.From, start.Key)
	}
}
