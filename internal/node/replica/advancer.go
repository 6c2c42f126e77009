package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
)

// An advancer is the one part of a replica that appends to the archive or stores a new line. It applies
// Raft's commands here, publishes in save.go, and takes what peers and mirrors offer in catchup.go.
type advancer struct {
	*progress
	archive     *archive.Archive
	group       *peer.Group
	web         *http.Client
	surveyor    *surveyor
	copies      *copyList
	transfer    *stateTransfer
	dropped     *droppedRounds
	fence       *fenceWatch
	persister   *persister
	recent      *recentChanges
	node        *atomic.Pointer[consensus.Node]
	holdsCopy   *atomic.Pointer[holds.Copy]
	archiveDisk *consensus.DiskTimer
	// applying returns when the command at hand was committed, or an earlier moment.
	applying func() lead.Moment
	metrics  *meters
	log      *slog.Logger

	// proposed is the sealed state that this replica last proposed, so that it need not compute it twice.
	proposed atomic.Pointer[sealedState]
	// awaited is the saved size that a catch-up has set out for, and not yet reached.
	awaited atomic.Pointer[awaited]

	// mu is held through each append and each change of the line.
	mu    sync.Mutex
	trail trail // belongs to the goroutine that applies commands and takes snapshots
}

func (a *advancer) apply(ctx context.Context, command []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	in := codec.NewReader(command)
	switch in.Byte() {
	case commandRound:
		rd, err := parseRound(in.Rest())
		if err != nil {
			return errors.Join(err, ErrInvalid)
		}
		return a.applyRound(ctx, rd)
	case commandCosigned:
		note, err := checkpoint.Parse(in.Rest())
		if err != nil {
			return errors.Join(err, ErrInvalid)
		}
		return a.applyCosigned(ctx, note)
	case commandHolds:
		return a.applyHolds(in.Rest())
	}
	return errUnknownCommand
}

// applyRound makes a round the tip of the line, in place of any open round
// that starts where it does.
func (a *advancer) applyRound(ctx context.Context, rd *round) error {
	a.trail = a.trail.withRound(rd)
	if l := *a.line.Load(); l.find(rd.from) < 0 && rd.from.Size > l.base().size() && !a.trail.leftBehind(rd.from, l) {
		if err := a.advance(ctx, a.surveyor.newest(ctx, nil)); err != nil {
			return err
		}
	}
	l := *a.line.Load()
	i := l.find(rd.from)
	switch {
	case a.trail.leftBehind(rd.from, l) || l.find(rd.to) >= 0:
		err := a.keepDocuments(rd, l.base())
		if durable.IsFull(err) && a.hasMirrors() {
			return nil // The archive fetches them later, perhaps into the room that a compaction now frees.
		}
		return err
	case i < 0 && rd.from.Size == l.base().size():
		return invalid(rd.from.Size, "the round does not extend the saved checkpoint")
	case i < 0:
		return fmt.Errorf("the round starts at size %d, and no peer has shown more than %d", rd.from.Size, l.base().size())
	}
	p := a.proposed.Load()
	if p == nil || p.tree != rd.to {
		chain, err := a.chainOf(ctx, l, i, rd)
		if err != nil {
			return err
		}
		if p, err = follow(l[i], chain, rd); err != nil {
			return err
		}
	}
	if tree, err := grow(a.archive.Log, rd.from.Size, rd.entries); err != nil {
		return err
	} else if tree != rd.to {
		return invalid(rd.from.Size, "the round's entries do not have the root that it claims")
	}
	a.line.Store(new(l[:i+1]))
	if err := a.store(rd); err != nil {
		return err
	}
	select {
	case a.persister.stored <- struct{}{}:
	default:
	}
	opened := *p // a copy, since the leader may be reading p
	opened.openedIn = a.applying()
	opened.openedAt = time.Now()
	a.line.Store(l.with(i, &opened))
	return nil
}

// keepDocuments stores those of a saved round that a catch-up has overtaken. That brought
// only the entries, and Raft's log may have the last copy of the rest.
func (a *advancer) keepDocuments(rd *round, saved *sealedState) error {
	if len(rd.documents) == 0 || rd.to.Size > saved.size() || !startsWith(a.archive.Log, rd.to) {
		return nil
	}
	return a.archive.Documents.Put(slices.DeleteFunc(rd.documents, func(d document.Document) bool {
		i := d.Index - rd.from.Size
		return i >= uint64(len(rd.entries)) || !d.Matches(d.Data) || a.archive.Erasures().Withholds(d.Key, rd.entries[i])
	})...)
}

// chainOf returns the chain that ends with the epoch of a round that starts at place i.
func (a *advancer) chainOf(ctx context.Context, l line, i int, rd *round) (*trust.Chain, error) {
	if len(rd.record) == 0 {
		return l[i].chain, nil
	}
	record, err := trust.ParseRecord(rd.record)
	if err != nil {
		return nil, invalid(rd.from.Size, "%v", err)
	}
	chain, err := a.chainBefore(ctx, l, record)
	if err != nil {
		return nil, err
	}
	if chain, err = withUpkeep(chain, record, rd.from); err != nil {
		return nil, invalid(rd.from.Size, "%v", err)
	}
	return chain, nil
}

// store puts a round in the archive, which may have it from before a restart.
func (a *advancer) store(rd *round) error {
	held := startsWith(a.archive.Log, rd.to)
	if !held && a.archive.Log.Size() > rd.from.Size {
		if err := a.truncate(rd.from.Size); err != nil {
			return err
		}
	}
	if !held && rd.isSmall() { // a large one takes long on any disk
		a.archiveDisk.Start()
		defer a.archiveDisk.Stop(true)
	}
	if err := a.archive.Documents.Put(rd.documents...); err != nil || held {
		return err
	}
	return a.archive.Log.Append(rd.entries)
}

func (rd *round) isSmall() bool {
	size := 0
	for _, e := range rd.entries {
		size += len(e)
	}
	for _, d := range rd.documents {
		size += len(d.Data)
	}
	return size < 1<<20
}

// truncate drops entries that were never saved, with their documents.
func (a *advancer) truncate(size uint64) error {
	if err := a.dropped.keep(size); err != nil {
		return err
	}
	return errors.Join(a.archive.Documents.Truncate(size), a.archive.Log.Truncate(size))
}

// startsWith reports whether tree is the beginning of log.
func startsWith(log *logstore.Log, tree checkpoint.Tree) bool {
	root, err := log.Root(tree.Size)
	return err == nil && root == tree.Root
}

func (a *advancer) applyCosigned(ctx context.Context, note *checkpoint.Signed) error {
	a.trail = a.trail.withSaved(note.Tree)
	l := *a.line.Load()
	if trust.NumberOf(note.Checkpoint).Less(l.base().number()) {
		return nil
	}
	if i := l.find(note.Tree); i >= 0 {
		return a.save(l, i, note)
	}
	if err := a.advance(ctx, a.surveyor.newest(ctx, note)); err != nil {
		return err
	}
	if base := a.line.Load().base(); base.number().Less(trust.NumberOf(note.Checkpoint)) {
		return fmt.Errorf("the leader is at size %d, and no peer has shown more than %d", note.Size, base.size())
	}
	return nil
}
