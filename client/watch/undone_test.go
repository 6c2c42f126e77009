package watch

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestAnUndonePurchaseDoesNotExcuseATheftOfNumbersThatTheHolderKept(t *testing.T) {
	// A move is a transfer of the block between ALICE and another holder.
	type move struct {
		sale, unsigned, hidden bool
		undone                 verdict.Class
	}
	purchase, sale, voided := move{}, move{sale: true}, move{undone: verdict.Voided}
	for name, c := range map[string]struct {
		block string
		moves []move
	}{
		"bought again":                                     {"10.2.5.0/24", []move{voided, purchase}},
		"bought again, which is hidden":                    {"10.2.5.0/24", []move{voided, {hidden: true}}},
		"sold and bought back":                             {"10.1.5.0/24", []move{sale, voided, purchase}},
		"the sale before was undone":                       {"10.2.5.0/24", []move{{hidden: true}, {sale: true, undone: verdict.Voided}, {undone: verdict.Dependent}}},
		"the undone sale is hidden":                        {"10.2.5.0/24", []move{{hidden: true}, {sale: true, hidden: true, undone: verdict.Voided}, {undone: verdict.Dependent}}},
		"a forged gift":                                    {"10.1.5.0/24", []move{{unsigned: true, undone: verdict.Unauthorized}}},
		"a forged gift, and the purchase before is hidden": {"10.2.5.0/24", []move{{hidden: true}, {unsigned: true, undone: verdict.Unauthorized}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, alice, thief, _ := aliceAndThief(t)
			var verdicts []verdict.Verdict
			var hidden []uint64
			for _, m := range c.moves {
				op := &entry.Transfer{From: thief, To: alice, Range: servertest.Range(c.block)}
				if m.sale {
					op.From, op.To = alice, thief
				}
				signers := []string{"THIEF", "registrar", "ALICE"}
				if m.unsigned {
					signers = signers[:2]
				}
				index, logged := uint64(r.View().Tree.N), r.Change(op, signers...)
				applied := logged
				if m.undone != 0 {
					applied = r.Change(&entry.SetFields{Holder: thief, Fields: entry.Fields{}.With("name", "nothing")}, "THIEF")
					v := verdict.Verdict{Index: index, ID: logged.ID(), Class: m.undone, Fault: rules.Voided}
					if m.undone == verdict.Dependent {
						v.ReliedOn = []uint64{verdicts[0].Index}
					}
					verdicts = append(verdicts, v)
				}
				if m.hidden {
					hidden = append(hidden, index)
				}
				r.Forge(applied, logged)
			}
			w := newResumer(t, r, hidden...)
			w.recover(r, verdicts...)
			w.wantFlagged(stealUnnamed(r, alice, thief, c.block))
			if w.warned("does not list") {
				t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
			}
		})
	}
}
