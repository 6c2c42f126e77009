package witness

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Store is one cosigner's memory of one registry. It is safe for concurrent use.
type Store struct {
	dir       string
	key       *sig.PrivateKey
	lock      io.Closer
	history   *history
	standings *standings
	holds     keptHolds
	log       *slog.Logger
	refused   atomic.Bool      // a checkpoint, since ReviewFloor last looked
	heard     cosigners.Newest // has any record that the disk did not take

	mu      sync.Mutex
	closed  bool
	failing bool // no write has worked since the start, or since one failed
	gate    gate.Gate
	term    heardTerm // as on the disk
	recent  []checkpoint.Tree
	latest  retained                      // with the time of its last cosignature, where the history has its first
	signers map[string]*checkpoint.Signer // by name, which an epoch may change
}

// Open opens or creates the store in dir, for the registry whose trust file gave
// chain. It cosigns nothing until Relearn has finished. The logger may be nil.
func Open(dir string, key *sig.PrivateKey, chain *trust.Chain, log *slog.Logger) (*Store, error) {
	return open(dir, key, chain, log, false)
}

// OpenSimulated opens a store for a simulation that plays every node itself. It
// has no peers to relearn from, and syncs its history only when it is closed.
// Every check is the real one. The directory can then be copied to any witness.
func OpenSimulated(dir string, key *sig.PrivateKey, chain *trust.Chain) (*Store, error) {
	s, err := open(dir, key, chain, nil, true)
	if err == nil {
		s.gate.Open(checkpoint.Tree{})
	}
	return s, err
}

func open(dir string, key *sig.PrivateKey, chain *trust.Chain, log *slog.Logger, simulated bool) (*Store, error) {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	s := &Store{dir: dir, key: key, log: log, failing: !simulated, signers: map[string]*checkpoint.Signer{}}
	err := durable.MkdirAll(dir, 0o755)
	if err == nil {
		s.lock, err = durable.Lock(dir)
	}
	if err != nil {
		return nil, err
	}
	if err := s.load(chain, simulated); err != nil {
		return nil, errors.Join(fmt.Errorf("witness directory %s: %w", dir, err), s.Close())
	}
	s.recallTerm()
	return s, nil
}

// Close releases the directory.
func (s *Store) Close() error {
	s.holds.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	var err error
	if s.history != nil {
		err = s.history.close()
	}
	if s.standings != nil {
		err = errors.Join(err, s.standings.close())
	}
	return errors.Join(err, s.lock.Close())
}

// State returns a copy of what the store knows.
func (s *Store) State() gate.Gate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gate
}

// Chain returns the records accepted so far.
func (s *Store) Chain() *trust.Chain { return s.State().Chain }

// Newest is Chain with any later records that could not be stored. It decides whose keys count.
func (s *Store) Newest() *trust.Chain { return s.heard.Or(s.Chain()) }

// Add is a witness's add-checkpoint: Check, then Commit.
func (s *Store) Add(req gate.Request, now time.Time) (checkpoint.Signature, error) {
	a, err := s.Check(req, nil)
	if err != nil {
		return checkpoint.Signature{}, err
	}
	// A record can change the key's role while the witness runs.
	e, err := s.Chain().EpochOf(a.Signed.Origin)
	if err != nil {
		return checkpoint.Signature{}, err
	}
	if self, role := e.CosignerByKey(s.key.Public()); role == trust.Mirror {
		return checkpoint.Signature{}, gate.Refuse(http.StatusForbidden,
			"in epoch %d this is the key of the mirror %s, whose cosignature says that it holds the entries: run a mirror with it", e.Number, self.Name)
	}
	return s.Commit(a, now)
}

// Check judges a request and stores nothing. See gate.Gate.Check.
func (s *Store) Check(req gate.Request, pending *gate.Approval) (a *gate.Approval, err error) {
	// Even a request that is refused may have brought a term, or the first of two proofs.
	s.decide(func(g *gate.Gate) { a, err = g.Check(req, pending) }, func(next gate.Gate) { s.gate = next })
	if err != nil {
		s.refused.Store(true)
	}
	return a, err
}

// decide has judge work on a copy of the gate without the lock, since anyone can send signatures to
// verify. It then calls adopt under the lock, and starts again if the gate has changed meanwhile.
func (s *Store) decide(judge func(*gate.Gate), adopt func(next gate.Gate)) gate.Gate {
	adoptIfStill := func(judged, next gate.Gate) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.gate != judged {
			return false
		}
		adopt(next)
		return true
	}
	for {
		judged := s.State()
		next := judged
		if judge(&next); adoptIfStill(judged, next) {
			return next
		}
	}
}

// Commit stores an approved checkpoint, in one step with respect to fences
// and other checkpoints, and then cosigns it.
func (s *Store) Commit(a *gate.Approval, now time.Time) (checkpoint.Signature, error) {
	signer, err := s.store(a, now)
	if err != nil {
		return checkpoint.Signature{}, err
	}
	return signer.Cosign(a.Signed.Checkpoint, now), nil
}

func (s *Store) store(a *gate.Approval, now time.Time) (*checkpoint.Signer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.gate
	name, err := next.Advance(a)
	if err != nil {
		return nil, err
	}
	return s.signer(name), s.keep(next, now)
}

// keep makes a decision of the gate durable, and then takes it as the store's. It needs s.mu.
func (s *Store) keep(next gate.Gate, now time.Time) error {
	if err := s.checkDisk(); err != nil {
		return err
	}
	e := next.Chain.Current()
	if s.heard.Or(next.Chain) != next.Chain {
		return gate.Refuse(http.StatusGone, "epoch %d is fenced", e.Number)
	}
	p := retained{epoch: e.Number, tree: next.Last, time: now.Unix(), logSignature: next.LogSignature}
	moved := next.Last != s.gate.Last // an idle log's checkpoint is signed again with no write
	write := s.writeCosigned
	if next.Votes() {
		write = s.writeStanding
	}
	if err := write(&next, p, moved); err != nil {
		s.failing = true
		return err
	}
	if moved {
		s.recent = append(s.recent[max(0, len(s.recent)+1-gate.RecentIn(e)):], p.tree)
	}
	s.gate = next
	if !next.HasFloor() { // it cosigns Last
		s.latest = p
	}
	return nil
}

// writeCosigned is the write of a cosigner that casts no votes. Its history is its memory.
func (s *Store) writeCosigned(g *gate.Gate, p retained, moved bool) error {
	if err := s.saveTerm(g); err != nil || !moved {
		return err
	}
	step, err := s.history.add(p)
	if err != nil {
		return err
	}
	s.noteHistory(s.history.thin(step))
	return nil
}

// writeStanding is the write of a witness that votes. The standing goes first and is the only
// thing waited for, so the history never shows a checkpoint whose escrowed note was not stored.
func (s *Store) writeStanding(g *gate.Gate, p retained, moved bool) error {
	first := p // with the time of its first cosignature
	if !moved {
		first = s.standings.current.last
	}
	if first.epoch != p.epoch || first.tree != p.tree {
		first = s.history.newestOf(p.epoch)
	}
	if err := s.standings.save(standingOf(g, first)); err != nil || !moved {
		return err
	}
	s.noteHistory(s.history.follow(p))
	return nil
}

func (s *Store) noteHistory(err error) {
	if err != nil {
		s.log.Error("cannot extend the history; trying again with the next checkpoint", "error", err)
	}
}

// signer needs s.mu.
func (s *Store) signer(name string) *checkpoint.Signer {
	if s.signers[name] == nil {
		s.signers[name] = checkpoint.NewSigner(name, s.key)
	}
	return s.signers[name]
}

// Learn durably accepts epoch records and a fence order. See gate.Gate.Learn. Even if the disk fails, Newest has the records.
func (s *Store) Learn(b trust.Bundle) error {
	// Anyone can send a bundle, so junk and repeats are judged without the lock.
	trial := s.State()
	judged := trial.Chain
	if changed, err := trial.Learn(b); err != nil || !changed {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.gate
	// Another record may have come first. And whether the gate may leave its record for a
	// rival depends on what it has cosigned by now.
	if own := judged.Current(); next.Chain != judged || trial.Chain.Epoch(own.Number) != own {
		if changed, err := next.Learn(b); err != nil || !changed {
			return err
		}
	} else if !next.Adopt(trial.Chain, trial.Fence) {
		return nil
	}
	if s.closed { // a request that outlived the server; the directory may have a new owner
		return fs.ErrClosed
	}
	if err := s.saveStatements(&next); err != nil {
		s.failing = true
		s.heard.Hear(next.Chain)
		return err
	}
	if err := s.history.keepNewest(); err != nil {
		s.log.Error("cannot add the epoch's last checkpoint to the long history", "error", err)
	}
	if next.Chain != s.gate.Chain {
		s.restore(&next) // the history outlives a lost statements file
	}
	s.gate = next
	s.log.Info("accepted the trustees' statements", "epoch", next.Chain.Current().Number, "fenced", next.Fence != nil)
	return nil
}

// Fence durably accepts the bundle's fence order, and answers it.
func (s *Store) Fence(b trust.Bundle) (trust.Answer, error) {
	if b.Fence == nil {
		return trust.Answer{}, badRequest(errors.New("the request holds no fence order"))
	}
	g := s.State()
	a, isRival, err := g.AnswerRival(b)
	if err == nil && !isRival {
		if err := s.Learn(b); err != nil {
			return trust.Answer{}, err
		}
		g = s.State()
		a, err = g.Answer(b.Fence)
	}
	if err != nil {
		return trust.Answer{}, err
	}
	a.Sign(b.Fence, s.key)
	return a, nil
}

// Status returns what the store holds, signed over nonce.
func (s *Store) Status(nonce trust.Hash) gate.Status {
	s.mu.Lock()
	g, recent := s.gate, slices.Clone(s.recent)
	s.mu.Unlock()
	status := gate.Status{
		Epoch:        g.Chain.Current().Number,
		Fenced:       g.Fence != nil,
		Ready:        g.Ready(),
		Recent:       recent,
		LogSignature: g.LogSignature,
		Term:         g.Term(),
		Voted:        g.VotedNote(),
		Escrow:       g.Escrow,
	}
	status.Lines, status.Rules = trust.Lines, rules.Version
	status.Signature = s.key.Sign(status.Digest(g.Chain.ID(), nonce))
	return status
}
