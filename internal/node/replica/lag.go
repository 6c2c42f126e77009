package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
)

// mostLag is for how long a replica may lack a checkpoint that a current peer has shown, and still answer reads.
const mostLag = 5 * time.Second

// A lagWatch tells when a replica should leave reads to its peers. Readers of RDAP and WHOIS cannot tell an
// old answer from a new one. With no current peer in reach, as without a quorum, an old answer is the best there is.
type lagWatch struct {
	// held returns the replica's saved size, and whether it serves that whatever its peers have.
	held func() (size uint64, enough bool)
	// current returns the saved size of the peers, if one of them is current, or else 0.
	current func(context.Context) uint64
	// newest is current for any peer. While writes are stopped none is current, but each may have what a freeze hid.
	newest func(context.Context) uint64
	// diskIsFull excuses a lag: such a replica is not catching up, and the manual promises its reads.
	diskIsFull func() bool
	log        *slog.Logger

	// lags withholds documents, since the entries that the replica lacks may erase them. behind withholds all reads.
	lags, behind atomic.Bool

	freezes freezeCounter
	// checked is how many freezes lags and behind take account of.
	checked atomic.Uint64
}

func (r *Replica) newLagWatch() *lagWatch {
	disk := &roomProbe{write: func() error { return durable.CheckRoom(r.cfg.Dir, 64<<10) }}
	held := func() (uint64, bool) {
		p := r.line.Load().base()
		// Only the peers can tell a lag. A replica that keeps up slowly publishes often, and a slow clock makes any checkpoint look new.
		return p.size(), p.note == nil
	}
	current := func(ctx context.Context) uint64 {
		if o := r.surveyor.newest(ctx, nil); o != nil {
			return o.served
		}
		return 0
	}
	newest := func(ctx context.Context) uint64 {
		if o := r.surveyor.newest(ctx, nil); o != nil {
			return o.note.Size
		}
		return 0
	}
	return &lagWatch{held: held, current: current, newest: newest, diskIsFull: disk.isFull, log: r.log}
}

// isThawing reports whether the replica has stood still, and has yet to find out what it missed.
func (w *lagWatch) isThawing() bool { return w.freezes.now().freezes > w.checked.Load() }

func (w *lagWatch) withholdsReads() bool { return w.isThawing() || w.behind.Load() }

func (w *lagWatch) withholdsDocuments() bool { return w.isThawing() || w.lags.Load() }

type sighting struct {
	size uint64
	at   time.Time
}

func (w *lagWatch) run(ctx context.Context) {
	go w.freezes.run(ctx) // apart, since a slow peer is no freeze
	var lacked []sighting
	var missed uint64 // the size that was shown at the last thaw
	for sleep.For(ctx, time.Second) {
		freezes := w.freezes.now().freezes
		thawed := freezes > w.checked.Load()
		var shown uint64
		if size, enough := w.held(); !enough {
			ask := w.current
			if thawed || size < missed {
				ask = w.newest
			}
			shown = ask(ctx)
			if thawed && shown == 0 { // the peers may have dropped its connections
				shown = ask(ctx)
			}
		}
		seen := sighting{shown, time.Now()}
		if thawed { // they may have had that size all through the freeze
			seen.at, missed = seen.at.Add(-mostLag), shown
		}
		held, _ := w.held()
		lacked = slices.DeleteFunc(append(lacked, seen), func(s sighting) bool { return s.size <= held })
		lacked = slices.CompactFunc(lacked, func(a, b sighting) bool { return a.size == b.size })
		// Of those that are overdue, only the latest matters.
		for len(lacked) > 1 && time.Since(lacked[1].at) >= mostLag {
			lacked = lacked[1:]
		}
		lags := shown > held && time.Since(lacked[0].at) >= mostLag
		w.lags.Store(lags)
		// The probe answers late, so it starts as soon as a lag has lasted from one turn to the next.
		diskIsFull := len(lacked) > 0 && (thawed || lacked[0] != seen) && w.diskIsFull()
		behind := lags && !diskIsFull
		if was := w.behind.Swap(behind); behind && !was {
			w.log.Warn("leaving reads to the other replicas until this one has caught up", "size", held, "saved", shown)
		} else if was && !behind {
			w.log.Info("answering reads again", "size", held)
		}
		w.checked.Store(freezes)
	}
}
