package formats

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/sitting"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A basedSet has two vouched bases. Its recovery's record lists the first, and the second is at the log's end.
type basedSet struct {
	chain       *trust.Chain
	archive     *archive.Archive
	log         replay.Log
	first, last trust.SignedBase
}

func openBases(t *testing.T, founded, chain *trust.Chain) {
	a := must(archive.Open("replica", archive.Options{}))
	defer a.Close()
	entries := must(a.Log.Read(0, int(a.Log.Size()), new(segment.Buffer)))
	s := basedSet{chain: chain, archive: a, log: replay.Log{
		Size: a.Log.Size(), Epochs: chain.Effects(), Certified: archive.ReadQuarantine(a.Dir),
		NewReader: replay.ReaderOf(0, entries), Machine: replay.Machine{Scratch: t.TempDir()},
	}}

	keeper := basekeep.Open("mirror/bases", basekeep.Mirror{Chain: func() *trust.Chain { return chain }, LogSize: a.Log.Size, Log: slog.New(slog.DiscardHandler)})
	server := httptest.NewServer(keeper.Handler())
	defer server.Close()
	mirror := basestore.Remote{URL: server.URL}
	known := chain.Bases(must(mirror.Vouches(t.Context())), trust.NewestToSigners(chain.Current()), rules.Ruling{})
	if len(known) != 2 || !known[0].Vouched || !known[1].Vouched || known[0].Size != voided || known[1].Size != s.log.Size {
		t.Fatalf("the record and the mirror's vouches give the bases %v", known)
	}
	s.first, s.last = known[0].SignedBase, known[1].SignedBase

	s.checkRecord(t, founded)
	for _, id := range []trust.BaseID{s.first.BaseID, s.last.BaseID} {
		// If a later release computed another digest, it would call honest trustees' bases false.
		if made := s.makeBase(t, id.Size, nil); made != id {
			t.Errorf("the log now gives the base %v, and the trustees vouched for %v", made, id)
		}
		start := must(replay.FromBase(t.Context(), s.log, bases.RecordsOf(chain, nil), must(mirror.Base(t.Context(), id)), mirror.Piece))
		s.goesOnToTheLastBase(t, "the mirror's base", start)
	}
	s.goesOnToTheLastBase(t, "the audit's progress", must(saved.ReadReplay("audit")))
	s.useTrusteesDirectory(t)
}

func (s basedSet) checkRecord(t *testing.T, founded *trust.Chain) {
	r := s.chain.Current().Record
	var again trust.Record
	again.Head = r.Head
	check(t, again.SetEdge(s.archive.Log))
	if r.Version() != 3 || !slices.Equal(r.Edge, again.Edge) {
		t.Errorf("the record is of version %d, with the edge %v", r.Version(), r.Edge)
	}
	plan := must(baselist.Open("audit", nil))
	if listed := founded.Bases(plan.Vouches, trust.NewestToSigners(founded.Current()), rules.Ruling{}); len(listed) != 1 || listed[0].BaseID != s.first.BaseID || !plan.HasReaders(&r.Config) {
		t.Errorf("the recovery's plan is %+v", plan)
	}
}

func (s basedSet) makeBase(t *testing.T, size uint64, from *replay.Result) (id trust.BaseID) {
	check(t, replay.MakeBases(t.Context(), s.log, replay.Options{Prior: replay.Prior{From: from}, Bases: &replay.Bases{
		Records: bases.RecordsOf(s.chain, nil), Sizes: []uint64{size}, RootAt: s.archive.Log.Root,
		Made: func(b *bases.Base) error { id = b.ID(); return nil },
	}}))
	return id
}

// goesOnToTheLastBase shows that a result has its state, carry and counts: the entries before it cannot be read.
func (s basedSet) goesOnToTheLastBase(t *testing.T, name string, from *replay.Result) {
	if from.Outdated() { // Such progress is read only for its findings.
		return
	}
	s.log.NewReader = replay.ReaderOf(from.Size, must(s.archive.Log.Read(from.Size, int(s.log.Size-from.Size), new(segment.Buffer))))
	if made := s.makeBase(t, s.last.Size, from); made != s.last.BaseID {
		t.Errorf("%s of %d entries leads to the base %v, and the trustees vouched for %v", name, from.Size, made, s.last.BaseID)
	}
}

func (s basedSet) useTrusteesDirectory(t *testing.T) {
	progress := must(saved.ReadReplay(saved.Folder("sitting", &s.first)))
	if progress.Origin != s.first.BaseID || progress.Size != s.last.Size || progress.Quarantine.Root() != s.chain.Current().Record.QuarantineRoot {
		t.Errorf("the trustee's progress goes from %v to %d, with the verdicts %v", progress.Origin, progress.Size, progress.Quarantine)
	}
	s.goesOnToTheLastBase(t, "the trustee's progress", progress)

	folder := sitting.FolderIn("sitting")
	own := must(folder.Base(s.last.BaseID))
	if kept := must(own.ReadState(t.Context(), func(_ context.Context, p bases.Piece) ([]byte, error) { return folder.Piece(p) })); kept.Root() != progress.State.Root() {
		t.Error("the trustee's pieces are not of its progress's state")
	}

	trustFile, out := filepath.Join(t.TempDir(), "trust"), t.TempDir()
	check(t, os.WriteFile(trustFile, s.chain.Marshal(), 0o644))
	args := append(strings.Fields("bases sign sitting/"+sitting.ComputedFile+" --key trustee.key --yes"), "--trust", trustFile, "--out", out)
	if said, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput(); err != nil {
		t.Fatalf("the unsigned vouches cannot be signed: %v\n%s", err, said)
	}
	for _, f := range []basestore.Folder{folder, basestore.Folder(out)} {
		if good := s.chain.GoodVouches(must(f.Vouches())); !slices.ContainsFunc(good, func(v *trust.Vouch) bool { return v.Base == s.last.BaseID }) {
			t.Errorf("%s has no good vouch for the last base: %v", f, good)
		}
	}
}
