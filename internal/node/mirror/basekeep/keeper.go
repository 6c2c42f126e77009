// Package basekeep is a mirror's part in bases. It keeps the trustees' vouches (vouches.go), and the
// descriptions and pieces of vouched bases, fewer as they age (thinning.go). Anyone may send
// those (routes.go), since each is checked, and mirrors copy them from each other (peers.go).
//
// It shares no lock, turn or memory with a round, and never takes the last of the disk.
package basekeep

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

const (
	// leaveFree is the disk that pieces leave to the log.
	leaveFree = 1 << 30
	// checkEvery is the time between readings of every piece, and checkPause that between two pieces.
	checkEvery, checkPause = 24 * time.Hour, 100 * time.Millisecond
)

// A Mirror is what a Keeper asks of the mirror that it is part of.
type Mirror struct {
	Chain   func() *trust.Chain
	LogSize func() uint64
	Peers   func() []basestore.Remote
	// OldUpTo is the function of that name, with the mirror's client.
	OldUpTo func(ctx context.Context, chain *trust.Chain, sizes []uint64) uint64
	// Free returns the bytes that the disk can still take.
	Free func() (uint64, error)
	Log  *slog.Logger
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	mirror Mirror
	folder basestore.Folder
	// news wakes the copying from peers.
	news     chan struct{}
	complain rate.Sometimes

	// changing is held to write the folder and to replace held. Readers never wait for it.
	changing sync.Mutex
	held     atomic.Pointer[holding]
}

// A holding is what a keeper has and wants at one moment. It is not modified.
type holding struct {
	chain   *trust.Chain
	vouches []*trust.Vouch
	file    []byte // of the vouches
	oldUpTo uint64
	vouched []trust.BaseID
	// kept has the vouched bases whose pieces are kept, by digest, and described those whose description has come.
	kept      map[trust.Hash]trust.BaseID
	described map[trust.Hash]*bases.Base
	pieces    map[trust.Hash]bases.Piece
}

// Open reads a folder, which need not exist. Whatever is damaged there is fetched again, so it cannot fail.
func Open(folder basestore.Folder, m Mirror) *Keeper {
	k := &Keeper{mirror: m, folder: folder, news: make(chan struct{}, 1), complain: rate.Sometimes{Interval: time.Minute}}
	stored, err := folder.Vouches()
	if err = errors.Join(err, folder.RemoveTemps()); err != nil {
		m.Log.Warn("some vouches cannot be read; asking the other mirrors for them", "error", err)
	}
	chain := m.Chain()
	good, _ := goodSignatures(chain, nil, stored)
	k.hold(chain, withinBounds(chain, good, m.LogSize()), 0)
	return k
}

// hold works out what follows from some vouches, and makes that the holding.
func (k *Keeper) hold(chain *trust.Chain, vouches []*trust.Vouch, oldUpTo uint64) {
	h := &holding{
		chain: chain, vouches: vouches, file: trust.MarshalVouches(vouches), oldUpTo: oldUpTo, vouched: Vouched(chain, vouches),
		kept: map[trust.Hash]trust.BaseID{}, described: map[trust.Hash]*bases.Base{}, pieces: map[trust.Hash]bases.Piece{},
	}
	before, sizes := k.held.Load(), Thin(sizesOf(h.vouched), oldUpTo)
	for _, id := range h.vouched {
		if _, isKept := slices.BinarySearch(sizes, id.Size); !isKept {
			continue
		}
		h.kept[id.Digest] = id
		var b *bases.Base
		if before != nil {
			b = before.described[id.Digest]
		}
		if b == nil {
			b, _ = k.folder.Base(id) // if it is absent or damaged, it comes again
		}
		if b != nil {
			h.described[id.Digest] = b
			for _, p := range b.Pieces {
				h.pieces[p.Hash] = p
			}
		}
	}
	k.held.Store(h)
}

// current returns the holding, for the mirror's newest epoch.
func (k *Keeper) current() *holding {
	if h := k.held.Load(); h.chain.Current().Digest == k.mirror.Chain().Current().Digest {
		return h
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	h, chain := k.held.Load(), k.mirror.Chain()
	if h.chain.Current().Digest != chain.Current().Digest {
		good, _ := goodSignatures(chain, nil, h.vouches)
		k.hold(chain, good, h.oldUpTo)
		k.wake()
	}
	return k.held.Load()
}

// Whole returns the bases of which the folder has every piece.
func (k *Keeper) Whole() (whole []*bases.Base) {
	for _, b := range k.current().described {
		if !slices.ContainsFunc(b.Pieces, func(p bases.Piece) bool { return !k.folder.Has(p) }) {
			whole = append(whole, b)
		}
	}
	return whole
}

func (k *Keeper) wake() {
	select {
	case k.news <- struct{}{}:
	default:
	}
}

// addVouches stores the good signatures among those offered, and counts the others.
func (k *Keeper) addVouches(offered []*trust.Vouch) (refused int, _ error) {
	k.current()
	k.changing.Lock()
	defer k.changing.Unlock()
	h := k.held.Load()
	good, refused := goodSignatures(h.chain, h.vouches, offered)
	if len(good) == 0 {
		return refused, nil
	}
	vouches := withinBounds(h.chain, slices.Concat(h.vouches, good), k.mirror.LogSize())
	if string(trust.MarshalVouches(vouches)) == string(h.file) {
		return refused, nil
	}
	if err := k.storeVouches(vouches); err != nil {
		return refused, err
	}
	k.hold(h.chain, vouches, h.oldUpTo)
	k.wake()
	return refused, nil
}

// storeVouches adds before it deletes, so that a crash between the two loses nothing.
func (k *Keeper) storeVouches(vouches []*trust.Vouch) error {
	if err := k.folder.AddVouches(vouches...); err != nil {
		return err
	}
	return k.folder.KeepOnlyVouches(vouches)
}

func (k *Keeper) addBase(b *bases.Base) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	h := k.held.Load()
	if h.described[b.ID().Digest] != nil {
		return nil
	}
	if err := k.folder.PutBase(b); err != nil {
		return err
	}
	k.hold(h.chain, h.vouches, h.oldUpTo)
	k.wake()
	return nil
}

// addPiece fails with basestore.ErrFalse unless packed has the piece.
func (k *Keeper) addPiece(p bases.Piece, packed []byte) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	if k.folder.Has(p) {
		return nil
	}
	if err := k.checkRoom(); err != nil {
		return err
	}
	err := k.folder.PutPacked(p, packed)
	if err == nil {
		k.wake() // A peer is likely being sent the next.
	}
	return err
}

func (k *Keeper) checkRoom() error {
	free, err := k.mirror.Free()
	if err == nil && free < leaveFree+basestore.MaxPacked {
		err = gate.Refuse(http.StatusInsufficientStorage, "the mirror keeps its last GiB of disk for the log, and takes no piece of a base until it has more room")
		k.warn(err)
	}
	return err
}

func (k *Keeper) warn(err error) {
	k.complain.Do(func() { k.mirror.Log.Warn("cannot keep the trustees' bases up to date", "error", err) })
}

// thin dates the vouched bases, and leaves in the folder just what the holding has.
func (k *Keeper) thin(ctx context.Context) error {
	h := k.current()
	undated := slices.DeleteFunc(sizesOf(h.vouched), func(size uint64) bool { return size <= h.oldUpTo })
	oldUpTo := k.mirror.OldUpTo(ctx, h.chain, undated)
	k.changing.Lock()
	defer k.changing.Unlock()
	h = k.held.Load()
	k.hold(h.chain, h.vouches, max(h.oldUpTo, oldUpTo))
	described := slices.Collect(maps.Values(k.held.Load().described))
	err := errors.Join(k.folder.KeepOnly(described), k.storeVouches(h.vouches))
	for _, b := range described {
		if _, unread := k.folder.Base(b.ID()); unread != nil {
			err = errors.Join(err, k.folder.PutBase(b))
		}
	}
	return err
}

// check reads every piece, which deletes the damaged ones, so that they are copied again.
func (k *Keeper) check(ctx context.Context) {
	for _, p := range k.current().pieces {
		_, err := k.folder.Piece(p)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			k.mirror.Log.Warn("a piece of a base is damaged; asking the other mirrors for it", "error", err)
			k.wake()
		}
		if !sleep.For(ctx, checkPause) {
			return
		}
	}
}

// Run keeps the folder whole and thin, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		for k.check(ctx); sleep.For(ctx, checkEvery); {
			k.check(ctx)
		}
	})
	k.followPeers(ctx)
}
