package cosigners

import (
	"context"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// Saved returns a size that a node must reach before it serves, by what the witnesses have said. It has reached held.
//
// Rounds overlap, so the last that witnesses have gone beyond may have no note: liars can withhold their cosignatures
// from it. A mirror gets that note, if there is one, with the next round's votes. So if a quorum of mirrors has cosigned
// the next round and lacks the note, no wait would bring it, and only the round before counts.
func Saved(ctx context.Context, client *cosign.Client, chain *trust.Chain, heard gate.Survey, held uint64) uint64 {
	e := chain.Current()
	saved := heard.Saved(e)
	if saved <= held || !e.Escrows() {
		return saved
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poll := Ask(ctx, e.Config.Mirrors.Members, func(ctx context.Context, m trust.Cosigner) (lacksNote bool, _ error) {
		status, err := client.Status(ctx, m, chain)
		if err != nil {
			return false, err
		}
		if last, err := status.Last(e); err != nil || last.Size <= saved { // its disk may be old
			return false, err
		}
		note, err := client.Newest(ctx, m)
		return err == nil && note.Size < saved, err
	})
	count := func(lacksNote bool) (n int) {
		for _, reply := range poll.Replies {
			if reply == lacksNote {
				n++
			}
		}
		return n
	}
	mirrors := e.Config.Mirrors
	poll.Wait(func() bool {
		return count(true) >= mirrors.Quorum || count(false) > len(mirrors.Members)-mirrors.Quorum
	}, 0)
	if count(true) >= mirrors.Quorum {
		return heard.SavedBefore(e)
	}
	return saved
}
