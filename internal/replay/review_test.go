package replay

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"testing"
)

// savedV4 is what release 0.5.0 saved of a result with no gaps, if it had kept these changes to review.
func (s *script) savedV4(r *Result, kept []Reviewed) []byte {
	var review, snapshot bytes.Buffer
	if err := errors.Join(r.review.save(&review), r.State.WriteSnapshot(&snapshot)); err != nil {
		s.t.Fatal(err)
	}
	saved := s.savedUncounted(r)[len(savedHeader):]
	length, rest := binary.BigEndian.Uint64(saved), saved[8+sha256.Size:]
	summary := binary.AppendUvarint(slices.Clone(rest[:length-2]), uint64(len(kept)))
	for _, a := range kept {
		summary = append(binary.AppendUvarint(summary, a.Index), a.action...)
	}
	summary = append(summary, 0)
	sum, lists := sha256.Sum256(summary), rest[length:len(rest)-snapshot.Len()-review.Len()]
	return slices.Concat(binary.BigEndian.AppendUint64([]byte(savedHeaderV4), uint64(len(summary))), sum[:], summary, lists, snapshot.Bytes())
}

func TestProgressThatDroppedActionsToReviewIsNotBuiltOn(t *testing.T) {
	s := parseScript(t, "registrar add 10/8\nregistrar add 11/8\nlast: registrar add 12/8")
	want, old := s.saved(s.run(s.job(s.size()))), s.run(s.job(s.labels["last"]))
	for dropped := range 3 {
		job := s.job(s.size())
		job.From = must(Load(bytes.NewReader(s.savedV4(old, slices.Collect(old.Review())[dropped:]))))
		if must(job.newRun()).fits(job.From) {
			t.Errorf("progress that dropped %d is built on", dropped)
		}
		if !bytes.Equal(s.saved(s.run(job)), want) {
			t.Errorf("progress that dropped %d leads to another result", dropped)
		}
	}
}

func TestAMonitorKeepsEveryActionToReviewInFewParts(t *testing.T) {
	const actions = 200
	s := parseScript(t, "first: times 200 registrar set pool remarks=x")
	var r *Result
	for size := s.labels["first"]; size <= s.size(); size++ {
		job := s.job(size)
		job.From = r
		r = s.run(job)
		if len(r.review) > bits.Len(actions) {
			t.Fatalf("after %d entries the list is in %d parts", size, len(r.review))
		}
	}
	if r.review.count() != actions || !bytes.Equal(s.saved(r), s.saved(s.run(s.job(s.size())))) {
		t.Errorf("the list has %d actions, and is not that of one whole replay", r.review.count())
	}
}
