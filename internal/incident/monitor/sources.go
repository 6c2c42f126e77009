package monitor

import (
	"context"
	"fmt"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// gather returns the entries that lead from the edge to target, or else nil, with an *Alarm if they count as withheld.
// What has come of them is kept for the next turn.
func (f *follower) gather(ctx context.Context, target checkpoint.Tree) ([][]byte, error) {
	start, asked := f.edge.Size(), time.Now()
	if f.awaited != target {
		f.gathered = provenlog.NewExtension(f.edge, target, segment.MaxHeld)
	}
	had, _ := f.gathered.Entries()
	sizes, slow := f.fetch(ctx, target.Size-start-uint64(len(had)))
	entries, whole := f.gathered.Entries()
	if f.tooLarge = f.tooLarge && !whole; f.tooLarge {
		return nil, ctx.Err()
	}
	if !whole {
		f.awaited = target
		f.wait.gained(entries[len(had):], asked)
		// A source that takes the call and never answers gets only so long, unless it is the monitor that is cut off.
		isDown := func(location string) bool { return sizes[location] == 0 && (f.unheard || !slow[location]) }
		if f.monitor.couldHideASavedRound(isDown) {
			if f.wait = (entryWait{}); time.Since(f.outageTold) > staleAfter {
				f.outageTold = time.Now()
				f.monitor.auditor.Log.Printf("WARNING: nothing from entry %d on can be checked, since the mirrors cannot be reached; waiting", start)
			}
			return nil, ctx.Err()
		}
		if !f.wait.overdue(asked, sizes, len(slow), f.monitor.feedingQuorum()) || ctx.Err() != nil {
			return nil, ctx.Err()
		}
		reason := fmt.Sprintf("the witnesses have cosigned %d entries, and no source shows entries from %d on that lead to their root: either the sources are down, or someone else has the log key", target.Size, start)
		return nil, f.monitor.unlessRaised(findings.NewAlarm(findings.AlarmWithheld, start, reason))
	}
	f.awaited, f.wait, f.gathered = checkpoint.Tree{}, entryWait{}, nil
	return entries, nil
}

func openLog(ctx context.Context, location string) (logstore.Source, error) {
	c, err := archive.OpenCopy(ctx, location, nil)
	if err != nil {
		return nil, err
	}
	return c.Log, nil
}

// fetch gathers the entries that are awaited, of which so many are lacking. If some still are, it
// returns the sizes of the sources that do not have them, and those that had not finished answering.
func (f *follower) fetch(ctx context.Context, lacking uint64) (sizes map[string]uint64, slow map[string]bool) {
	type answer struct {
		from           string
		size           uint64
		tooLarge, slow bool
	}
	transfer := fetch.Transfer{Look: followEvery, Worth: fetch.WorthOf(lacking), Turns: &f.turns, Trials: &f.trials}
	// The turn lasts while bytes come. They may be junk, so it ends once a fair rate would have brought some tiles, which the next turn keeps.
	began, slack := time.Now(), fetchTimeout+f.wait.extra
	turn, arrived, endTurn := fetch.WhileArriving(slack)(ctx)
	defer endTurn()
	last := time.AfterFunc(slack+fetch.FairTime(fetch.WorthOf(min(lacking, tiles.Parallel*segment.TileSize))), endTurn)
	defer last.Stop()
	locations, gathered := f.monitor.followed(), f.gathered // calls may outlast this method
	ask := func(ctx context.Context, location string) answer {
		ctx, cancel := context.WithCancel(fetch.Watch(ctx, arrived))
		defer cancel()
		defer context.AfterFunc(turn, cancel)()
		if turn.Err() != nil {
			return answer{from: location, slow: true}
		}
		log, err := f.open(ctx, location)
		if err != nil {
			return answer{from: location, slow: ctx.Err() != nil}
		}
		tooLarge := gathered.Read(log)
		return answer{location, log.Size(), tooLarge, ctx.Err() != nil}
	}
	sizes, slow = map[string]uint64{}, map[string]bool{}
	for a := range fetch.OneWay(ctx, transfer, locations, ask) {
		if _, whole := gathered.Entries(); whole {
			break
		}
		switch _, hasAnswered := sizes[a.from]; {
		case a.tooLarge:
			f.tooLarge = true
		case a.slow && !hasAnswered:
			slow[a.from] = true
		case !a.slow && a.size > 0:
			sizes[a.from] = a.size
		}
		// The round is not saved, then, and whoever is still sending may only be putting the alarm off.
		if len(locations)-len(sizes) < f.monitor.feedingQuorum() {
			last.Reset(slack - time.Since(began))
		}
	}
	return sizes, slow
}
