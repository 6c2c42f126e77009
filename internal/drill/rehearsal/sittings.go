package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

const daysBetweenSittings = 90

// holdSittings has a quorum of trustees sit, with the real commands, before the witnesses and mirrors as they were on each day. All that lasts
// from one day to the next is a folder of bases, which today's mirrors get. It returns once the timed sitting has begun, which takes as long as the incident.
func (b *board) holdSittings(ctx context.Context) error {
	in := b.in
	kept := basestore.Folder(in.scratch("bases"))
	for n := b.Sittings; n > 0; n-- {
		days, held := n*daysBetweenSittings, make(chan struct{})
		b.sat = make(chan error, 1)
		in.background.Go(func() {
			b.sat <- in.inThePast(ctx, in.expected.ChangesIn(days), func(past *run) error {
				timed, err := b.sit(ctx, past, kept, days)
				if timed == nil {
					return err
				}
				if len(in.cluster.Witnesses) <= manyWitnesses {
					close(held)
				}
				return b.timeSitting(ctx, timed)
			})
		})
		select {
		case err := <-b.sat:
			if b.sat <- err; err != nil {
				return fmt.Errorf("the sitting of %d days ago: %w", days, err)
			}
		case <-held:
		}
	}
	return b.giveMirrors(ctx, in.run, string(kept))
}

// sit holds one day's sittings. They take no part in any figure, so they share one replay, which gets all that the machine has.
// On the last day it returns a trustee who is to sit again for the clock, with the most to do: to complete the quorum, and upload the bases.
func (b *board) sit(ctx context.Context, past *run, kept basestore.Folder, daysAgo int) (timed *party, _ error) {
	past.Log.Printf("the trustees sit, %d days ago", daysAgo)
	all, _ := machine.Divide([]int{runtime.NumCPU()})
	means := Means{Computer: Computer{runtime.NumCPU(), b.Sitter.Memory, "1GB"}, Link: link.Shape{Mbit: 1000}, Under: b.Sitter.Under, nearWitnesses: true}
	p, err := b.newSitter(past, fmt.Sprint("sitters-", daysAgo, "-days-ago"), means, all[0])
	if err != nil {
		return nil, err
	}
	keys, isLast := past.cluster.Keys.Trustees[:history.TrusteeQuorum], daysAgo == daysBetweenSittings
	for i, key := range keys {
		if isLast && i == len(keys)-1 {
			if err := b.giveMirrors(ctx, past, string(kept)); err != nil {
				return nil, err
			}
		}
		if err := p.vouch(ctx, past.cluster.Trust, key, "--out", string(kept)); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(b.keepBases(kept, sitting.FolderIn(p.dir())), os.RemoveAll(p.dir())); err != nil || !isLast {
		return nil, err
	}
	if b.result.SittersCache, err = b.awaitCaches(ctx, past); err != nil {
		return nil, err
	}
	if timed, err = b.newSitter(past, "sitter", b.Sitter, b.in.cores["sitter"]); err != nil {
		return nil, err
	}
	if err := timed.receive(keys[len(keys)-1], trusteeKey); err != nil {
		return nil, err
	}
	return timed, nil
}

func (b *board) newSitter(past *run, name string, means Means, cores []int) (*party, error) {
	p, err := past.newParty(name, means, cores)
	if err != nil {
		return nil, err
	}
	return p, p.logTo(b.in.scratch("logs", name+".log")) // the past is removed
}

func (p *party) vouch(ctx context.Context, trust, key string, flags ...string) error {
	return p.cadastre(ctx, nil, append([]string{"trustee", "vouch", "--trust", trust, "--key", key, "--dir", p.dir(), "--yes"}, flags...)...)
}

func (b *board) timeSitting(ctx context.Context, p *party) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var measuring sync.WaitGroup
	measuring.Go(func() {
		for sleep.For(watching, time.Second) {
			if p.measureDisk(0); b.in.options.LinkCopies {
				p.stage.linkPieces()
			}
		}
	})
	b.in.Log.Printf("the last of them sits over the link %s", p.shape)
	began := time.Now()
	err := p.vouch(ctx, p.trust(), p.file(trusteeKey))
	b.result.Sitting = time.Since(began).Seconds()
	b.in.Log.Printf("that sitting ended after %.1f s, with %d MB pulled and %d sent", b.result.Sitting, p.link.Pulled()/1e6, p.link.Sent()/1e6)
	stop()
	measuring.Wait()
	p.measureDisk(0)
	p.beforeFence = p.link.Pulled()
	b.result.Sitter = new(p.result())
	return err
}

func basesOf(mirror *cluster.Node) string { return filepath.Join(mirror.Dir, "bases") }

func (b *board) giveMirrors(ctx context.Context, r *run, folder string) error {
	if !fileExists(folder) {
		return nil
	}
	if b.gaveBases = time.Now(); b.in.options.LinkCopies {
		b.in.background.Go(func() { b.linkCaches(ctx, r.cluster.Mirrors) })
	}
	return r.restartMirrors(ctx, func(n *cluster.Node) error { return errors.Join(linkTree(folder, basesOf(n)), b.placeCache(r, n)) })
}

// keepBases adds a sitting's bases to the folder, and notes the newest that the ruling does not reach, with its bytes. The trustees' checks are told nothing
// of it. Older ones lose their pieces, which nobody here reads, and which would take 9 GB at full size.
func (b *board) keepBases(kept, made basestore.Folder) error {
	chain, err1 := b.in.cluster.Chain()
	vouches, err2 := kept.Vouches()
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	var useful []*bases.Base
	for _, known := range chain.Bases(vouches, trust.NewestToSigners(chain.Current()), rules.Ruling{}) {
		base, err := made.Base(known.BaseID)
		if err != nil {
			base, err = kept.Base(known.BaseID)
		}
		if err == nil {
			err = kept.PutBase(base)
		}
		if err != nil {
			return fmt.Errorf("keeping the base at entry %d: %w", known.Size, err)
		}
		if known.Size <= b.in.expected.Ruling.Reach() {
			b.result.Base = known.Size
		}
		if known.Size <= min(b.result.Base, b.lastSat) { // A check that waits for the ruling fetches the base of the sitting before.
			useful = nil
		}
		useful = append(useful, base)
	}
	isFirst := b.lastSat == 0
	if b.lastSat = useful[len(useful)-1].Tree.Size; isFirst {
		useful = slices.DeleteFunc(useful, func(base *bases.Base) bool { return base.Tree.Size < b.result.Base })
	}
	if b.result.Base == 0 {
		useful = useful[len(useful)-1:] // for the next sitting
	}
	for _, base := range useful {
		bytes, err := copyPieces(base, made, kept)
		if err != nil {
			return fmt.Errorf("keeping the base at entry %d: %w", base.Tree.Size, err)
		}
		if base.Tree.Size == b.result.Base {
			b.base, b.baseBytes = base, bytes
		}
	}
	return kept.KeepOnlyPieces(useful)
}

// copyPieces packs a base as tightly as a trustee sends it, which takes minutes on one core, and returns its bytes.
func copyPieces(base *bases.Base, from, to basestore.Folder) (bytes uint64, _ error) {
	var packing errgroup.Group
	packing.SetLimit(runtime.NumCPU())
	for _, piece := range to.Lacks(base) {
		packing.Go(func() error {
			packed, err := from.Packed(piece)
			if err != nil {
				return err
			}
			return to.PutPacked(piece, packed)
		})
	}
	if err := packing.Wait(); err != nil {
		return 0, err
	}
	for _, piece := range base.Pieces {
		info, err := os.Stat(to.PiecePath(piece.Hash))
		if err != nil {
			return 0, err
		}
		bytes += uint64(info.Size())
	}
	return bytes, nil
}
