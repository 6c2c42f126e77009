package mirror

import (
	"context"
	"fmt"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive/logstore"
)

// refill fetches from peers the cosigned entries that damage has cost the log. The leader's
// next push brings them too, so the lock is held only to write, and whichever is quicker wins.
// If the first try fails, it returns a function that keeps trying, since the peers may be refilling too.
func (m *Mirror) refill(ctx context.Context) (again func()) {
	ctx, cancel := context.WithCancel(ctx)
	goal, short := m.expectRefill(cancel)
	if !short || m.tryRefill(ctx, goal) {
		cancel()
		return nil
	}
	return func() {
		defer cancel()
		for pause := time.Second; sleep.For(ctx, pause); pause = min(2*pause, longestRefillPause) {
			if epochEnded := goal.Guard(func() error { return nil }); epochEnded != nil || m.tryRefill(ctx, goal) {
				return
			}
		}
	}
}

// longestRefillPause is long, since each try has the archive checked again.
const longestRefillPause = 5 * time.Minute

func (m *Mirror) tryRefill(ctx context.Context, goal logstore.Goal) (done bool) {
	err := m.archive.CatchUpTo(ctx, goal)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.noteRefilled()
	}
	if m.refilled == nil { // The leader may have brought them, which ends the fetch.
		err = nil
	}
	m.config.Logger.Warn("the log was shorter than the last checkpoint cosigned", "cosigned", goal.Size, "now", m.archive.Log.Size(), "error", err)
	return err == nil
}

// expectRefill returns the last tree cosigned, if the log is short of it. Stop is called once it is not.
func (m *Mirror) expectRefill(stop func()) (goal logstore.Goal, short bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	g, epoch := m.store.State(), m.epoch.Number
	if !hasCosigned(g) || m.archive.Log.Size() >= g.Last.Size {
		return goal, false
	}
	done := m.archive.ExpectEntries()
	m.refilled = func() {
		stop()
		done()
	}
	// Within an epoch, all that the mirror takes extends what it has cosigned.
	guard := func(write func() error) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.epoch.Number != epoch {
			return fmt.Errorf("epoch %d has ended, and its successor may not continue that tree", epoch)
		}
		return write()
	}
	return logstore.Goal{Size: g.Last.Size, Root: g.Last.Root, Holes: m.holes, Guard: guard}, true
}

// noteRefilled says that the log has all that was cosigned. It needs m.mu.
func (m *Mirror) noteRefilled() {
	if m.refilled != nil {
		m.refilled()
		m.refilled = nil
	}
}
