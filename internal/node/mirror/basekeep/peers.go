package basekeep

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

// A trustee's link is slow and the mirrors' are quick, so a trustee sends each piece to one mirror, and the
// others copy it from there. That also refills a new mirror, or one that has lost its disk.

const (
	// A peer is asked again soon after any news, and ever less often without.
	firstPause, lastPause = 250 * time.Millisecond, time.Minute
	// thinEvery is how often bases are dated while none is new.
	thinEvery = time.Hour
)

// followPeers copies from each peer on its own, so that a slow one holds up no other.
func (k *Keeper) followPeers(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var busy sync.Map // the URLs of the peers that are being asked
	var thinned []trust.BaseID
	var thinnedAt, vouchesDue time.Time
	started := time.Now()
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		// Senders give every mirror their vouches, so peers are asked for those only seldom, but for at the start.
		withVouches := !time.Now().Before(vouchesDue)
		if withVouches {
			vouchesDue = time.Now().Add(min(time.Since(started), lastPause))
		}
		for _, peer := range k.mirror.Peers() {
			if _, isBusy := busy.LoadOrStore(peer.URL, true); !isBusy {
				wg.Go(func() {
					defer busy.Delete(peer.URL)
					k.copyFrom(ctx, peer, withVouches)
				})
			}
		}
		if vouched := k.current().vouched; !slices.Equal(vouched, thinned) || time.Since(thinnedAt) > thinEvery {
			thinned, thinnedAt = vouched, time.Now()
			if err := k.thin(ctx); err != nil {
				k.warn(err)
			}
		}
		if !sleep.For(ctx, firstPause) {
			return
		}
		select {
		case <-k.news:
			pause = firstPause
		case <-time.After(pause - firstPause):
		case <-ctx.Done():
			return
		}
	}
}

// copyFrom takes what a peer has and this mirror lacks, the newest base first. A peer that fails is asked again later.
func (k *Keeper) copyFrom(ctx context.Context, peer basestore.Remote, withVouches bool) {
	if withVouches {
		offered, err := peer.Vouches(ctx)
		if err != nil {
			return
		}
		if _, err := k.addVouches(offered); err != nil {
			k.warn(err)
		}
	}
	for _, id := range slices.Backward(slices.SortedFunc(maps.Values(k.current().kept), trust.BaseID.Compare)) {
		if err := k.copyBase(ctx, peer, id); err != nil {
			k.warn(err)
			return
		}
	}
}

// copyBase returns only this mirror's own failures.
func (k *Keeper) copyBase(ctx context.Context, peer basestore.Remote, id trust.BaseID) error {
	b := k.current().described[id.Digest]
	if b == nil {
		if b, _ = peer.Base(ctx, id); b == nil {
			return nil
		}
		if err := k.addBase(b); err != nil {
			return err
		}
	}
	wanted := k.folder.Lacks(b)
	if len(wanted) == 0 {
		return nil
	}
	if err := k.checkRoom(); err != nil {
		return err
	}
	absent, err := peer.Lacks(ctx, b)
	if err != nil {
		return nil
	}
	// Each peer's pieces are taken in another order, so that few come twice.
	rand.Shuffle(len(wanted), func(i, j int) { wanted[i], wanted[j] = wanted[j], wanted[i] })
	for _, p := range wanted {
		if slices.Contains(absent, p) || k.folder.Has(p) {
			continue
		}
		packed, err := peer.Packed(ctx, p)
		if err != nil {
			return nil
		}
		if err := k.addPiece(p, packed); errors.Is(err, basestore.ErrFalse) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
