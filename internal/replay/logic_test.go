package replay

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"meridian.example/cadastre/internal/base/codec"
)

// ofRelease11 returns a result as it is read from a file of release 0.11.0.
func (s *script) ofRelease11(r *Result) *Result {
	file := s.savedUncounted(r)
	head := file[len(savedHeader):]
	summary := head[8+sha256.Size:][:binary.BigEndian.Uint64(head)]
	at := 2 * sha256.Size
	for range 3 {
		_, at = codec.UintAt(summary, at)
	}
	binary.PutUvarint(summary[at:], 1<<62)
	*(*[sha256.Size]byte)(head[8:]) = sha256.Sum256(summary)
	return must(Load(bytes.NewReader(file)))
}

func TestAWrongStateThatAnEarlierReleaseSavedIsNotBuiltOn(t *testing.T) {
	s := parseScript(t, `
		first: registrar add 10/8
		last: registrar add 11/8`)
	wrong := s.run(s.job(s.labels["last"]))
	wrong.State = s.run(s.job(s.labels["first"])).State
	job := s.job(s.size())
	want := s.run(job)
	job.From = s.ofRelease11(wrong)
	if got := s.run(job); got.State.Root() != want.State.Root() {
		t.Error("the wrong state outlives the release that saved it as progress")
	}
	job.From, job.Waypoints = want.signaturesUpTo(s.size()), oneMoreWaypoint{result: job.From}
	if got := s.run(job); got.State.Root() != want.State.Root() {
		t.Error("the wrong state outlives the release that saved it as a waypoint")
	}
}
