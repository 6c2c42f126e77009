package trust

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
)

// ErrNotCosigned means that a checkpoint lacks a quorum of witnesses or mirrors.
var ErrNotCosigned = errors.New("not fully cosigned")

// Verified is a fully cosigned checkpoint.
type Verified struct {
	Signed    *checkpoint.Signed
	Number    checkpoint.Number
	Tree      checkpoint.Tree
	Witnesses []string // who cosigned
	Mirrors   []string
	// Time is when an honest witness last knew of nothing newer. The tolerated
	// liars cannot make it later than that.
	Time time.Time
}

// Age returns how old the checkpoint is at now.
func (v *Verified) Age(now time.Time) time.Duration { return max(0, now.Sub(v.Time)) }

// Verify checks that s is signed by e's log key and fully cosigned: by a quorum
// of witnesses and a quorum of mirrors.
func (e *Epoch) Verify(s *checkpoint.Signed) (*Verified, error) {
	if _, err := e.CheckLog(s); err != nil {
		return nil, err
	}
	v := &Verified{Signed: s, Number: checkpoint.Number{Epoch: e.Number, Size: s.Size}, Tree: s.Tree}
	lines := e.claimed(s)
	good := e.verifyLines(s.Checkpoint, lines)
	for i, line := range lines {
		switch {
		case !good[i]: // signed-note: one bad signature by a known key spoils the note
			return nil, fmt.Errorf("checkpoint %s is %w: the cosignature of %s is bad", v.Number, ErrNotCosigned, line.Name)
		case e.members[line.Name].role == Witness:
			v.Witnesses = append(v.Witnesses, line.Name)
		default:
			v.Mirrors = append(v.Mirrors, line.Name)
		}
	}
	if w, m := e.Config.Witnesses.Quorum, e.Config.Mirrors.Quorum; len(v.Witnesses) < w || len(v.Mirrors) < m {
		return nil, fmt.Errorf("checkpoint %s is %w: it has %d witnesses and %d mirrors, and needs %d and %d",
			v.Number, ErrNotCosigned, len(v.Witnesses), len(v.Mirrors), w, m)
	}
	v.Time = e.ClaimedTime(s)
	return v, nil
}

// Cosignatures returns the good cosignatures on s, one for each cosigner, however
// few they are.
func (e *Epoch) Cosignatures(s *checkpoint.Signed) []checkpoint.Signature {
	var kept []checkpoint.Signature
	lines := e.claimed(s)
	for i, ok := range e.verifyLines(s.Checkpoint, lines) {
		if ok {
			kept = append(kept, lines[i])
		}
	}
	return kept
}

// ClaimedTime returns what Verified.Time would be, verifying nothing. It is zero
// if too few witnesses appear on s.
func (e *Epoch) ClaimedTime(s *checkpoint.Signed) time.Time {
	var times []time.Time
	for _, line := range e.claimed(s) {
		if e.members[line.Name].role == Witness {
			times = append(times, line.Time())
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if i := len(times) - e.Config.Witnesses.Credible(); i >= 0 {
		return times[i]
	}
	return time.Time{}
}

// claimed returns the first line in the name of each of e's cosigners.
func (e *Epoch) claimed(s *checkpoint.Signed) []checkpoint.Signature {
	var lines []checkpoint.Signature
	seen := make(map[string]bool, len(s.Signatures))
	for _, line := range s.Signatures {
		if m, ok := e.members[line.Name]; ok && m.ref == line.Ref() && !seen[line.Name] {
			seen[line.Name] = true
			lines = append(lines, line)
		}
	}
	return lines
}

func (e *Epoch) verifyLines(c checkpoint.Checkpoint, lines []checkpoint.Signature) []bool {
	const perWorker = 8 // a client's lookups wait for this check
	good := make([]bool, len(lines))
	workers := min(runtime.GOMAXPROCS(0), 1+len(lines)/perWorker)
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			for i := w; i < len(lines); i += workers {
				good[i] = e.members[lines[i].Name].NoteKey().Verify(c, lines[i])
			}
		})
	}
	wg.Wait()
	return good
}
