package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/recovery"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A revival is a log in which the victim's key takes a right away, and an intruder then uses that right.
type revival struct {
	*scene
	in *intruder.Intruder
	// context is that of the changes, and former a second contact of the victim.
	context entry.Hash
	former  *sig.PrivateKey
}

func (r revival) signed(op entry.Op, by ...*sig.PrivateKey) *entry.Change {
	change := &entry.Change{Context: r.context, Stamp: entry.Stamp{Seen: r.in.Size()}, Op: op}
	for _, key := range by {
		change.Sign(key)
	}
	return change
}

func (r revival) forge(change *entry.Change) (index uint64) {
	r.check(r.in.Raw(change.Bytes()))
	return r.in.Size() - 1
}

func (r revival) honestly(op entry.Op) uint64 {
	return must(r.in.Log(op, keys(r.Key(history.VictimKey)))).Index
}

func (r revival) removeFormer() uint64 {
	return r.honestly(&entry.RemoveContact{Holder: r.Probe.Holder, Key: r.former.Public()})
}

func (r revival) giveBack(block number.Range) *entry.Change {
	return r.signed(&entry.Transfer{From: r.Probe.Holder, To: entry.Pool, Range: block}, r.former, r.Key("first registrar"))
}

// Each returns the honest change that a ruling is to void, and the forgery that it kept out.
var revivals = map[string]func(revival) (honest, forged uint64){
	"a removed key": func(r revival) (uint64, uint64) {
		return r.removeFormer(), r.forge(r.signed(r.rename("forged"), r.former))
	},
	"a removed key that a forgery seems to add again": func(r revival) (uint64, uint64) {
		removal := r.removeFormer()
		r.in.AddMole(r.Probe.Holder, r.former.Public(), keys(r.Key("thief")))
		return removal, r.forge(r.signed(r.rename("forged"), r.former))
	},
	"a withdrawn offer": func(r revival) (uint64, uint64) {
		offer := r.giveBack(r.Probe.Stolen)
		return r.honestly(&entry.Withdraw{Holder: r.Probe.Holder, Transfer: offer.ID()}), r.forge(offer)
	},
	"numbers that were sold": func(r revival) (uint64, uint64) {
		sale := &entry.Transfer{From: r.Probe.Holder, To: entry.Pool, Range: r.Probe.Stolen}
		sold := must(r.in.Log(sale, keys(r.Key(history.VictimKey), r.Key("first registrar")))).Index
		return sold, r.forge(r.giveBack(r.Probe.Stolen))
	},
}

// ruleOver plants a revival, and rules the victim's key stolen from just before its honest change.
func ruleOver(t *testing.T, name string) (_ *scene, forged uint64) {
	s, in, _ := breakIn(t)
	_, first := s.certified()
	r := revival{s, in, first.Chain.Current().Effect().Context, s.Key("former")}
	r.honestly(&entry.AddContact{Holder: s.Probe.Holder, Contact: entry.Contact{Key: r.former.Public(), Roles: entry.AllRoles}})
	honest, forged := revivals[name](r)
	s.save(in)
	s.options = s.attempt("second")
	s.options.Ruling = &audit.Draft{Stolen: []audit.DraftTheft{{Key: s.Key(history.VictimKey).Public(), From: &honest}}}
	return s, forged
}

func (s *scene) wantRevived(forged uint64) {
	s.Helper()
	_, f := s.refused(audit.RevivedForgeries)
	if len(f.Revived) != 1 || f.Revived[0].Index != forged {
		s.Fatalf("want entry %d revived, got %+v", forged, f.Revived)
	}
}

func TestARulingRevivesNoForgeryUnseen(t *testing.T) {
	for name := range revivals {
		t.Run(name, func(t *testing.T) {
			s, forged := ruleOver(t, name)
			s.options.Irregular = audit.Keep // which is no decision on a forgery
			s.options.LastSealTime = time.Hour
			s.wantRevived(forged)
			s.options.Ruling.Void = []audit.DraftVoid{{Index: &forged}}
			s.recover()
			if c, _ := s.certified(); c.Quarantine.Find(forged) == nil {
				t.Error("the forgery stands")
			}
		})
	}
}

func TestAnIntruderWhoSlowsTheReplayRevivesNoRemovedKey(t *testing.T) {
	s, forged := ruleOver(t, "a removed key")
	s.options.LastSealTime = -1 // which is over before it begins
	s.wantRevived(forged)
}

func TestEachTrusteeMustAgreeToARevival(t *testing.T) {
	s, forged := ruleOver(t, "a removed key")
	s.wantRevived(forged)
	s.options.Ruling.Revive = []uint64{forged}
	trustees := s.options.Signatures.AtHand
	s.draft()
	record := must(trust.ParseRecord(must(os.ReadFile(filepath.Join(s.options.Dir, recovery.RecordFile)))))
	wrong := func(agreed ...uint64) []string {
		a := s.attempt("trustee").Auditor
		a.Learn(t.Context())
		a.Draft.Revive = agreed
		return a.FaultsOf(must(a.ExamineRecord(t.Context(), record)), record).Wrong
	}
	if faults := wrong(); !slices.ContainsFunc(faults, func(f string) bool { return strings.Contains(f, "--revive") }) {
		t.Errorf("a trustee who has not agreed finds: %q", faults)
	}
	if faults := wrong(forged); len(faults) > 0 {
		t.Errorf("a trustee who has agreed finds: %q", faults)
	}
	s.options.Signatures.AtHand = trustees
	f := s.recover().Findings
	if c, _ := s.certified(); c.Quarantine.Find(forged) != nil || len(f.Revived) != 1 {
		t.Errorf("it does not stand, or the findings do not say so: %+v", f.Revived)
	}
}
