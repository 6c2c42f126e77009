package replay

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

// savedAs returns a result of version 4 that has no gaps, with an earlier version's header and summary.
func savedAs(header string, saved []byte) []byte {
	saved = saved[len(savedHeader):]
	length, rest := binary.BigEndian.Uint64(saved), saved[8+sha256.Size:]
	summary := rest[:length-1]
	sum := sha256.Sum256(summary)
	return slices.Concat(binary.BigEndian.AppendUint64([]byte(header), length-1), sum[:], summary, rest[length:])
}

func (s *script) saved(r *Result) []byte {
	var saved bytes.Buffer
	if err := r.Save(&saved); err != nil {
		s.t.Fatal(err)
	}
	return saved.Bytes()
}

// savedUncounted is what a release up to 0.15.0 saved, with no preface.
func (s *script) savedUncounted(r *Result) []byte {
	old := *r
	old.counts = nil
	return s.saved(&old)
}

// forgeryAndRuling is a log with a false signature, and a later ruling that has it all replayed again.
const forgeryAndRuling = `
	first: registrar add 9/8 => voided voided
	bad: registrar! add 10/8 => unauthorized unsigned
	last: registrar add 11/8
	void first
	recover registrar2`

func TestAnEntryThatTurnsUpIsNeverTakenAsChecked(t *testing.T) {
	s := parseScript(t, forgeryAndRuling)
	bad := s.labels["bad"]
	forgery := s.log[bad]
	s.log[bad] = nil
	job := s.job(s.size())
	job.From = must(Load(bytes.NewReader(s.saved(s.run(s.job(s.labels["last"] + 1))))))
	if got := s.run(job).Gaps; !slices.Equal(got, Gaps{{First: bad, End: bad + 1}}) {
		t.Errorf("it went without %v", got)
	}
	s.log[bad] = forgery
	if _, err := job.Replay(t.Context()); !errors.Is(err, ErrFilled) {
		t.Errorf("with the forgery back: %v", err)
	}
}

func TestProgressOfAReleaseThatCouldMissAForgeryIsNotBuiltOn(t *testing.T) {
	s := parseScript(t, `
		bad: registrar! add 10/8 => unauthorized unsigned
		registrar add 11/8`)
	// What 0.4.0 saved after it had taken the forgery as checked.
	job := s.job(s.labels["bad"] + 1)
	job.From = &Result{Size: job.Size}
	wrong := s.savedV4(s.run(job), nil)
	job = s.job(s.size())
	job.From = must(Load(bytes.NewReader(savedAs(savedHeaderV3, wrong))))
	s.check(s.run(job))
}

func TestAWaypointWithOtherGapsIsNotBuiltOn(t *testing.T) {
	s := parseScript(t, `
		lost: registrar add 9/8
		last: registrar add 11/8`)
	lost, last := s.labels["lost"], s.labels["last"]
	waypoint := s.run(s.job(last))
	s.log[lost] = nil
	job := s.job(s.size())
	want := s.run(job)
	job.From, job.Waypoints = want.signaturesUpTo(s.size()), oneMoreWaypoint{result: waypoint}
	if got := s.run(job); got.State.Root() != want.State.Root() {
		t.Error("the state has an entry that the replay was to go without")
	}
}

func TestSealsAreCheckedWithoutForgeriesOnceBadSignaturesAreForgotten(t *testing.T) {
	s := parseScript(t, `
		registrar add 9/8
		bad: registrar! add 10/8 => unauthorized unsigned
		registrar add 11/8`)
	job := s.job(s.size())
	job.From = s.run(job)
	job.From.noteBad(make([]BadSignature, maxBad))
	s.check(must(SealOptions{Signatures: job.From, Before: s.run(s.job(s.labels["bad"]))}.stateAt(t.Context(), job.Log, s.size(), counting{})))
}
