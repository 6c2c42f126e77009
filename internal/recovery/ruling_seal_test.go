package recovery_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// Replicas know nothing of a draft ruling, so it has no bearing on whether their seals are true.
func TestADraftRulingMakesNoSealTrueOrFalse(t *testing.T) {
	for name, sealedFalsely := range map[string]bool{"true seal": false, "false seal": true} {
		t.Run(name, func(t *testing.T) {
			s, in, _ := breakIn(t)
			_, first := s.certified()
			victim := s.Key(history.VictimKey)
			voided := must(in.Log(s.rename("voided"), keys(victim)))
			// The holder never had these numbers, and the sealed state goes without the change.
			block := must(number.Parse("203.0.113.0/24"))
			change := &entry.Change{Context: first.Chain.Current().Effect().Context, Stamp: entry.Stamp{Seen: in.Size()}, Op: &entry.RecordOp{
				Action: entry.CodeCreateRecord, Holder: s.Probe.Holder, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block,
			}}
			change.Sign(victim)
			notHeld := in.Size()
			s.check(in.Raw(change.Bytes()))
			if sealedFalsely {
				hidden := must(in.Log(s.rename("only in the state"), keys(victim)))
				must(in.Seal())
				s.check(in.Rewind(hidden.Index))
			}
			s.save(in)

			s.options = s.attempt("trial")
			s.options.NoSeals = true // as in a recovery
			s.options.Ruling = &audit.Draft{Void: []audit.DraftVoid{{Index: &voided.Index}}}
			f := must(s.audit(t.Context())).Findings
			if last := f.Quarantine[len(f.Quarantine)-1]; last.Index != notHeld || last.Fault != rules.NotHeld {
				t.Fatalf("the last verdict is %+v", last)
			}
			if _, inDoubt := f.MayRestOnFalseSeal(f.Chain(), notHeld, rules.NotHeld); f.WrongSeal != sealedFalsely || inDoubt != sealedFalsely {
				t.Errorf("wrong_seal is %t, and the forgery is in doubt: %t", f.WrongSeal, inDoubt)
			}
		})
	}
}
