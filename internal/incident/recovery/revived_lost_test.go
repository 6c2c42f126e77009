package recovery_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A lostRemoval is a log in which a key is removed and then signs a forgery, and an honest change follows.
type lostRemoval struct {
	*scene
	// whole is a copy with every entry.
	whole                   string
	later                   revival
	removal, forged, honest uint64
}

func plantLostRemoval(t *testing.T, entriesBefore ...[]byte) lostRemoval {
	s, in, replica := breakIn(t)
	for _, e := range entriesBefore {
		s.check(in.Raw(e))
	}
	_, first := s.certified()
	r := revival{s, in, first.Chain.Current().Effect().Context, s.Key("former")}
	padTo := func(multiple uint64) {
		for in.Size()%multiple != 0 {
			s.check(in.Raw([]byte("junk")))
		}
	}
	l := lostRemoval{scene: s, whole: replica, later: r}
	r.honestly(&entry.AddContact{Holder: s.Probe.Holder, Contact: entry.Contact{Key: r.former.Public(), Roles: entry.AllRoles}})
	padTo(segment.TileSize)
	l.removal = r.removeFormer()
	padTo(segment.TileSize)
	l.forged = r.forge(r.signed(r.rename("forged"), r.former))
	l.honest = r.honestly(r.rename("honest"))
	padTo(segment.ChunkSize)
	s.save(in)
	s.options = s.attempt("second", replica)
	return l
}

// lose leaves the removal's tile in no source, and takes the ruling that the refusal offers.
func (l lostRemoval) lose() {
	log := must(logstore.OpenCopy(archive.LogDir(l.whole)))
	start := l.removal / segment.ChunkSize * segment.ChunkSize
	entries := must(log.Read(start, segment.ChunkSize, new(segment.Buffer)))
	hole := merkle.Subtree{Level: segment.TileLevel, N: l.removal / segment.TileSize}
	hole.Hash = must(log.Hash(hole.Level, hole.N))
	clear(entries[hole.First()-start : hole.End()-start])
	damaged := l.TempDir()
	l.check(archive.Clone(l.whole, damaged))
	w := must(segment.NewWriter(archive.LogDir(damaged), 0))
	must(w.Add(start/segment.ChunkSize, entries, merkle.Holes{hole}))
	l.check(w.Commit())
	l.options.Sources.Locations = []string{damaged}
	for _, m := range l.mirrors {
		l.options.Sources.SkipMirrors = append(l.options.Sources.SkipMirrors, m.name)
	}
	refusal, _ := l.refused(findings.MissingEntries)
	l.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp}
}

func (l lostRemoval) wantBothUntried() {
	l.Helper()
	_, f := l.refused(findings.RevivedForgeries)
	if !f.RevivedUntried || len(f.Revived) != 2 || f.Revived[0].Index != l.forged || f.Revived[1].Index != l.honest {
		l.Fatalf("want entries %d and %d untried, got %+v", l.forged, l.honest, f.Revived)
	}
}

func TestGivingUpAKeysRemovalRevivesNoForgeryUnseen(t *testing.T) {
	l := plantLostRemoval(t)
	l.lose()
	l.wantBothUntried()
	l.options.Ruling.Void = []ruling.DraftVoid{{Index: &l.forged}}
	l.options.Ruling.Revive = []uint64{l.honest}
	l.recover()
	if c, _ := l.certified(); c.Quarantine.Find(l.forged) == nil || c.Quarantine.Find(l.honest) != nil {
		t.Error("the forgery stands, or the honest change does not")
	}
}

func TestProgressFromBeforeALossTellsTheForgeryFromHonestChanges(t *testing.T) {
	l := plantLostRemoval(t)
	must(l.audit(t.Context()))
	l.lose()
	l.options.Ruling.ReviveUntried = true // which covers no proven forgery
	l.wantRevived(l.forged)
	l.options.Ruling.ReviveUntried = false
	l.options.Ruling.Void = []ruling.DraftVoid{{Index: &l.forged}}
	l.recover()
}

func TestProgressUnderARulingClearsNoChangeAfterALoss(t *testing.T) {
	l := plantLostRemoval(t)
	l.options.Ruling = &ruling.Draft{Void: []ruling.DraftVoid{{Index: &l.removal}}}
	must(l.audit(t.Context()))
	l.ruleInstead(new(ruling.Draft))
	l.lose()
	l.wantBothUntried()
}

func TestEachTrusteeMustAgreeToTheChangesAfterALoss(t *testing.T) {
	l := plantLostRemoval(t)
	l.lose()
	l.options.Ruling.ReviveUntried = true
	l.draft()
	record := must(trust.ParseRecord(must(os.ReadFile(filepath.Join(l.options.Dir, recovery.RecordFile)))))
	wrong := func(agrees bool) []string {
		a := audit.Auditor{Setup: l.attempt("trustee").Setup}
		a.Sources, a.Draft.ReviveUntried = l.options.Sources, agrees
		a.Learn(t.Context())
		return recheck.FaultsOf(&a, must(recheck.ExamineRecord(t.Context(), &a, record)), record).Wrong
	}
	if faults := wrong(false); !slices.ContainsFunc(faults, func(f string) bool { return strings.Contains(f, "--revive-untried") }) {
		t.Errorf("a trustee who has not agreed finds: %q", faults)
	}
	if faults := wrong(true); len(faults) > 0 {
		t.Errorf("a trustee who has agreed finds: %q", faults)
	}
}

func TestKeysAtHandDoNotSignALossThatAnEarlierReleaseDrafted(t *testing.T) {
	l := plantLostRemoval(t)
	l.lose()
	l.options.Ruling.ReviveUntried = true
	trustees := l.options.Signatures.AtHand
	l.draft()
	l.options.Ruling.ReviveUntried = false
	l.draftedBefore(`{"searched":true}`)
	l.options.Signatures.AtHand = trustees
	l.wantBothUntried()
}

// The replay with the lost entries has no ruling, and the one with the ruling lacks them.
func TestProgressFromBeforeALossClearsNoChangeAfterAStolenKey(t *testing.T) {
	l := plantLostRemoval(t)
	must(l.audit(t.Context()))
	l.lose()
	l.options.Ruling.Stolen = []ruling.DraftTheft{{Key: l.Key("any").Public(), From: &l.forged, Unused: true}}
	l.wantBothUntried()
}

func TestACostlyTailDoesNotDiscardWhatProgressProves(t *testing.T) {
	for name, allowance := range map[string]*replay.Cost{"authority is judged": noWideChange, "nothing more is judged": {}} {
		t.Run(name, func(t *testing.T) {
			l := plantLostRemoval(t)
			must(l.audit(t.Context()))
			wide := l.later.wide()
			l.save(l.later.in)
			l.lose()
			l.options.Ruling.Void = []ruling.DraftVoid{{Index: &wide}}
			l.options.Allowance, l.options.Ruling.ReviveUntried = allowance, true
			l.wantRevived(l.forged)
		})
	}
}

func TestATrusteesOwnProgressFromBeforeALossSparesTheWaiver(t *testing.T) {
	l := plantLostRemoval(t)
	must(l.audit(t.Context()))
	prepared := audit.Auditor{Setup: l.attempt("prepared", l.whole).Setup}
	must(prepared.Run(t.Context()))
	l.lose()
	var warned atomic.Bool
	l.onLog(func(line string) { warned.CompareAndSwap(false, strings.Contains(line, "--revive-untried")) })
	l.options.Ruling.Void = []ruling.DraftVoid{{Index: &l.forged}}
	l.draft()
	record := must(trust.ParseRecord(must(os.ReadFile(filepath.Join(l.options.Dir, recovery.RecordFile)))))
	wrong := func(a audit.Auditor) string {
		a.Sources = l.options.Sources
		a.Learn(t.Context())
		return strings.Join(recheck.FaultsOf(&a, must(recheck.ExamineRecord(t.Context(), &a, record)), record).Wrong, "; ")
	}
	if faults := wrong(audit.Auditor{Setup: l.attempt("cold").Setup}); !warned.Load() || !strings.Contains(faults, "audited before the entries were lost") {
		t.Errorf("the operator is warned: %t; a trustee without progress finds: %q", warned.Load(), faults)
	}
	if faults := wrong(prepared); faults != "" {
		t.Errorf("a trustee with progress finds: %q", faults)
	}
}

func TestAMissingTileHidesNoFalseSealBeforeIt(t *testing.T) {
	l := plantLostRemoval(t, entry.Seal(entry.Hash{1}))
	l.lose()
	l.options.Dir, l.purpose = t.TempDir(), audit.ForOperator
	for range 2 {
		f := must(l.audit(t.Context())).Findings
		if len(f.Missing) == 0 || !f.WrongSeal || f.Seals.Checked.Size != f.FirstMissing() || f.Seals.False[len(f.Seals.False)-1].Count != 1 {
			t.Fatalf("with %v missing, wrong_seal is %t, and the seals are %+v", f.Missing, f.WrongSeal, f.Seals)
		}
	}
	l.options.Ruling, l.options.Sources.Locations = nil, []string{l.whole}
	if f := must(l.audit(t.Context())).Findings; f.Seals.Checked != f.Head || !f.WrongSeal {
		t.Errorf("with the tile back, the seals are %+v", f.Seals)
	}
}

// markAsOfLogic2 makes the progress in dir what release 0.12.0 would have saved.
func (l lostRemoval) markAsOfLogic2(dir string) {
	path := filepath.Join(dir, workdir.ProgressFile)
	file := must(os.ReadFile(path))
	_, saved, _ := bytes.Cut(file, []byte("cadastre replay "))
	_, saved, _ = bytes.Cut(saved, []byte("\n"))
	summary := saved[8+sha256.Size:][:binary.BigEndian.Uint64(saved)]
	binary.PutUvarint(summary[bytes.Index(summary, binary.AppendUvarint(nil, 1<<62+replay.Logic)):], 1<<62+2)
	sum := sha256.Sum256(summary)
	copy(saved[8:], sum[:])
	l.check(os.WriteFile(path, file, 0o644))
}

func TestAnUpgradeKeepsWhatProgressFromBeforeALossProves(t *testing.T) {
	l := plantLostRemoval(t)
	must(l.audit(t.Context()))
	l.markAsOfLogic2(l.options.Dir)
	l.lose()
	l.options.Ruling.ReviveUntried = true
	l.wantRevived(l.forged)
}
