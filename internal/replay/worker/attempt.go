package worker

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/replay"
)

// stallPatience is how long an attempt may go on without dealing a chunk or
// hearing from a share, although every worker answers greetings.
const stallPatience = 5 * time.Minute

// attempt is one try at a replay, with a fixed set of workers.
type attempt struct {
	setup
	workers []member
	table   *replay.Table
	pack    Packer

	next  atomic.Uint64 // chunk
	stall *time.Timer
	// reading lets one goroutine at a time use read, which takes much memory.
	reading sync.Mutex
	read    replay.Reader
}

func newAttempt(workers []member, table *replay.Table, pack Packer) *attempt {
	a := &attempt{setup: setup{Session: rand.Text(), Plan: table.Plan}, workers: workers, table: table, pack: pack, read: table.NewReader()}
	for _, w := range workers {
		a.Workers = append(a.Workers, w.Member)
	}
	a.Plan.Shares = len(workers)
	return a
}

func encode(message any) []byte {
	var b bytes.Buffer
	_ = gob.NewEncoder(&b).Encode(message) // the messages are plain data, and the writer is memory
	return b.Bytes()
}

func (a *attempt) run(ctx context.Context) (*replay.Result, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	a.stall = time.AfterFunc(stallPatience, func() { abort(errors.New("they answer, but make no progress")) })
	defer a.stall.Stop()
	shares, ready := make([]*replay.Result, len(a.workers)), make(chan struct{})
	var waiting atomic.Int32
	waiting.Store(int32(len(a.workers)))
	var group errgroup.Group
	start := func(task func() error) {
		group.Go(func() error {
			err := task()
			if err != nil {
				abort(err)
			}
			return err
		})
	}
	for share, w := range a.workers {
		go heartbeat(ctx, w.remote, abort)
		given := a.setup
		given.Plan.Share = share
		start(func() error {
			return w.call(ctx, playPath, func(reply io.Reader) (err error) {
				if waiting.Add(-1) == 0 {
					close(ready)
				}
				shares[share], err = replay.LoadInto(reply, a.table.Scratch())
				a.stall.Reset(stallPatience)
				return err
			}, encode(given))
		})
		for range slotsFor(w.cores) {
			start(func() error { return a.feed(ctx, w.remote, ready) })
		}
	}
	if group.Wait() != nil {
		return nil, context.Cause(ctx)
	}
	return a.table.Gather(shares)
}

func heartbeat(ctx context.Context, r *remote, abort context.CancelCauseFunc) {
	for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
		if _, err := r.hello(ctx); err != nil {
			abort(err)
		}
	}
}

// feed has one worker deal the next chunk, until there are none.
func (a *attempt) feed(ctx context.Context, r *remote, ready <-chan struct{}) error {
	select {
	case <-ready:
	case <-ctx.Done():
		return ctx.Err()
	}
	var packed segment.Packed
	for chunk := a.next.Add(1) - 1; chunk < a.table.Chunks(); chunk = a.next.Add(1) - 1 {
		o := order{Chunk: chunk}
		o.Bad, o.Checked = a.table.Checked(chunk)
		var answer report
		send := func(parts ...[]byte) error {
			o.Words, o.Size = len(parts[0]), len(parts[0])+len(parts[1])
			return r.call(ctx, dealPath+a.Session, func(reply io.Reader) error { return gob.NewDecoder(reply).Decode(&answer) }, encode(o), parts[0], parts[1])
		}
		root, proven, ok := a.pack(chunk, &packed)
		if o.Root = root; ok {
			if err := send(packed.Words, packed.Blocks); err != nil {
				return err
			}
		}
		if !answer.Dealt {
			hand, err := a.stitch(ctx, chunk)
			if err != nil {
				return err
			}
			o.Root, proven = [32]byte{}, func() {}
			if err := send(nil, hand); err != nil {
				return err
			}
		}
		if !answer.Dealt {
			return &failure{r.Member, fmt.Errorf("it would not deal chunk %d", chunk)}
		}
		if a.stall.Reset(stallPatience); a.table.Note(chunk, answer.Survey) {
			proven()
		}
	}
	return nil
}

// stitch reads and proves a chunk here, from whichever sources it takes.
func (a *attempt) stitch(ctx context.Context, chunk uint64) (hand replay.Hand, err error) {
	a.reading.Lock()
	defer a.reading.Unlock()
	first := chunk * replay.ChunkSize
	entries, err := a.read(ctx, first, min(replay.ChunkSize, a.Plan.Size-first))
	for place, b := range entries {
		if b != nil {
			hand = hand.Add(place, b)
		}
		if len(hand) > maxBody/2 {
			return nil, fmt.Errorf("chunk %d is too large to send", chunk)
		}
	}
	return hand, err
}
