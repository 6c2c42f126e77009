package recovery

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/internal/incident/audit"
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
	// behind are the cosigners who kept the record from being of version 3, when a pass before the fence last asked.
	behind []string
	// drafted is the audit that gives the record with draftDigest, and body the beginning of its seed.
	drafted     *examined
	draftDigest trust.Hash
	body        seedBody
	// bodySums, unless nil, waits for the checksums of a body that was written ahead.
	bodySums func() (string, error)
	// saved, unless nil, waits for drafted's progress to be on disk.
	saved func() error
}

func (s *standby) holdLive(ctx context.Context, result *audit.Result) {
	s.live, s.followed = result, time.Now()
	s.seed.prepare(ctx, result.Replay.State)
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
func (s *standby) putAway(ctx context.Context, v *view, result *examined) error {
	// These go first, to leave room on the disk.
	err := s.dropDraft()
	s.seed.state.Drop()
	if result == nil {
		return err
	}
	return errors.Join(err, result.published(), leaveDocuments(ctx, v, result.audit), result.audit.Save(string(v.dir)))
}

// leaveDocuments checks what it quickly can, for a run that cannot go on.
func leaveDocuments(ctx context.Context, v *view, result *audit.Result) error {
	if !result.Findings.DocumentsPending {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, documentsGrace)
	defer cancel()
	if err := result.FinishDocuments(ctx); err != nil {
		v.log.Printf("some documents are left to check once writes have resumed")
	}
	return v.publish(result.Findings)
}

func (s *standby) holdDraft(result *examined, record *trust.Record) {
	s.drafted, s.draftDigest = result, record.Digest()
}
