package recovery

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/trust"
)

// A standby is what a recovery holds in memory from one pass over its directory to the next. With it the
// fence costs only the entries that are new, and the last signature only the opening. See journal/standing-by.md.
type standby struct {
	seed *seedWriter
	// live is the newest audit from before the fence, and followed when it was last brought up to date.
	live     *audit.Result
	followed time.Time
	// fingerprints are those of the chunks that such audits have read.
	fingerprints *stored.Fingerprints
	// drafted is the audit that gives the record with draftDigest, and body the beginning of its seed.
	drafted     *examined
	draftDigest trust.Hash
	body        seedBody
	// bodySums, unless nil, waits for the checksums of a body that was written ahead.
	bodySums func() (string, error)
	// saved, unless nil, waits for drafted's progress to be on disk.
	saved func() error
}

// followEvery is how often the log is read while the fence waits for signatures.
const followEvery = 5 * time.Second

// meanwhile does what can be done while signatures are awaited. Whatever fails here is tried again once they are in.
func (r *recovery) meanwhile(ctx context.Context) {
	var err error
	switch {
	case r.Record == nil:
		err = r.follow(ctx)
	case r.body == nil && r.failure == "":
		err = r.beginSeed(ctx)
	}
	if err != nil && ctx.Err() == nil && err.Error() != r.failure {
		r.failure = err.Error()
		r.Log.Printf("WARNING: while waiting for the trustees: %v", err)
	}
}

func (r *recovery) hasEpochEnded(ctx context.Context) bool {
	a := r.liveAuditor()
	a.Log = nil
	a.Learn(ctx)
	return a.Chain.Current().Number > r.Chain.Current().Number
}

// unsavedEntries is how far following may get ahead of the progress on disk.
const unsavedEntries = 1 << 20

// follow brings the audit, the seed's state and the waiting replicas up to date with the running registry.
func (r *recovery) follow(ctx context.Context) error {
	if time.Since(r.followed) < followEvery {
		return nil
	}
	defer func() { r.followed = time.Now() }()
	// Following need not fail after an upkeep: a mirror that it dropped goes on serving the closed epoch.
	if r.Superseded = r.Superseded || r.hasEpochEnded(ctx); r.Superseded || r.FenceAnyway {
		return nil
	}
	if size := saved.Size(r.Dir); r.live == nil || r.live.Tree().Size > size+unsavedEntries {
		return r.auditLive(ctx, r.live != nil || size == 0)
	}
	turn, cancel := context.WithCancel(ctx) // which ends the questions to cosigners that are down
	defer cancel()
	a := r.liveAuditor()
	a.Log = nil
	head, err := a.SavedHead(turn)
	if err != nil || head.Tree().Size <= r.live.Tree().Size {
		return err
	}
	result, err := a.CatchUpTo(turn, head)
	if err != nil {
		return err
	}
	r.holdLive(ctx, result)
	if refusal := result.Findings.Refusal; refusal.IsOfRuling() {
		return refusal
	}
	return r.seed.written()
}

func (s *standby) holdLive(ctx context.Context, result *audit.Result) {
	s.live, s.followed = result, time.Now()
	s.seed.prepare(ctx, result.Replay.State)
}

// examineDraft returns the audit of a record that is not yet signed, and holds it.
func (r *recovery) examineDraft(ctx context.Context) (*examined, error) {
	result, err := r.examineFenced(ctx, r.Record.Fence)
	if err != nil {
		return nil, err
	}
	if err := result.published(); err != nil {
		return nil, err
	}
	if refusal := result.Findings.Refusal; refusal != nil {
		return nil, refusal
	}
	r.drafted, r.draftDigest = result, r.Record.Digest()
	return result, nil
}

// beginSeed writes what it can of the seed of such a record.
func (r *recovery) beginSeed(ctx context.Context) error {
	result, err := r.examineDraft(ctx)
	if err != nil {
		return err
	}
	r.seed.prepare(ctx, result.Replay.State)
	r.body = r.seed.begin(ctx, r.Chain, r.Record, result.Result)
	r.bodySums = r.seed.sumAhead(r.body)
	r.saved = start(func() error { return result.Save(r.Dir) })
	return nil
}

// dropChangedBody lets go of a body that is no longer as it was written, which may be days ago.
func (s *standby) dropChangedBody() {
	if s.bodySums == nil {
		return
	}
	then, unwritten := s.bodySums()
	if now, err := s.seed.sumBody(); unwritten != nil || err != nil || now != then {
		s.seed.log.Printf("writing %s again, since it is damaged or unfinished", s.seed.dir.path(partialSeed))
		s.body = nil
	}
	s.bodySums = nil
}

// dropDamagedLive lets go of the held audit if the progress that its state is read from has been damaged since it was loaded.
func (s *standby) dropDamagedLive() {
	if s.live == nil {
		return
	}
	if err := s.live.Replay.State.Check(); err != nil {
		s.seed.log.Printf("auditing again, since %v", err)
		s.seed.state.Drop()
		s.live = nil
	}
}

// dropDraft lets go of a draft that has not led to a seed.
func (s *standby) dropDraft() (err error) {
	if s.bodySums != nil {
		_, _ = s.bodySums() // which must have stopped reading
	}
	if s.body != nil {
		err = s.seed.abandon(s.body)
	}
	_ = s.awaitSaved() // without the progress, a later run only replays more
	s.drafted, s.body, s.bodySums, s.saved = nil, nil, nil, nil
	return err
}

func (s *standby) awaitSaved() error {
	if s.saved == nil {
		return nil
	}
	return s.saved()
}

// putAway keeps the replay of a run that will not finish. result may be nil.
func (r *recovery) putAway(ctx context.Context, result *examined) error {
	// These go first, to leave room on the disk.
	err := r.dropDraft()
	r.seed.state.Drop()
	if result == nil {
		return err
	}
	return errors.Join(err, result.published(), r.leaveDocuments(ctx, result.Result), result.Save(r.Dir))
}
