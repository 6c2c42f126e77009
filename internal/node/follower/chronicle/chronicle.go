// Package chronicle notes what each change did, with the values before and after, which the log alone does not say.
//
// It applies the changes again, one at a time, behind the follower's own replay. So it knows only those that came while the
// follower ran, or shortly before a restart. Losing its files costs only that detail. See journal/holder-feeds.md.
package chronicle

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	// longestStep is the most entries that are gone through at once. Feeds wait meanwhile, for about half a minute.
	longestStep = 1 << 20
	// A step may take leastPatience, and patiencePerEntry for each of its entries, which is thrice what one needs. The rest of
	// its changes then go without notes, since every holder's feed waits for them.
	leastPatience, patiencePerEntry = 5 * time.Second, 100 * time.Microsecond
	// flushEvery bounds the notes that a crash loses. A restart makes them again, with later times.
	flushEvery = 5 * time.Second
)

// A Position is a sealed state, before which every change since the latest recovery is valid.
type Position struct {
	Number checkpoint.Number
	// Seen dates the changes that came with it.
	Seen time.Time
	// Chain ends with the position's epoch.
	Chain *trust.Chain
	State *state.State
}

// A Log returns n entries from first on.
type Log interface {
	Entries(first int64, n int) ([][]byte, error)
}

// A Chronicle is safe for concurrent use.
type Chronicle struct {
	*Notes
	entries Log
	log     *slog.Logger
	reached chan struct{}
	through atomic.Pointer[checkpoint.Number]

	mu sync.Mutex
	// start is the first position that Reach was given, until Run takes it.
	start, newest Position
}

// Open reads the chronicle in dir, which need not exist.
func Open(dir string, entries Log, log *slog.Logger) *Chronicle {
	return &Chronicle{Notes: openNotes(dir, log), entries: entries, log: log, reached: make(chan struct{}, 1)}
}

// Reach tells of a newer position. It does not wait.
func (c *Chronicle) Reach(p Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest.State == nil {
		c.start = p
	}
	c.newest = p
	select {
	case c.reached <- struct{}{}:
	default:
	}
}

// Through returns the position below which every change has its note, or will never have one.
func (c *Chronicle) Through() (n checkpoint.Number) {
	if through := c.through.Load(); through != nil {
		n = *through
	}
	return n
}

// Run takes notes until ctx ends.
func (c *Chronicle) Run(ctx context.Context) {
	defer c.flush()
	flushes := time.NewTicker(flushEvery)
	defer flushes.Stop()
	for at := (Position{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-flushes.C:
			c.flush()
			continue
		case <-c.reached:
		}
		c.mu.Lock()
		start, to := c.start, c.newest
		c.start = Position{}
		c.mu.Unlock()
		if start.State != nil {
			at = start
			c.skipTo(start)
		}
		if history.RecoveredBetween(to.Chain, at.Number.Epoch, to.Number.Epoch) || to.Number.Size-at.Number.Size > longestStep {
			c.skipTo(to)
		} else if err := c.step(ctx, at, to); ctx.Err() != nil {
			return
		} else if err != nil {
			c.log.Warn("the holders' feeds will lack the earlier values of some changes", "from", at.Number, "to", to.Number, "cause", err)
			c.skipTo(to)
		}
		at = to
		c.through.Store(&to.Number)
	}
}

// step notes the changes between two positions that no recovery separates.
func (c *Chronicle) step(ctx context.Context, from, to Position) error {
	txn, upkeeps := from.State.Begin(), to.Chain.Effects()[from.Number.Epoch:]
	began, patience := time.Now(), leastPatience+time.Duration(to.Number.Size-from.Number.Size)*patiencePerEntry
	for index := from.Number.Size; index < to.Number.Size && ctx.Err() == nil; {
		entries, err := c.entries.Entries(int64(index), int(min(to.Number.Size-index, blockSize)))
		if err != nil {
			return err
		}
		for _, logged := range entries {
			if time.Since(began) > patience {
				return fmt.Errorf("the changes before entry %d took over %s to note", index, patience.Round(time.Second))
			}
			for ; len(upkeeps) > 0 && upkeeps[0].Index <= index; upkeeps = upkeeps[1:] {
				rules.OpenEpoch(txn, upkeeps[0])
			}
			if kind := entry.TypeOf(logged); kind != entry.TypeSeal && kind != entry.TypeEpochPart {
				note, err := describe(txn, index, logged)
				if err != nil {
					return fmt.Errorf("entry %d: %w", index, err)
				}
				note.Seen = to.Seen.Unix()
				c.add(note)
			}
			index++
		}
	}
	return nil
}

// describe applies a valid change.
func describe(txn *state.Txn, index uint64, logged []byte) (Note, error) {
	change, err := entry.ParseChange(logged)
	if err != nil {
		return Note{}, err
	}
	id, signatures := change.ID(), change.Signatures
	// A valid change has a good signature, so one alone need not be checked.
	act := rules.NewAct(index, id, change, func(i int) bool {
		return len(signatures) == 1 || sig.Verify(signatures[i].Key, id, signatures[i].Value)
	})
	o := &observer{Txn: txn, note: Note{Index: index, ID: id.Short()}}
	out := o.apply(act)
	return o.note, out.Err()
}
