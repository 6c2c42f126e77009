package provenlog

import (
	"sync/atomic"
	"time"
)

// A process can stand still, in a suspended terminal or virtual machine. Its deadlines
// then pass, and its connections are dropped, through no fault of the nodes that it reads.

const (
	// A process that misses its beats for frozenAfter was not running.
	beatEvery   = 250 * time.Millisecond
	frozenAfter = 2 * time.Second
	// frozenTries bounds the tries of one call, on a machine that keeps freezing.
	frozenTries = 3
)

// unlessFrozen returns what try returns, but tries again if it fails while this process stands still.
func unlessFrozen(try func() error) (err error) {
	for range frozenTries {
		wasFrozen := watchForFreeze()
		err = try()
		if !wasFrozen() || err == nil {
			break
		}
	}
	return err
}

// watchForFreeze starts to watch. The function that it returns stops that, and reports.
func watchForFreeze() (wasFrozen func() bool) {
	start, stop := time.Now(), make(chan struct{})
	var lastBeat atomic.Int64
	isLate := func() bool { return time.Since(start)-time.Duration(lastBeat.Load()) > frozenAfter }
	go func() {
		beats := time.NewTicker(beatEvery)
		defer beats.Stop()
		// It ends at a late beat, so that the last one stays late.
		for now := time.Duration(0); now-time.Duration(lastBeat.Load()) <= frozenAfter; now = time.Since(start) {
			lastBeat.Store(int64(now))
			select {
			case <-beats.C:
			case <-stop:
				return
			}
		}
	}()
	return func() bool {
		close(stop)
		return isLate()
	}
}
