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
	// Time is when a quorum of witnesses last knew of nothing newer. No
	// checkpoint beyond this one was saved before then.
	Time time.Time
}

// Age returns how old the checkpoint is at now.
func (v *Verified) Age(now time.Time) time.Duration { return max(0, now.Sub(v.Time)) }

// A Tally is the good cosignatures on a checkpoint, counted by role. A mirror
// never makes up for a witness, nor a witness for a mirror.
type Tally struct {
	// Note is the checkpoint with the log's signature and the good cosignatures only.
	Note      *checkpoint.Signed
	Witnesses []string
	Mirrors   []string
	// Bad names the cosigners whose lines do not verify.
	Bad []string
	// Witnessed says that a quorum of witnesses cosigned, and Full that a quorum
	// of mirrors did too.
	Witnessed, Full bool
}

// Tally checks that e's log key signed s, and counts its cosignatures, however
// few they are.
func (e *Epoch) Tally(s *checkpoint.Signed) (*Tally, error) {
	logSignature, err := e.CheckLog(s)
	if err != nil {
		return nil, err
	}
	t, lines := new(Tally), e.claimed(s)
	var kept []checkpoint.Signature
	for i, good := range e.verifyLines(s.Checkpoint, lines) {
		name := lines[i].Name
		if !good {
			t.Bad = append(t.Bad, name)
			continue
		}
		kept = append(kept, lines[i])
		if e.members[name].role == Witness {
			t.Witnesses = append(t.Witnesses, name)
		} else {
			t.Mirrors = append(t.Mirrors, name)
		}
	}
	t.Note = e.Signed(s.Tree, logSignature).With(kept...)
	t.Witnessed = len(t.Witnesses) >= e.Config.Witnesses.Quorum
	t.Full = t.Witnessed && len(t.Mirrors) >= e.Config.Mirrors.Quorum
	return t, nil
}

// Verify checks that s is signed by e's log key and fully cosigned: by a quorum
// of witnesses and a quorum of mirrors.
func (e *Epoch) Verify(s *checkpoint.Signed) (*Verified, error) {
	t, err := e.Tally(s)
	if err != nil {
		return nil, err
	}
	number := checkpoint.Number{Epoch: e.Number, Size: s.Size}
	if len(t.Bad) > 0 { // signed-note: one bad signature by a known key spoils the note
		return nil, fmt.Errorf("checkpoint %s is %w: the cosignature of %s is bad", number, ErrNotCosigned, t.Bad[0])
	}
	if !t.Full {
		return nil, fmt.Errorf("checkpoint %s is %w: it has %d witnesses and %d mirrors, and needs %d and %d",
			number, ErrNotCosigned, len(t.Witnesses), len(t.Mirrors), e.Config.Witnesses.Quorum, e.Config.Mirrors.Quorum)
	}
	if err := s.CheckDistinct(); err != nil {
		return nil, fmt.Errorf("checkpoint %s is %w: %w", number, ErrNotCosigned, err)
	}
	return &Verified{Signed: s, Number: number, Tree: s.Tree, Witnesses: t.Witnesses, Mirrors: t.Mirrors, Time: e.ClaimedTime(s)}, nil
}

// Cosignatures returns the good cosignatures on a checkpoint that the log signed.
// To count them, use Tally.
func (e *Epoch) Cosignatures(s *checkpoint.Signed) []checkpoint.Signature {
	t, err := e.Tally(s)
	if err != nil {
		return nil
	}
	return t.Note.Signatures[1:]
}

// ClaimedTime returns what Verified.Time would be, verifying nothing. It is zero
// if less than a quorum of witnesses appears on s.
//
// It is the oldest time of the newest quorum. Fewer would not do: the liars, and
// every honest witness that was not sent the later checkpoints, can all cosign
// an old one afresh.
func (e *Epoch) ClaimedTime(s *checkpoint.Signed) time.Time {
	return e.ClaimedTimeOf(s, e.Config.Witnesses.Quorum)
}

// ClaimedTimeOf returns the oldest time that the n newest witnesses on s claim, or zero if it has fewer.
func (e *Epoch) ClaimedTimeOf(s *checkpoint.Signed, n int) time.Time {
	var times []time.Time
	for _, line := range e.claimed(s) {
		if e.members[line.Name].role == Witness {
			times = append(times, line.Time())
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if i := len(times) - n; i >= 0 {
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
	return verifyEach(lines, func(line checkpoint.Signature) bool { return e.members[line.Name].NoteKey().Verify(c, line) })
}

func verifyEach(lines []checkpoint.Signature, verify func(checkpoint.Signature) bool) []bool {
	const perWorker = 8 // a client's lookups wait for this check
	good := make([]bool, len(lines))
	workers := min(runtime.GOMAXPROCS(0), 1+len(lines)/perWorker)
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			for i := w; i < len(lines); i += workers {
				good[i] = verify(lines[i])
			}
		})
	}
	wg.Wait()
	return good
}
