package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

const daysBetweenSittings = 90

// holdSittings has a quorum of trustees sit, with the real commands and from empty directories, before the witnesses and
// mirrors as they were on each day. All that lasts from one day to the next is what the mirrors were sent.
func (b *board) holdSittings(ctx context.Context) error {
	in := b.in
	kept := in.scratch("bases")
	for n := b.Sittings; n > 0; n-- {
		days := n * daysBetweenSittings
		err := in.inThePast(ctx, in.expected.ChangesIn(days), func(past *run) error {
			if err := past.giveMirrors(ctx, kept); err != nil {
				return err
			}
			if err := b.sit(ctx, past, days); err != nil {
				return err
			}
			return past.takeFromMirrors(kept)
		})
		if err != nil {
			return fmt.Errorf("the sitting of %d days ago: %w", days, err)
		}
	}
	return errors.Join(b.findBase(basestore.Folder(kept)), in.giveMirrors(ctx, kept))
}

// sit holds one day's sittings. The one that is timed comes last, and so has the most to do: it completes the quorum, and uploads the base.
func (b *board) sit(ctx context.Context, past *run, daysAgo int) (err error) {
	past.Log.Printf("the trustees sit, %d days ago", daysAgo)
	timed := daysAgo == daysBetweenSittings
	// The others take no part in any figure, so they get all that the machine has.
	quick := Means{Computer{runtime.NumCPU(), memory.Allowed() / (history.TrusteeQuorum + 1), "1GB"}, link.Shape{Mbit: 1000}, b.Sitter.Under}
	sitters := make([]*party, history.TrusteeQuorum)
	for i := range sitters {
		means := quick
		if timed && i == len(sitters)-1 {
			means = b.Sitter
		}
		cores, _ := machine.Divide([]int{means.Cores})
		if sitters[i], err = past.newParty(fmt.Sprint("sitter-", i+1), means, cores[0]); err != nil {
			return err
		}
		log := b.in.scratch("logs", fmt.Sprintf("sitter-%d.%d-days-ago.log", i+1, daysAgo)) // the past is removed
		if err := errors.Join(sitters[i].logTo(log), sitters[i].receive(past.cluster.Keys.Trustees[i], trusteeKey)); err != nil {
			return err
		}
	}
	vouchAtHand := func(ctx context.Context, p *party) error { return p.vouch(ctx, past.cluster.Trust) }
	if !timed {
		// Of those who sit at once, none may see the quorum come about.
		if err := each(sitters, vouchAtHand)(ctx); err != nil {
			return err
		}
		return sitters[0].cadastre(ctx, nil, "bases", "publish", "--trust", past.cluster.Trust, "--dir", sitters[0].dir())
	}
	if err := each(sitters[:len(sitters)-1], vouchAtHand)(ctx); err != nil {
		return err
	}
	return b.timeSitting(ctx, sitters[len(sitters)-1])
}

func (p *party) vouch(ctx context.Context, trust string) error {
	return p.cadastre(ctx, nil, "trustee", "vouch", "--trust", trust, "--key", p.file(trusteeKey), "--dir", p.dir(), "--yes")
}

func (b *board) timeSitting(ctx context.Context, p *party) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var measuring sync.WaitGroup
	measuring.Go(func() {
		for sleep.For(watching, time.Second) {
			p.measureDisk(0)
		}
	})
	b.in.Log.Printf("the last of them sits over the link %s", p.shape)
	began := time.Now()
	err := p.vouch(ctx, p.trust())
	b.result.Sitting = time.Since(began).Seconds()
	stop()
	measuring.Wait()
	p.measureDisk(0)
	p.beforeFence = p.link.Pulled()
	b.result.Sitter = new(p.result())
	return err
}

func basesOf(mirror *cluster.Node) string { return filepath.Join(mirror.Dir, "bases") }

// takeFromMirrors stops the mirrors, and makes a folder what they have together. They would have copied it from each other within minutes.
func (r *run) takeFromMirrors(folder string) error {
	err := errors.Join(r.cluster.Stop(r.cluster.Mirrors...), os.RemoveAll(folder))
	for _, n := range r.cluster.Mirrors {
		if fileExists(basesOf(n)) {
			err = errors.Join(err, linkTree(basesOf(n), folder))
		}
	}
	return err
}

func (r *run) giveMirrors(ctx context.Context, folder string) error {
	if !fileExists(folder) {
		return nil
	}
	return r.restartMirrors(ctx, func(n *cluster.Node) error { return linkTree(folder, basesOf(n)) })
}

// findBase notes the newest vouched base that the ruling does not reach, and its bytes. The trustees' checks are told nothing of it.
func (b *board) findBase(folder basestore.Folder) error {
	chain, err1 := b.in.cluster.Chain()
	vouches, err2 := folder.Vouches()
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	ruling := b.in.expected.Ruling
	for _, known := range chain.Bases(vouches, trust.NewestToSigners(chain.Current()), ruling) {
		base, err := folder.Base(known.BaseID)
		if err != nil || !known.Vouched || known.Size > ruling.Reach() || len(folder.Lacks(base)) > 0 {
			continue // too late, or thinned out
		}
		b.result.Base, b.baseBytes = known.Size, 0
		for _, piece := range base.Pieces {
			info, err := os.Stat(folder.PiecePath(piece.Hash))
			if err != nil {
				return err
			}
			b.baseBytes += uint64(info.Size())
		}
	}
	return nil
}
