package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// An aheadEraser carries out erasures on a replica whose disk is too full to store them. Deleting needs
// no room, but it needs proof. So this follows the saved log in memory, from a peer, and executes it as ever.
type aheadEraser struct {
	*progress
	archive  *archive.Archive
	surveyor *surveyor
	dropped  *droppedRounds
	group    *peer.Group
	web      *http.Client
	stored   func() checkpoint.Tree // the archive's checkpoint
	health   func() health.Verdict
	log      *slog.Logger

	// followed is the newest checkpoint that it has followed, which the mirrors have cosigned, or nil.
	followed atomic.Pointer[checkpoint.Tree]

	// edge and state are those of the newest checkpoint that it has followed.
	edge  merkle.Edge
	state *state.State
	// brought has the erasure.Marks of the documents that the followed entries name.
	brought map[document.Key][]rules.Mark
	// asked are the documents that those entries ask to erase.
	asked []document.Key
}

func (r *Replica) newAheadEraser() *aheadEraser {
	return &aheadEraser{
		progress: &r.progress, archive: r.archive, surveyor: r.surveyor, dropped: r.dropped, group: r.group, web: r.web,
		stored: r.persister.storedTree, health: r.health, log: r.log,
	}
}

func (e *aheadEraser) run(ctx context.Context, node *consensus.Node) {
	disk := &roomProbe{write: func() error { return durable.CheckRoom(e.archive.Dir, 64<<10) }}
	for sleep.For(ctx, 2*time.Second) {
		isStuck := e.health().CatchesUp || node.Status().Role == "joining"
		if isFull := isStuck && disk.isFull() || node.LacksRoom(); !isFull {
			e.state, e.brought, e.asked = nil, nil, nil
			continue
		}
		if err := e.pass(ctx); err != nil && ctx.Err() == nil {
			e.log.Warn("erasing documents on the full disk failed, and will be retried", "cause", err)
		}
	}
}

// pass carries out the erasures that are known here or at a peer.
func (e *aheadEraser) pass(ctx context.Context) error {
	o := e.surveyor.newest(ctx, nil)
	if o == nil {
		return nil
	}
	failures := errors.Join(e.follow(ctx, o), e.erase())
	if e.state != nil && e.hasMirrors() {
		e.followed.Store(&checkpoint.Tree{Size: e.edge.Size(), Root: e.edge.Root()})
	}
	return failures
}

// savedTree returns the newest checkpoint whose rounds Raft need not keep, since the archive or the mirrors have them.
func (e *aheadEraser) savedTree() checkpoint.Tree {
	stored := e.stored()
	if followed := e.followed.Load(); followed != nil && followed.Size > stored.Size {
		return *followed
	}
	return stored
}

// follow executes the entries up to an offer. It keeps nothing of them unless they hash to its root.
func (e *aheadEraser) follow(ctx context.Context, o *offer) (err error) {
	base := e.line.Load().base()
	if e.state == nil || e.edge.Size() <= base.size() {
		if e.edge, err = merkle.EdgeOf(e.archive.Log, 0, base.size()); err != nil {
			return err
		}
		e.state, e.brought, e.asked = base.state, map[document.Key][]rules.Mark{}, nil
	}
	if o.note.Size <= e.edge.Size() || o.chain.Current().Context != base.epoch().Context {
		return nil
	}
	source := tiles.NewClient(ctx, e.group.URL(o.from)+"/log", e.web)
	edge, txn := e.edge, e.state.Begin()
	var onDocuments []logged
	for edge.Size() < o.note.Size {
		entries, err := source.Read(edge.Size(), step(edge.Size(), o.note.Size), new(segment.Buffer))
		if err != nil {
			return err
		}
		changes, err := execute(txn, o.chain, edge.Size(), entries)
		if err != nil {
			return err
		}
		isOther := func(c logged) bool { return c.Op.Code() != entry.CodeErase && len(c.Documents()) == 0 }
		onDocuments = append(onDocuments, slices.DeleteFunc(changes, isOther)...)
		for _, b := range entries {
			edge.Append(merkle.Leaf(b))
		}
	}
	if edge.Root() != o.note.Root {
		return fmt.Errorf("the entries of replica %d are not those of checkpoint %s", o.from, o.number())
	}
	e.edge, e.state = edge, txn.Commit()
	for _, c := range onDocuments {
		for _, d := range c.Documents() {
			k := document.Key{Index: c.index, Hash: d.Hash}
			e.brought[k] = erasure.Marks(o.chain, k, c.Change)
		}
		if op, erases := c.Op.(*entry.Erase); erases {
			e.asked = append(e.asked, erasure.Named(op))
		}
	}
	return nil
}

// erase deletes what the followed state erases.
func (e *aheadEraser) erase() (failures error) {
	var erased []document.Key
	for _, k := range e.asked {
		marks, followed := e.brought[k]
		if base := e.line.Load().base(); !followed && k.Index < base.size() {
			source, err := e.archive.Log.Entry(k.Index)
			if !errors.Is(err, merkle.ErrHole) {
				failures = errors.Join(failures, err)
			}
			marks = erasure.Marks(base.chain, k, document.ParseUnlessRecord(source))
		}
		if e.archive.Erasures().StandsIn(e.state.Marked, k, marks) {
			erased = append(erased, k)
		}
	}
	if failures = errors.Join(failures, e.archive.Erasures().EraseAhead(erased)); failures == nil {
		e.asked = nil
	}
	e.dropped.forget(e.edge.Size())
	return failures
}
