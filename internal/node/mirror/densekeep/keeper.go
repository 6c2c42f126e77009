// Package densekeep is a mirror's cache of dense forms, which readers on narrow links fetch with package densewire.
// It decides what to have (plan.go), codes that in the background (build.go), and serves only what is on its disk (routes.go).
//
// The cache holds nothing that the mirror does not serve to anyone already. It may be deleted at any time,
// shares no lock with a round, and gives up its room before the log runs short. See journal/dense-cache.md.
package densekeep

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/densewire"
)

const (
	// mostBytes is room for all that the largest registry's plan has.
	mostBytes = 10 << 30
	// leaveFree is the disk that the cache leaves. Bases and the index stop at half of it, so the cache yields to those too.
	leaveFree = 2 << 30

	// itemsAtOnce is about how many a worker codes before they are served.
	itemsAtOnce = 2 * densewire.StrideChunks
	// planEvery is the time between looks at the log, the bases and the disk.
	planEvery = 10 * time.Second
	// retryAfter is how long a group that failed is left alone.
	retryAfter = 10 * time.Minute
	// Every file is read firstCheck after the start, and then each checkEvery, with checkPause between two files.
	firstCheck, checkEvery, checkPause = time.Hour, 24 * time.Hour, 100 * time.Millisecond
)

// A Mirror is what a Keeper asks of the mirror that it is part of.
type Mirror struct {
	Log logstore.Source
	// Bases returns those of which it has every piece, and Piece one of those pieces, checked.
	Bases func() []*bases.Base
	Piece func(bases.Piece) ([]byte, error)
	// ChunkBytes and PieceBytes return how much the stored form takes. If they cannot tell, that is math.MaxInt.
	ChunkBytes func(n uint64, root merkle.Hash) int
	PieceBytes func(bases.Piece) int
	// Free returns the bytes that the disk can still take.
	Free   func() uint64
	Logger *slog.Logger
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	mirror Mirror
	dir    folder
	served atomic.Pointer[served]
	// made and failed go by a group's name. Only the goroutine that builds uses them.
	made   map[string][]densewire.Form
	failed map[string]failure
	// size is that of the log when the present work began, or 0. A quick log would otherwise have its newest group coded for ever, and no other.
	size uint64
}

// A failure says when a group may be tried again, and how much disk it had taken.
type failure struct {
	retry time.Time
	bytes uint64
}

// served is what the cache has at one moment. It is not modified.
type served struct {
	lists map[string][]byte
	files map[string]densewire.File
	// pending counts the groups that have room, and are yet to be made.
	pending int
}

// New returns the keeper of a folder, which need not exist. It serves nothing until Run has looked there.
func New(dir string, m Mirror) *Keeper {
	k := &Keeper{mirror: m, dir: folder(dir)}
	k.served.Store(&served{pending: 1})
	return k
}

// Pending is 0 once the cache has all that it is going to, for the present log and bases.
func (k *Keeper) Pending() uint64 { return uint64(k.served.Load().pending) }

// Bytes returns the size of the files that are served.
func (k *Keeper) Bytes() uint64 { return bytesOf(k.served.Load().files) }

func bytesOf(files map[string]densewire.File) (bytes uint64) {
	for _, f := range files {
		bytes += uint64(f.Length)
	}
	return bytes
}

func filesOf(forms []densewire.Form) map[string]densewire.File {
	files := map[string]densewire.File{}
	for _, f := range forms {
		files[f.Prelude.Name()], files[f.Coded.Name()] = f.Prelude, f.Coded
	}
	return files
}

// Run keeps the cache, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		for wait := firstCheck; sleep.For(ctx, wait); wait = checkEvery {
			k.check(ctx)
		}
	})
	for ctx.Err() == nil {
		if !k.step(ctx) {
			sleep.For(ctx, planEvery)
		}
	}
}

// step deletes what is no longer wanted, and makes the newest groups that are lacking. It reports false if there were none.
func (k *Keeper) step(ctx context.Context) bool {
	size := k.mirror.Log.Size()
	k.size = min(cmp.Or(k.size, size), size)
	groups := k.mirror.plan(k.size)
	k.recall(groups)
	batch := k.keepWhatFits(groups)
	if len(batch) == 0 {
		k.size = 0
		return false
	}
	var building errgroup.Group
	building.SetLimit(workers())
	for _, b := range batch {
		building.Go(func() error {
			b.err = b.run(ctx)
			return nil
		})
	}
	_ = building.Wait() // Each has its own error.
	for _, b := range batch {
		// It counts as failed until the next step has found its files, or a folder that loses them would keep a core busy.
		k.failed[b.group.name] = failure{time.Now().Add(retryAfter), b.written}
		if b.err != nil && ctx.Err() == nil && !errors.Is(b.err, errNoRoom) {
			k.mirror.Logger.Warn("cannot add to the dense cache for now, so readers on narrow links will take longer", "entry", b.group.first, "cause", b.err)
		}
	}
	return true
}

// recall works out which of the groups the folder has whole, and forgets all others.
func (k *Keeper) recall(groups []*group) {
	made, failed, onDisk := map[string][]densewire.Form{}, map[string]failure{}, k.dir.names()
	for _, g := range groups {
		forms, isWhole := k.made[g.name], onDisk[g.name+manifestSuffix]
		if forms == nil && isWhole {
			var err error
			forms, err = k.dir.manifest(g.name)
			isWhole = err == nil
		}
		for name := range filesOf(forms) {
			isWhole = isWhole && onDisk[name]
		}
		if isWhole {
			made[g.name] = forms
		} else {
			failed[g.name] = k.failed[g.name]
		}
	}
	k.made, k.failed = made, failed
}

// keepWhatFits serves the newest groups that the disk has room for, and deletes all else. It returns the builds of the first few that are lacking.
func (k *Keeper) keepWhatFits(groups []*group) (batch []*build) {
	batchRoom, batchItems := new(atomic.Int64), 0
	room := k.mirror.Free()
	for _, forms := range k.made {
		room += bytesOf(filesOf(forms))
	}
	room = min(room-min(room, leaveFree), mostBytes)
	s := &served{lists: map[string][]byte{}, files: map[string]densewire.File{}}
	listed, manifests := map[string][]densewire.Form{}, map[string]bool{}
	for _, g := range groups {
		forms, isMade := k.made[g.name]
		files, bytes := filesOf(forms), max(g.bytes, k.failed[g.name].bytes)
		if isMade {
			bytes = bytesOf(files)
		}
		if bytes > room {
			break
		}
		if isMade {
			listed[g.list], manifests[g.name+manifestSuffix] = slices.Concat(forms, listed[g.list]), true
			maps.Copy(s.files, files)
		} else if !time.Now().Before(k.failed[g.name].retry) {
			if s.pending++; batchItems < workers()*itemsAtOnce {
				batch, batchItems = append(batch, &build{Keeper: k, group: g, room: batchRoom}), batchItems+len(g.items)
				batchRoom.Add(int64(bytes))
			}
		}
		room -= bytes
	}
	batchRoom.Add(int64(room))
	for name, forms := range listed {
		if len(forms) > 0 {
			s.lists[name] = densewire.MarshalList(forms)
		}
	}
	k.served.Store(s)
	k.dir.sweep(func(name string) bool { return s.files[name] != densewire.File{} || manifests[name] })
	return batch
}

// check deletes the damaged files, so that their groups are made again.
func (k *Keeper) check(ctx context.Context) {
	for _, f := range k.served.Load().files {
		if k.dir.removeIfDamaged(f) {
			k.mirror.Logger.Warn("a file of the dense cache is damaged; making it again", "file", k.dir.path(f.Name()))
		}
		if !sleep.For(ctx, checkPause) {
			return
		}
	}
}
