package mirror

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
)

// foreign returns a note of the witnesses for n more entries that the leader then drops.
func (f *fixture) foreign(n int) *checkpoint.Signed {
	size := f.leader.Log.Size()
	must(f.t, f.leader.Log.Append(logtest.Tiny(9, 0, n)))
	note := f.witnessed()
	must(f.t, f.leader.Log.Truncate(size))
	return note
}

func TestAnotherBranchsCosignaturesDoNotCarryAMirrorOn(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("first"))
	short, long := f.foreign(2), f.foreign(100)
	_, err := f.try([]byte("one round"), []byte("ahead"))
	must(t, err)
	f.previous = long.Bytes()
	if err := f.pushWith(nil, []byte("a second")); !errors.Is(err, ErrNeedsVotes) {
		t.Fatalf("with a longer branch's note: %v", err)
	}
	f.previous = short.Bytes()
	_, err = f.try()
	wantStatus(t, err, http.StatusUnprocessableEntity)
}

func TestAMirrorShowsTheWitnessesNoteForItsOwnBranch(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("first"))
	own := f.witnessed()
	for _, note := range []*checkpoint.Signed{own, f.foreign(100)} {
		_, err := f.pusher.post(t.Context(), addCosignedPath, note.Bytes())
		must(t, err)
	}
	f.restart(func() {})
	for _, location := range []string{f.url, f.config.Dir} {
		c, err := archive.OpenCopy(t.Context(), location, nil)
		must(t, err)
		if note := c.Witnessed(); string(note) != string(own.Bytes()) {
			t.Errorf("%s shows %q", location, note)
		}
	}
	f.previous = nil
	f.save([]byte("second"))
}

func TestAnotherBranchsCheckpointSparesNoDocument(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.previous = trusttest.Cosign(f.foreign(100), time.Now(), f.chain.Current().Config.Mirrors.Members...).Bytes()
	change, data := logtest.Evidence(0)
	if _, err := f.try(change); !errors.Is(err, ErrNeedsPrevious) || f.holds(document.Key{Hash: data.Hash()}) {
		t.Fatalf("got %v", err)
	}
}

func TestStrangerCannotPadTheServedCheckpoint(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("first"))
	f.save()
	later := trusttest.Cosign(f.signed(), time.Now().Add(time.Minute), f.chain.Current().Config.Cosigners()...)
	padded := later.With(checkpoint.Signature{Name: "padding", Data: make([]byte, 50_000)})
	must(t, f.mirror.addCosigned(padded))
	if served := f.mirror.archive.Checkpoint(); string(served) != string(later.Bytes()) {
		t.Fatalf("it serves %d bytes, and the good lines take %d", len(served), len(later.Bytes()))
	}
}
