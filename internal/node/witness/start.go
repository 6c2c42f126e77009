package witness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

const (
	formatFile     = "format"
	formatLine     = "cadastre witness v1"
	statementsFile = "statements"
)

func (s *Store) load(chain *trust.Chain, simulated bool) (err error) {
	if err := errors.Join(durable.RemoveTemps(s.dir), s.checkFormat(chain)); err != nil {
		return err
	}
	s.gate = gate.New(s.key.Public(), chain)
	if err := s.loadStatements(); err != nil {
		return err
	}
	if s.history, err = openHistory(s.dir, simulated); err != nil {
		return err
	}
	if s.standings, err = openStandings(s.dir, simulated); err != nil {
		return err
	}
	// The history is not waited for where a standing is, so a power cut can leave it behind.
	if p := s.standings.current.last; s.history.newest().number().Less(p.number()) {
		s.noteHistory(s.history.followAfterGap(p))
	}
	s.restore(&s.gate)
	return nil
}

// restore moves g to what the disk holds of g's epoch.
func (s *Store) restore(g *gate.Gate) {
	e := g.Chain.Current()
	last, st := s.history.newestOf(e.Number), s.standings.current
	if st.record == e.Digest {
		g.Voted, g.VotedSignature = st.voted, st.votedSignature
		g.Recall(st.term)
		if last.number().Less(st.last.number()) {
			last = st.last
		}
	}
	s.recent = s.history.recent(e.Number, gate.MaxRecent)
	if last.epoch == 0 {
		return
	}
	g.Last, g.LogSignature = last.tree, last.logSignature
	g.Release()
	if note, err := checkpoint.Parse([]byte(st.escrow)); err == nil {
		g.Escrow = e.EscrowOf(g.Last, note)
	}
	if g.Votes() && !slices.Contains(s.recent, g.Last) {
		s.recent = append(s.recent, g.Last)
	}
}

// checkFormat makes sure that the directory is of this version and this registry.
func (s *Store) checkFormat(chain *trust.Chain) error {
	path := filepath.Join(s.dir, formatFile)
	want := durable.Stamp(formatLine + " registry " + chain.ID().String())
	file, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) || string(file) == want {
		return err
	}
	have := string(file)
	kind := have[:max(0, strings.LastIndexByte(have, ' '))]
	switch {
	case have != durable.Stamp(kind): // absent or damaged, which says nothing of the other files
		return durable.WriteFile(path, []byte(want), 0o644)
	case strings.HasPrefix(kind, formatLine+" "):
		return errors.New("it belongs to another registry than the trust file's: check both")
	}
	return fmt.Errorf("its format is %.40q, and this release reads %q", kind, formatLine)
}

// loadStatements treats a damaged file as an old disk, which relearning repairs.
// Two different records for one epoch are no damage, and need a person.
func (s *Store) loadStatements() error {
	file, err := os.ReadFile(filepath.Join(s.dir, statementsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	b, err := trust.ParseBundle(file)
	for _, r := range b.Records {
		known, before := s.gate.Chain.Epoch(r.Epoch), s.gate.Chain.Epoch(r.Epoch-1)
		differs := known != nil && known.Digest != r.Digest()
		if differs && before != nil && before.Config.Approved(r) == nil {
			return fmt.Errorf("the trust file's record of epoch %d: %w", r.Epoch, trust.ErrOtherRecord)
		}
	}
	if err == nil {
		_, err = s.gate.Learn(b)
	}
	if err != nil {
		s.log.Warn("the statements file is damaged; relearning it from the witnesses", "error", err)
	}
	return nil
}

func (s *Store) saveStatements(g *gate.Gate) error {
	file := trust.Bundle{Records: g.Chain.Records(1), Fence: g.Fence}.Marshal()
	return durable.WriteFile(filepath.Join(s.dir, statementsFile), file, 0o644)
}

// Relearn asks the witnesses for the fences, epochs and checkpoints that this
// disk may have lost, and then lets the store cosign. It returns when a quorum
// has answered, or with an error when ctx ends. Serve the Routes first: the
// others may be waiting for this node's answer too.
func (s *Store) Relearn(ctx context.Context, client *cosign.Client) error {
	start := time.Now()
	waiting := time.AfterFunc(10*time.Second, func() {
		s.log.Warn("not cosigning yet: a quorum of the witnesses has not answered since this start")
	})
	defer waiting.Stop()
	heard := gate.Survey{s.key.Public(): s.Status(trust.Hash{})}
	for {
		found, err := client.Relearn(ctx, s, heard)
		if err != nil {
			return err
		}
		if s.openGate(found, heard) {
			s.log.Info("cosigning", "epoch", found.Chain.Current().Number, "floor", found.Floor.Size, "after", time.Since(start))
			return nil
		}
	}
}

// openGate fails if an epoch opened just as the survey ended.
func (s *Store) openGate(found cosign.Surveyed, heard gate.Survey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found.Chain.Current().Number != s.gate.Chain.Current().Number {
		return false
	}
	if slices.Contains(s.recent, found.Floor) {
		found.Floor = checkpoint.Tree{} // our own last checkpoint extends it
	}
	s.gate.Open(found.Floor)
	s.gate.NoteSurvey(heard)
	return true
}
