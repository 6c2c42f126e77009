package document

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// A node sends one document of 1 KiB after each pause, and counts its requests.
type node struct {
	pause    time.Duration
	lacks    uint64
	floods   bool
	requests int
}

func (n *node) scan(ctx context.Context, first, end uint64, visit func(Key, []byte)) error {
	n.requests++
	data := make([]byte, 1<<10)
	for index := first; index < end; index++ {
		if !sleep.For(ctx, n.pause) {
			return ctx.Err()
		}
		if n.floods { // with one that is true, and with its own inventions
			visit(Key{Index: first}, data)
			visit(Key{Index: index, Hash: [32]byte{1}}, data)
			index--
		} else if index != n.lacks {
			visit(Key{Index: index}, data)
		}
	}
	return nil
}

func TestASourceThatDragsDripsOrFloodsCostsSeconds(t *testing.T) {
	const count, prompt = 10_000, 10 * time.Microsecond
	for name, c := range map[string]struct {
		nodes           []node
		missing, failed int
		within          time.Duration // of the test's own clock
		requests        int
	}{
		"all prompt":            {nodes: []node{{pause: prompt}, {pause: prompt}}, within: time.Second, requests: 1},
		"one lacks one":         {nodes: []node{{pause: prompt, lacks: 7}, {pause: prompt}}, within: time.Second, requests: 2},
		"one hangs":             {nodes: []node{{pause: time.Hour}, {pause: prompt}}, within: 2 * time.Second, requests: 2},
		"one drips":             {nodes: []node{{pause: 10 * time.Millisecond}, {pause: prompt}}, within: 2 * time.Second, requests: 2},
		"one floods":            {nodes: []node{{pause: time.Millisecond, floods: true}, {pause: prompt}}, within: 2 * time.Second, requests: 2},
		"the link is slow":      {nodes: []node{{pause: 10 * time.Millisecond}, {pause: 10 * time.Millisecond}}, within: 105 * time.Second, requests: 12},
		"only the hung one may": {nodes: []node{{pause: time.Hour}, {pause: prompt, lacks: 7}}, missing: 1, failed: 1, within: 10 * time.Second, requests: 3},
		"all hang":              {nodes: []node{{pause: time.Hour}, {pause: time.Hour}}, missing: count, failed: 2, within: 31 * time.Second, requests: 8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var sources []Source
				for i := range c.nodes {
					sources = append(sources, Source{Scan: c.nodes[i].scan})
				}
				keys := make([]Key, count)
				for i := range keys {
					keys[i].Index = uint64(i + 1)
				}
				finder := NewFinder(sources)
				// The second search must not pay for the slow source again.
				again := time.Second
				if c.within > time.Minute { // unless all are slow
					again = c.within
				}
				for _, within := range []time.Duration{c.within, again} {
					start, visited := time.Now(), 0
					answers := finder.Find(t.Context(), keys, make([]bool, count), func(Key, []byte) { visited++ })
					failed := len(slices.DeleteFunc(answers, func(a Answer) bool { return !errors.Is(a.Err, errStalled) }))
					requests := c.nodes[0].requests + c.nodes[1].requests
					if count-visited != c.missing || failed != c.failed || time.Since(start) > within || requests > c.requests {
						t.Errorf("%d missing and %d sources failed, after %v and %d requests", count-visited, failed, time.Since(start), requests)
					}
					c.nodes[0].requests, c.nodes[1].requests = 0, 0
				}
				time.Sleep(time.Second) // lets the timers end
			})
		})
	}
}
