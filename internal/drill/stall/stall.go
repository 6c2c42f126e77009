// Package stall measures how long the machine itself keeps a program waiting, for a CPU or for its disk.
// A reading helps to explain a missed time limit. No verdict depends on it.
package stall

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

const (
	tick = 10 * time.Millisecond
	// syncEvery is seldom enough to add nothing to a drill's load.
	syncEvery = 250 * time.Millisecond
	// least is the shortest wait that is kept, so that a soak keeps few.
	least = 20 * time.Millisecond
)

// A Meter keeps the waits that it has met. It is safe for concurrent use.
type Meter struct {
	ticks, syncs probe
	stop         func()
}

// A probe does one thing over and over, and keeps the tries that overran.
type probe struct {
	mu    sync.Mutex
	waits []wait
	due   time.Time // when the try in progress should have ended
	err   error     // which ended the probe
}

type wait struct{ due, ended time.Time }

// Start measures until Stop, with a file in dir.
func Start(dir string) (*Meter, error) {
	file, err := os.CreateTemp(dir, "stall-meter")
	if err != nil {
		return nil, fmt.Errorf("starting the stall meter: %w", err)
	}
	_ = os.Remove(file.Name()) // at once, so that a killed program leaves nothing
	m := start(func() { time.Sleep(tick) }, func() error {
		if _, err := file.WriteAt([]byte{0}, 0); err != nil {
			return err
		}
		return file.Sync()
	})
	stop := m.stop
	m.stop = func() {
		stop()
		_ = file.Close() // it holds nothing
	}
	return m, nil
}

func start(nap func(), flush func() error) *Meter {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	m := &Meter{stop: func() { cancel(); wg.Wait() }}
	wg.Go(func() {
		for ctx.Err() == nil {
			m.ticks.try(tick, func() error { nap(); return nil })
		}
	})
	wg.Go(func() {
		for m.syncs.try(0, flush) && sleep.For(ctx, syncEvery) {
		}
	})
	return m
}

// Stop ends the measuring. The readings stay.
func (m *Meter) Stop() { m.stop() }

func (p *probe) try(shouldTake time.Duration, do func() error) (ok bool) {
	p.mu.Lock()
	p.due = time.Now().Add(shouldTake)
	p.mu.Unlock()
	err := do()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.Sub(p.due) >= least {
		p.waits = append(p.waits, wait{p.due, now})
	}
	p.due, p.err = time.Time{}, err
	return err == nil
}

// longest describes the longest wait that overlaps a span, and counts one that has not ended.
func (p *probe) longest(from, to time.Time) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err != nil {
		return fmt.Sprintf("unknown (%v)", p.err)
	}
	var longest time.Duration
	if !p.due.IsZero() && !p.due.After(to) {
		longest = time.Since(p.due)
	}
	for _, w := range p.waits {
		if !w.due.After(to) && !w.ended.Before(from) {
			longest = max(longest, w.ended.Sub(w.due))
		}
	}
	if longest < least {
		return fmt.Sprint("under ", least)
	}
	return longest.Round(time.Millisecond).String()
}

// Reading says how long the machine stalled at worst between two times.
func (m *Meter) Reading(from, to time.Time) string {
	return fmt.Sprintf("stall meter, over %v: longest wait for a CPU %s, for an fsync %s",
		to.Sub(from).Round(time.Millisecond), m.ticks.longest(from, to), m.syncs.longest(from, to))
}
