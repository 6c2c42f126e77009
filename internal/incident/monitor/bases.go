package monitor

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

const (
	// outboxDir has the pieces of bases until the mirrors have taken them.
	outboxDir = "bases-to-send"
	// askMirrorsEvery is how often they are asked what they want.
	askMirrorsEvery = 20 * time.Second
	// The wait before one base is made again doubles, since that may replay the log, and a mirror may only say that it lacks it.
	firstRetry, lastRetry = time.Minute, 24 * time.Hour
)

// A supplier makes the vouched bases whose pieces the mirrors lack, and sends them. It signs nothing, and
// believes no vouch: it sends only what its own replay gives.
type supplier struct {
	auditor *audit.Auditor
	log     *progress.Log
	outbox  basestore.Folder
	askAt   time.Time
	needs   publishing.Needs
	seen    map[trust.BaseID]bool
	tried   map[trust.BaseID]attempt
	// made has what the replay gave at each size.
	made map[uint64]trust.BaseID

	reminder reminder
}

type attempt struct {
	at   time.Time
	wait time.Duration
}

func newSupplier(a *audit.Auditor, log *progress.Log) *supplier {
	return &supplier{
		auditor: a, log: log, outbox: basestore.Folder(filepath.Join(a.Dir, outboxDir)),
		seen: map[trust.BaseID]bool{}, tried: map[trust.BaseID]attempt{},
	}
}

// isWanted asks the mirrors, if that is due, and reports whether an audit is: for supply, or to compare a base that is newly vouched.
func (s *supplier) isWanted(ctx context.Context) bool {
	if time.Now().Before(s.askAt) {
		return false
	}
	s.askAt, s.needs = time.Now().Add(askMirrorsEvery), publishing.Needs{}
	chain, err := cosigners.Learn(ctx, s.auditor.Client, s.auditor.Chain)
	if err != nil {
		return false // The follower tells of outages.
	}
	s.needs, err = publishing.Mirrors{Chain: chain, Skip: s.auditor.Sources.SkipMirrors}.Needs(ctx)
	// The mirrors also want the head of a record that has yet to open, which no audit here can give.
	known := chain.Bases(s.needs.Vouches, trust.NewestToSigners(chain.Current()), rules.Ruling{})
	if err == nil { // Without the mirrors' vouches, the newest base may be unknown.
		s.reminder.warnIfOverdue(s.log, known, func(indexes []uint64) []dating.Period {
			return snapshots.ReaderOver(s.auditor.Client).Periods(ctx, chain, indexes)
		})
	}
	s.needs.Wanted = slices.DeleteFunc(s.needs.Wanted, func(id trust.BaseID) bool {
		return time.Since(s.tried[id].at) < s.tried[id].wait || !slices.ContainsFunc(known, func(k trust.KnownBase) bool { return k.BaseID == id && k.Vouched })
	})
	for _, id := range s.needs.Wanted {
		s.tried[id] = attempt{time.Now(), min(max(firstRetry, 2*s.tried[id].wait), lastRetry)}
	}
	isNew := false
	for _, k := range known {
		if k.Vouched && !s.seen[k.BaseID] {
			s.seen[k.BaseID], isNew = true, true
		}
	}
	return isNew || len(s.needs.Wanted) > 0
}

// supply meets the needs that lie within a finished audit.
func (s *supplier) supply(ctx context.Context, r *audit.Result) {
	needs := s.needs
	s.needs = publishing.Needs{}
	if r == nil || r.Replay == nil || len(r.Holes) > 0 {
		return
	}
	needs.Wanted = slices.DeleteFunc(needs.Wanted, func(id trust.BaseID) bool {
		_, hasRoot := r.Head.Tree.RootAt(min(id.Size, r.Replay.Size)) // One among lost entries would keep the others from being made.
		return id.Size > r.Replay.Size || !hasRoot
	})
	if len(needs.Wanted) == 0 {
		return
	}
	if err := errors.Join(s.makeAndSend(ctx, r, needs), durable.RemoveAll(string(s.outbox))); err != nil && ctx.Err() == nil {
		s.log.Printf("WARNING: the mirrors still lack the pieces of a vouched base; trying again later: %v", err)
	}
}

func (s *supplier) makeAndSend(ctx context.Context, r *audit.Result, needs publishing.Needs) error {
	var sizes []uint64
	for _, id := range needs.Wanted {
		sizes = append(sizes, id.Size)
	}
	s.made = map[uint64]trust.BaseID{}
	if err := r.MakeBases(ctx, bases.RecordsOf(s.auditor.Chain, nil), sizes, s); err != nil {
		return err
	}
	for _, id := range needs.Wanted {
		if s.made[id.Size] != id {
			s.log.Printf("WARNING: the log does not give the base %.16s that trustees vouched for at entry %d, so it is not sent: run `cadastre audit`", id.Digest, id.Size)
		}
	}
	sent, _, err := publishing.Mirrors{Chain: s.auditor.Chain, Skip: s.auditor.Sources.SkipMirrors}.Meet(ctx, needs, s.log, s.outbox)
	for _, id := range sent {
		s.log.Printf("the mirrors now have the base at entry %d", id.Size)
	}
	return err
}

// Keep implements audit.BaseTaker.
func (s *supplier) Keep(uint64) bases.Keep { return s.outbox.PutPiece }

// Made implements audit.BaseTaker.
func (s *supplier) Made(b *bases.Base) error {
	s.made[b.Tree.Size] = b.ID()
	return s.outbox.PutBase(b)
}
