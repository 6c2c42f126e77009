package recovery_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// draft runs the recovery with too few trustees for its record. They sign the fence, if it is not drafted yet.
func (s *scene) draft() {
	s.Helper()
	if _, err := os.Stat(s.file(recovery.FenceFile)); err != nil {
		s.signFenceInPlace()
	}
	s.options.Signatures.AtHand = nil
	_, err := recovery.Run(s.Context(), s.options)
	if _, waiting := errors.AsType[*ceremony.Waiting](err); !waiting {
		s.Fatalf("want it to wait for the trustees, got: %v", err)
	}
}

func unedited(*trust.Record) {}

func TestCheckRefusesToGiveUpASavedBranchThatItCanRead(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.grow(s.planted(), "saved", 7, s.witnesses...)
	s.feed(saved, s.mirrors[1:]...)
	s.options.Sources.SkipMirrors = []string{s.mirrors[1].name, s.mirrors[2].name}
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.CutAt = &refusal.Cuts[0].Tree
	s.draft()
	if faults := s.faultsOf(unedited); len(faults.Wrong) != 1 || !strings.Contains(faults.Wrong[0], saved.Root.String()) {
		t.Errorf("with the mirrors that hold it: %q", faults.Wrong)
	}
	setDown(true, s.mirrors[1:]...)
	if faults := s.faultsOf(unedited); len(faults.Wrong) > 0 {
		t.Errorf("without them: %q", faults.Wrong)
	}
}

func TestCheckLetsARoundGoOfWhichOneMirrorShowsOnlyTheEnd(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	s.feed(s.grow(base, "witnessed", 900, s.witnesses...), s.mirrors[0])
	withheld := fmt.Sprintf("/log/tile/entries/%03d", base.Size/segment.TileSize+1)
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, withheld) {
			w.WriteHeader(http.StatusNotFound)
			return true
		}
		return false
	}, s.mirrors[0])
	s.options.Sources.SkipMirrors = []string{s.mirrors[0].name}
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.CutAt = &refusal.Cuts[0].Tree
	s.draft()
	if faults := s.faultsOf(unedited); len(faults.Wrong) > 0 {
		t.Errorf("the record keeps all that can be read, and the check finds: %q", faults.Wrong)
	}
}

func TestCheckHearsTheAnswersThatADraftLeavesOut(t *testing.T) {
	s := startOld(t, history.Standard)
	tail := s.grow(s.planted(), "tail", 7)
	s.claim(tail, slices.Concat(s.witnesses[31:], s.mirrors[2:])...)
	s.options.Sources.Locations = []string{tail.dir}
	setDown(true, s.witnesses[:16]...)
	_, _ = s.refused(findings.NoQuorum)
	setDown(false, s.witnesses[7:16]...)
	s.draft()
	if faults := s.faultsOf(unedited, tail.dir); len(faults.Wrong) > 0 || faults.Weight.Credible != s.Head.Size {
		t.Errorf("while seven are down: %+v", faults)
	}
	setDown(false, s.witnesses[:7]...)
	if faults := s.faultsOf(unedited, tail.dir); len(faults.Wrong) != 1 || !strings.Contains(faults.Wrong[0], "never saved") {
		t.Errorf("once they are up: %q", faults.Wrong)
	}
}

func TestCheckReadsAllOfAHole(t *testing.T) {
	s := generateOld(t, history.Standard, 60_000)
	log := must(logstore.OpenCopy(archive.LogDir(s.history.Copy("mirror0"))))
	tile := func(n uint64) merkle.Subtree {
		return merkle.Subtree{Level: segment.TileLevel, N: n, Hash: must(log.Hash(segment.TileLevel, n))}
	}
	copyWithout := func(holes ...merkle.Subtree) string {
		dir := t.TempDir()
		s.check(archive.Clone(s.history.Copy("mirror0"), dir))
		entries := must(log.Read(0, segment.ChunkSize, new(segment.Buffer)))
		merkle.Holes(holes).Clear(entries, 0)
		w := must(segment.NewWriter(archive.LogDir(dir), 0))
		must(w.Add(0, entries, holes))
		s.check(w.Commit())
		return dir
	}
	operators := copyWithout(tile(116), tile(117), tile(118), tile(119))
	middle := copyWithout(tile(116), tile(119))
	s.startWitnesses()
	s.loseMirrors()
	s.options.Sources.Locations = []string{operators}
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp, ReviveUntried: true}
	s.draft()
	if faults := s.faultsOf(unedited, operators); len(faults.Wrong)+len(faults.Warnings) > 0 {
		t.Errorf("with the operator's copy: %+v", faults)
	}
	if faults := s.faultsOf(unedited, middle); len(faults.Wrong) != 1 || !strings.Contains(faults.Wrong[0], "(512)") {
		t.Errorf("with a copy that has the middle: %q", faults.Wrong)
	}
	if faults := s.faultsOf(func(r *trust.Record) { r.Lost[0].Hash[0]++ }, operators); len(faults.Wrong) != 1 {
		t.Errorf("with a false hash for the hole: %q", faults.Wrong)
	}
}

func TestARulingCannotAdoptAListInPlaceOfOneThatIsHeld(t *testing.T) {
	s := startOld(t, history.Standard)
	s.recover()
	seed := s.seed()
	made := t.TempDir()
	s.check(archive.Clone(seed, made))
	c, _ := s.certified()
	madeUp := c.Quarantine[1:].Store()
	s.check(archive.KeepQuarantine(made, madeUp))
	s.options = s.attempt("second", seed, made, s.history.Copy("mirror0"))
	s.options.Ruling = &ruling.Draft{AdoptQuarantine: madeUp.Root()}
	_, err := s.audit(t.Context())
	if refusal, ok := errors.AsType[*findings.Refusal](err); !ok || refusal.Cause != findings.FalseAdoption {
		t.Fatalf("got %v", err)
	}
}
