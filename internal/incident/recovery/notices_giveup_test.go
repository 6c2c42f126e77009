package recovery_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

var sold = must(number.Parse("203.0.113.0/24"))

// giveUpSale saves an allocation and an enrolment, audits them or not, and recovers without them.
func giveUpSale(t *testing.T, audited bool) (s *scene, newcomer entry.HolderID) {
	s, in, replica := breakIn(t)
	registrar, key := s.Key("first registrar"), s.Key("newcomer")
	must(in.Log(s.rename("kept"), keys(s.Key(history.VictimKey))))
	s.save(in)
	backup := t.TempDir()
	s.check(archive.Clone(replica, backup))
	newcomer = must(in.Log(&entry.Enrol{
		Fields: entry.Fields{}.With(entry.FieldHandle, "NEWCOMER"),
		Setup:  entry.Setup{Contacts: []entry.Contact{{Key: key.Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
	}, keys(key, registrar))).ID
	must(in.Log(&entry.Transfer{From: entry.Pool, To: newcomer, Range: sold}, keys(key, registrar)))
	s.save(in)
	s.options = s.attempt("second", append(s.options.Sources.Locations, backup)...)
	s.options.Irregular = findings.Keep
	if audited {
		must(s.audit(t.Context()))
		s.check(os.RemoveAll(filepath.Join(s.options.Dir, workdir.CopyDir)))
	}
	for _, m := range s.mirrors {
		s.options.Sources.SkipMirrors = append(s.options.Sources.SkipMirrors, m.name)
	}
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.CutAt = &refusal.Cuts[0].Tree
	s.recover()
	return s, newcomer
}

func (s *scene) recoveredState() *state.State {
	f := must(os.Open(archive.StatePath(s.seed())))
	defer f.Close()
	return must(state.ReadSnapshot(f))
}

// The entries are gone, but an earlier audit's state still shows whose numbers they moved.
func TestNoticesTellOfATransferThatWasGivenUp(t *testing.T) {
	s, newcomer := giveUpSale(t, true)
	for id, parts := range s.notices() {
		moved, party := parts[0].Moved, id == newcomer || id == entry.Pool
		if party != (len(moved) > 0) || party && (len(moved) != 1 || moved[0].Range != sold || moved[0].Holding.Holder != entry.Pool) {
			t.Errorf("%s is told that these moved: %v", id.Short(), moved)
		}
	}
	if parts := s.notices()[newcomer]; len(parts) != 1 || parts[0].Exists {
		t.Error("the buyer is not told that its enrolment is gone")
	}
	if said := explain.NewCase(must(findings.Read(s.options.Dir))).Impact().Sentences(); !strings.Contains(strings.Join(said, " "), "given up") {
		t.Errorf("the operators are told only %q", said)
	}
}

func TestEveryHolderIsToldOfEntriesThatLeftNoTrace(t *testing.T) {
	s, _ := giveUpSale(t, false)
	s.check(os.RemoveAll(filepath.Join(s.options.Dir, workdir.ProgressFile)))
	all := s.notices()
	for id := range s.recoveredState().Holders() {
		if len(all[id]) == 0 || len(all[id][0].GivenUp) != 1 {
			t.Fatalf("%s is not told that a branch was given up", id.Short())
		}
	}
}

func TestANoticeCannotLieAboutWhatWasGivenUp(t *testing.T) {
	s, _ := giveUpSale(t, true)
	var genuine []byte
	c := must(certificate.Parse(must(os.ReadFile(s.file("certificate")))))
	s.check(must(notices.Open(t.Context(), s.options.Dir, c, nil)).Write(t.Context(), func(l *notices.Letter) error {
		if len(l.Moved) > 0 {
			genuine = l.File
		}
		return nil
	}))
	for name, alter := range map[string]func(*notice.File){
		"the first format": func(f *notice.File) { f.Format = notice.Format },
		"no proof":         func(f *notice.File) { f.Moved[0].Proof = nil },
		"other numbers":    func(f *notice.File) { f.Moved[0].Range = f.Moved[0].Range.Family.All() },
		"no numbers":       func(f *notice.File) { f.Moved[0].Range = number.Range{} },
	} {
		var f notice.File
		s.check(json.Unmarshal(genuine, &f))
		alter(&f)
		if b, err := f.Marshal(); err == nil {
			if _, err := notice.Verify(s.chain, b); err == nil {
				t.Errorf("a notice with %s is accepted", name)
			}
		}
	}
}

// An audit and a refusal each save a progress that lacks the entry, in place of the one that had it.
func TestNoticesTellOfATransferThatWasLostFromTheMiddleOfTheLog(t *testing.T) {
	s := generate(t, history.Standard, 60_000)
	s.startWitnesses()
	s.options.Sources.Locations = []string{s.history.Copy("mirror0")}
	before := must(s.audit(t.Context())).Replay.State
	var bought rules.Holding
	for h := range before.EachHolding(number.IPv4.All()) {
		if h.Holder != entry.Pool && !h.Imported && h.Since.Index > bought.Since.Index && h.Since.Index < segment.ChunkSize {
			bought = h
		}
	}
	log := must(logstore.OpenCopy(archive.LogDir(s.history.Copy("mirror0"))))
	entries := must(log.Read(0, segment.ChunkSize, new(segment.Buffer)))
	hole := merkle.Subtree{Level: segment.TileLevel, N: bought.Since.Index / segment.TileSize}
	hole.Hash = must(log.Hash(hole.Level, hole.N))
	clear(entries[hole.First():hole.End()])
	w := must(segment.NewWriter(archive.LogDir(s.history.Copy("replica0")), 0))
	must(w.Add(0, entries, merkle.Holes{hole}))
	s.check(w.Commit())
	s.loseMirrors()
	s.options.Sources.Locations = []string{s.history.Copy("replica0")}
	must(s.audit(t.Context())) // the runbook's first step
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp}
	s.recover()
	for _, n := range s.notices()[bought.Holder] {
		if slices.ContainsFunc(n.Moved, func(m notice.Moved) bool { return m.Range.Overlaps(bought.Range) }) {
			return
		}
	}
	t.Errorf("the buyer of %s is not told that it has lost them", bought.Range)
}
