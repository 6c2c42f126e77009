package worker

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A replay that does not start at the founding goes on from a state, its base. The effects that lead to that travel
// with those of the first span. Each shard fetches its records from the coordinator, as does one that is rebuilt.

// hasBase is also true of the state that the founding leaves, before any entry.
func (c *coordinator) hasBase() bool { return len(c.BaseEffects) > 0 }

// divideBase returns the frames of each shard's part of the base.
func (c *coordinator) divideBase() (frames [][]kept, err error) {
	frames = make([][]kept, c.Plan.Shards)
	filling := make([][]byte, c.Plan.Shards)
	flush := func(shard int) {
		frame, unkept := c.keeper.keep(bytes.Clone(filling[shard]))
		frames[shard], filling[shard], err = append(frames[shard], frame), filling[shard][:0], cmp.Or(err, unkept)
	}
	for subject, stamp := range c.Base.Orders() { // a subject does not show its shard
		for shard := range filling {
			filling[shard] = wire.AppendOrder(filling[shard], subject, stamp)
		}
	}
	unread := c.Base.Skimmer().Interval(state.Cuts{}, 0, func(name entry.Name, value rules.Record) {
		shard := c.Plan.ShardOfRange(name.Range)
		if filling[shard] = wire.AppendRecord(filling[shard], name, value); len(filling[shard]) >= frameSize {
			flush(shard)
		}
	})
	for shard := range filling {
		if len(filling[shard]) > 0 {
			flush(shard)
		}
	}
	if err = cmp.Or(unread, err); err != nil { // which is no fault of a worker's
		c.fail(err)
	}
	return frames, err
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
		_, _ = w.Write(packFrame(b)) // the caller notices a lost reply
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
