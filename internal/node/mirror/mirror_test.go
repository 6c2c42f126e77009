package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func wantStatus(t *testing.T, err error, status int) {
	t.Helper()
	if gate.StatusOf(err) != status {
		t.Fatalf("got %v, want status %d", err, status)
	}
}

func TestMirrorCatchesUpFromAnyDisk(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	change, key := f.evidence()
	f.save(change)
	old := t.TempDir()
	f.restart(func() { must(t, os.CopyFS(old, os.DirFS(f.config.Dir))) })
	f.save(logtest.Mixed(1, segment.ChunkSize+300)...)
	for _, disk := range []func(){
		func() {},
		func() { logtest.Flip(t, filepath.Join(archive.LogDir(f.config.Dir), "0000001.tail"), 0.5) },
		func() { f.config.Dir = old },
		func() { f.config.Dir = t.TempDir() },
		func() { f.config.Seed, f.config.Dir = f.config.Dir, t.TempDir() },
	} {
		f.restart(disk)
		f.save([]byte("one more"))
		f.save() // The same checkpoint again, for a fresh timestamp.
		if missing, err := f.mirror.archive.Check(t.Context(), 0); err != nil || len(missing) > 0 || !f.holds(key) || !f.mirror.holds(f.signed().Tree) {
			t.Fatalf("the mirror cosigned without all of the log: %v, %v", missing, err)
		}
	}
}

func TestIdleLogDoesNotLookStale(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("the last change"))
	epoch, now := f.chain.Current(), time.Now().Truncate(time.Second)
	cosigned := func(age time.Duration, by ...trust.Cosigner) *checkpoint.Signed {
		return trusttest.Cosign(f.signed(), now.Add(-age), by...)
	}
	for i, step := range []struct {
		note *checkpoint.Signed
		age  time.Duration
	}{
		{cosigned(time.Hour, epoch.Config.Cosigners()...), time.Hour},
		{cosigned(time.Minute, epoch.Config.Cosigners()...), time.Minute},
		{cosigned(time.Hour, epoch.Config.Cosigners()...), time.Minute},
		{cosigned(0, epoch.Config.Witnesses.Members...), time.Minute},
	} {
		must(t, f.mirror.addCosigned(step.note))
		note, err := archive.NewRemote(f.url, nil, nil).Get(t.Context(), "/log/checkpoint", checkpoint.MaxNoteBytes)
		must(t, err)
		signed, err := checkpoint.Parse(note)
		must(t, err)
		if shown, err := epoch.Verify(signed); err != nil || now.Sub(shown.Time) != step.age {
			t.Fatalf("after note %d the checkpoint is %s old, not %s: %v", i, now.Sub(epoch.ClaimedTime(signed)), step.age, err)
		}
	}
}

// A handler for each request would cut a whole block for each of its tiles.
func TestMonitorsShareOneCacheOfBlocks(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	origin := f.chain.Current().Origin
	if first, second := f.mirror.tiled.handler(origin), f.mirror.tiled.handler(origin); first == nil || first != second {
		t.Errorf("two tiles of a block go to the handlers %p and %p", first, second)
	}
}

func TestLongFeedWaitsForSealingButNotForEver(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	obstacle := filepath.Join(archive.LogDir(f.config.Dir), segment.Name(0))
	must(t, os.Mkdir(obstacle, 0o755))
	defer os.Remove(obstacle)
	const backlog = (maxUnsealed + 1) * segment.ChunkSize
	entries := logtest.Tiny(0, 0, backlog+(maxPackages+1)*segment.TileSize)
	must(t, f.leader.Log.Append(entries[:backlog]))
	must(t, f.mirror.archive.Log.Append(entries[:backlog]))
	began := time.Now()
	if f.save(entries[backlog:]...); time.Since(began) < sealingWait {
		t.Errorf("the mirror took more at once, with %d chunks unsealed", f.mirror.archive.Log.Unsealed())
	}
}

func TestNoCosignatureWithoutTheDocuments(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, data := logtest.Evidence(0)
	_, err := f.try(change)
	wantStatus(t, err, statusNeedsDocument)
	must(t, f.leader.Documents.Put(document.Document{Key: document.Key{Hash: data.Hash()}, Data: data}))
	f.pusher = NewPusher(f.url, trusttest.Key("stranger"), nil)
	_, err = f.try()
	wantStatus(t, err, http.StatusForbidden)
	f.pusher = NewPusher(f.url, trusttest.Key("log-1"), nil)
	f.save()

	// Once the change is saved, erasing its document must not strand a new mirror.
	must(t, f.leader.Documents.Erase(document.Key{Hash: data.Hash()}))
	f.restart(func() { f.config.Dir = t.TempDir() })
	f.save([]byte("later"))
}

func TestTheLastSavedNoteIsKeptAndOneWithNoWitnessesIsRefused(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("first"))
	first := f.previous
	f.save([]byte("second"))
	f.restart(func() {})
	if got := f.mirror.archive.Checkpoint(); string(got) != string(first) {
		t.Fatalf("the proof of the first round is not kept: %q", got)
	}
	must(t, f.leader.Log.Append([][]byte{[]byte("third")}))
	f.previous = f.signed().Bytes()
	_, err := f.try()
	wantStatus(t, err, http.StatusForbidden)
	f.previous = f.witnessed().Bytes()
	f.save()
}

func TestLogKeyCannotUndoWhatWasCosigned(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 600)...)
	cosigned := f.signed().Tree
	_, err := f.pusher.post(t.Context(), rewindPath, fmt.Appendf(nil, "%s\n599\n", f.chain.Current().Origin))
	wantStatus(t, err, http.StatusForbidden)
	must(t, f.leader.Log.Truncate(300))
	_, err = f.try(logtest.Tiny(1, 300, 700)...)
	if wantStatus(t, err, http.StatusUnprocessableEntity); !f.mirror.holds(cosigned) {
		t.Fatal("the cosigned entries are gone")
	}
}

func TestFenceStopsTheMirrorAndADeadBranchIsKept(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 1000)...)
	dead := f.signed().Tree
	self := f.chain.Current().Config.Mirrors.Members[0]
	self.URL = f.url
	answer, err := cosign.NewClient(nil).Fence(t.Context(), self, f.chain, trusttest.Approve(f.chain.Current().Fence("test")))
	if err != nil || answer.Tree != dead {
		t.Fatalf("it answered %v, %v", answer.Tree, err)
	}
	f.restart(func() {})
	_, err = f.try([]byte("too late"))
	wantStatus(t, err, http.StatusGone)

	must(t, errors.Join(f.leader.Log.Truncate(700), f.leader.Log.Append(logtest.Tiny(1, 700, 800))))
	f.recoverAt(800)
	f.save([]byte("the record"))
	branch, err := archive.OpenCopy(t.Context(), filepath.Join(f.config.Dir, branchesDir, "001-before-epoch-2"), nil)
	must(t, err)
	entries, err := branch.Log.Read(0, 1000, new(segment.Buffer))
	if err != nil || logtest.Root(entries) != dead.Root || len(f.mirror.archive.Records()) != 2 {
		t.Fatalf("the dead branch is not kept: %v", err)
	}
}

func TestHolesStrandNoMirror(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 3000)
	for _, had := range []int{1, 10, 1500, 2500} { // before, inside and after the holes
		f := setUp(t)
		f.save(entries[:had]...)
		must(t, f.leader.Log.Append(entries[had:]))
		f.recoverAt(3000, trust.Hole{First: 8, End: 16, Hash: logtest.Root(entries[8:16])}, trust.Hole{First: 1024, End: 2048, Hash: logtest.Root(entries[1024:2048])})
		f.save([]byte("the record"))
		f.restart(func() {})
		f.save([]byte("more"))
	}
}

func TestOnlyASavedOrderErases(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, key := f.evidence()
	f.save(change)
	erase := func(signers ...string) []byte {
		c := entry.Change{Context: f.chain.Current().Context, Op: &entry.Erase{Index: key.Index, Document: key.Hash}}
		for _, name := range signers {
			c.Sign(trusttest.Key(name))
		}
		if len(signers) == 2 { // A repeated key and a forged signature count for nothing.
			c.Signatures = append(c.Signatures, c.Signatures[0], entry.Signature{Key: trusttest.Key("trustee-4").Public()})
		}
		return c.Bytes()
	}
	f.save(erase("holder"), erase("trustee-0", "trustee-1"))
	f.save(erase("trustee-0", "trustee-1", "trustee-2"))
	if !f.keeps(key) {
		t.Fatal("erased without an order that is known to be saved")
	}
	f.save()
	f.eventually("the order is carried out", func() bool { return !f.holds(key) })
}

func BenchmarkRound(b *testing.B) {
	f, entries := setUp(b), logtest.Mixed(1, 2000)
	for b.Loop() {
		f.save(entries...)
	}
}
