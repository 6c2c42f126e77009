package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
)

// Mirrors show only the checkpoints that a leader has handed them, a round late or never. A fenced
// epoch has no fresh checkpoint to tell that by, so there the feed asks the cosigners themselves.

const (
	// theCosigners stands in for a mirror's URL where they were asked.
	theCosigners = "the cosigners"
	// The pause between two questions doubles up to longestPause, since the recovery needs the witnesses too.
	longestPause = 5 * time.Minute
)

// An epochEnd is a size that no saved checkpoint of an epoch passes, or why none is known.
type epochEnd struct {
	epoch, size uint64
	err         error
}

func (f *Feed) isFenced() bool { return f.fenced == f.Chain().Current().Number }

func (f *Feed) askCosigners(ctx context.Context) {
	if !f.isFenced() || time.Since(f.askedCosigners) < f.cosignersPause {
		return
	}
	f.askedCosigners, f.cosignersPause = time.Now(), min(2*f.cosignersPause+time.Second, longestPause)
	chain, client := f.Chain(), cosign.NewClientOver(f.reader.http)
	f.heads.askFor(ctx, theCosigners, func() offer {
		o := offer{end: &epochEnd{epoch: chain.Current().Number}, err: errors.New("what they have kept makes no fully cosigned checkpoint")}
		o.end.size, o.end.err = cosigners.SavedAtMost(ctx, client, chain)
		if last := cosigners.LastRetained(ctx, client, chain, chain.Current().Record.Head.Size+1, checkpoint.MaxSize); last != nil {
			o.chain, o.head, o.err = chain.Follow(last)
		}
		return o
	})
}

// checkEnd fails unless the feed has reached the last checkpoint that its fenced epoch can have saved.
func (f *Feed) checkEnd() error {
	switch end := f.heads.latest[theCosigners].end; {
	case end == nil || end.epoch != f.fenced:
		return errors.New("the witnesses have not yet shown where the fenced epoch ends: try again")
	case end.err != nil:
		return fmt.Errorf("where the fenced epoch ends is not known: %w; try again once more can be reached", end.err)
	case end.size > f.proven.Size:
		return fmt.Errorf("by the witnesses, up to %d entries may have been saved: try again once more cosigners answer, or after the recovery", end.size)
	}
	return nil
}
