package worker

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A replay that does not start at the founding goes on from a state, its base. The effects that lead to that travel
// with those of the first span. Each shard fetches its records from the coordinator, as does one that is rebuilt.

// intervalSize is about how much of the base one core divides at a time.
const intervalSize = 4 << 20

// divideBase returns the packed frames of each shard's part of the base.
func (c *coordinator) divideBase() (frames [][]kept, err error) {
	if c.reused != nil {
		return c.reused.base, nil
	}
	cuts := c.Base.CutEvery(intervalSize)
	parts := make([]baseFrames, 1+cuts.Intervals())
	for n := range parts {
		parts[n] = baseFrames{keeper: c.keeper, packed: make([][]kept, c.Plan.Shards)}
	}
	var dividing errgroup.Group
	dividing.SetLimit(runtime.GOMAXPROCS(0))
	dividing.Go(func() error { return cmp.Or(parts[0].addOrders(c.Base), parts[0].addSets(c.Base)) })
	for n := range cuts.Intervals() {
		dividing.Go(func() error {
			if err := c.ctx.Err(); err != nil {
				return err
			}
			return parts[1+n].addRecords(c.Plan, c.Base, cuts, n)
		})
	}
	if err := dividing.Wait(); err != nil { // which is no fault of a worker's
		c.fail(err)
		return nil, err
	}
	frames = make([][]kept, c.Plan.Shards)
	for _, part := range parts {
		for shard, packed := range part.packed {
			frames[shard] = append(frames[shard], packed...)
		}
	}
	return frames, nil
}

// baseFrames are each shard's frames of one part of the base.
type baseFrames struct {
	keeper *keeper
	packed [][]kept
}

func (f *baseFrames) addOrders(base *state.State) error {
	var orders []byte
	for subject, stamp := range base.Orders() {
		orders = wire.AppendOrder(orders, subject, stamp)
	}
	frame, err := f.keeper.keep(packFrame(orders))
	for shard := range f.packed { // a subject does not show its shard
		f.packed[shard] = []kept{frame}
	}
	return err
}

func (f *baseFrames) addSets(base *state.State) (err error) {
	unread := sendSets(base, func(rows []byte) {
		frame, unkept := f.keeper.keep(packFrame(rows))
		f.packed[stage.SetShard], err = append(f.packed[stage.SetShard], frame), cmp.Or(err, unkept)
	})
	return cmp.Or(unread, err)
}

// addRecords takes those of the nth interval.
func (f *baseFrames) addRecords(plan *stage.Plan, base *state.State, cuts state.Cuts, n int) (err error) {
	filling := make([][]byte, plan.Shards)
	flush := func(shard int) {
		frame, unkept := f.keeper.keep(packFrame(filling[shard]))
		f.packed[shard], filling[shard], err = append(f.packed[shard], frame), filling[shard][:0], cmp.Or(err, unkept)
	}
	for shard := range filling {
		filling[shard] = make([]byte, 0, min(frameSize, intervalSize/plan.Shards)*5/4)
	}
	unread := base.Skimmer().Interval(cuts, n, func(name entry.Name, value rules.Record) {
		shard := plan.ShardOfRange(name.Range)
		if filling[shard] = wire.AppendRecord(filling[shard], name, value); len(filling[shard]) >= frameSize {
			flush(shard)
		}
	})
	for shard := range filling {
		if len(filling[shard]) > 0 {
			flush(shard)
		}
	}
	return cmp.Or(unread, err)
}

// serveBase streams a shard's frames, as session.finish does.
func (s *supply) serveBase(w http.ResponseWriter, r *http.Request) error {
	shard, err := number(r, "shard", s.coordinator.Plan.Shards)
	if err != nil {
		return err
	}
	frames, err := s.base()
	if err != nil {
		return err
	}
	for _, frame := range frames[shard] {
		b, err := frame.read()
		if err != nil {
			s.coordinator.fail(err)
			panic(http.ErrAbortHandler) // the text of an error would pass for a frame
		}
		_, _ = w.Write(b) // the caller notices a lost reply
	}
	_, _ = w.Write(closingMark(0)) // as above
	return nil
}

// load brings an empty shard to the base, given the effects that lead to it.
func (h *hostedShard) load(ctx context.Context, effects stage.Effects) error {
	h.records.Apply(new(stage.Chunk), new(stage.Batch), effects)
	resp, err := h.coordinator.open(ctx, fmt.Sprint(basePath, h.number), nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = readFrames(bufio.NewReader(resp.Body), 0, func(frame []byte) error { return wire.ReadRecords(frame, h.records) })
	return err
}
