package filter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

var (
	ownKeys   = []string{"one", "two", "three"}
	ownBlocks = []string{"10.1.0.0/16", "10.1.5.0/24"}
	traded    = servertest.Range("10.2.0.0/24")
)

// A watched is a true state, and one holder's filter beside it.
type watched struct {
	*Filter
	random *rand.Rand
	txn    *state.Txn
	epochs []rules.Epoch
	next   uint64
	logged []*entry.Change
}

func newWatched(t *testing.T, version, seed uint64) *watched {
	founding := trusttest.Founding(5, 4, 3)
	founding.Config.Rules = uint32(version)
	w := &watched{Filter: &Filter{Contacts: Unborn()}, random: rand.New(rand.NewPCG(version, seed)), txn: state.Empty().Begin(), next: 10}
	w.epochs = trusttest.Found(t, founding).Effects()
	rules.OpenEpoch(w.txn, w.epochs[0])
	setup := entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for _, name := range ownKeys {
		setup.Contacts = append(setup.Contacts, entry.Contact{Key: trusttest.Key(name).Public(), Roles: entry.AllRoles})
	}
	slices.SortFunc(setup.Contacts, func(a, b entry.Contact) int { return slices.Compare(a.Key[:], b.Key[:]) })
	w.log(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "ALICE"), Setup: setup}, "one", "registrar")
	w.log(&entry.AddNumbers{Range: servertest.Range(ownBlocks[0])}, "registrar")
	w.log(&entry.AddNumbers{Range: traded}, "registrar")
	w.log(&entry.Transfer{From: entry.Pool, To: w.Holder, Range: servertest.Range(ownBlocks[0])}, "one", "registrar")
	return w
}

// log applies a change that no leader has checked.
func (w *watched) log(op entry.Op, signers ...string) (*Mark, rules.Outcome, rules.Irregularity) {
	change := &entry.Change{Context: w.epochs[0].Context, Stamp: entry.Stamp{Seen: w.next + 1, Seq: 1}, Op: op}
	for _, name := range signers {
		change.Sign(trusttest.Key(name))
	}
	if op.Code() == entry.CodeEnrol {
		w.Holder = change.ID()
	}
	w.logged = append(w.logged, change)
	return w.apply(change)
}

func (w *watched) apply(change *entry.Change) (*Mark, rules.Outcome, rules.Irregularity) {
	w.next++
	m := w.Look(w.epochs, Read(w.next, change.Bytes()))
	if m != nil {
		w.Pass(m)
	}
	act := rules.NewAct(w.next, change.ID(), change, func(int) bool { return true })
	irregular := rules.Irregular(w.txn, act)
	return m, rules.Apply(w.txn, act), irregular
}

func pick[T any](w *watched, of ...T) T { return of[w.random.IntN(len(of))] }

func (w *watched) record(kind entry.Kind, action entry.Code, written entry.Fields) entry.Op {
	numbers := servertest.Range(pick(w, ownBlocks...))
	return &entry.RecordOp{Action: action, Holder: w.Holder, Name: entry.Name{Kind: kind, Range: numbers}, Addresses: numbers, Fields: written}
}

func field(name, value string) entry.Fields { return entry.NewFields(map[string]string{name: value}) }

// dailyWork is what the commands for assignments and descriptions draft.
func (w *watched) dailyWork() entry.Op {
	customer := entry.NewFields(map[string]string{"netname": "SHOP", "country": "NL", "status": "ASSIGNED PA"})
	ops := []entry.Op{
		w.record(entry.KindAssignment, entry.CodeCreateRecord, customer),
		w.record(entry.KindAssignment, entry.CodeEditRecord, field("country", "PT")),
		w.record(entry.KindAssignment, entry.CodeDeleteRecord, nil),
		w.record(entry.KindHolding, entry.CodeEditRecord, field("descr", "ours")),
		&entry.SetFields{Holder: w.Holder, Fields: field("remarks", "ours")},
	}
	if w.epochs[0].Version >= rules.MergeVersion {
		ops = append(ops, w.record(entry.KindHolding, entry.CodeCreateRecord, field("remarks", "ours").WithMergeFlag()))
	}
	return pick(w, ops...)
}

func (w *watched) rareWork() entry.Op {
	key, role := trusttest.Key(pick(w, ownKeys[1:]...)).Public(), pick(w, entry.RoleTransfer, entry.RoleManage)
	document := entry.Hash{1, byte(w.next)}
	written := pick(w, field("descr", "x"), field("country", pick(w, "NL", "US")), field("route-as64500", pick(w, "max-length 24", "max-length 24", "")))
	return pick(w,
		pick[entry.Op](w, &entry.Transfer{From: w.Holder, To: entry.Pool, Range: traded}, &entry.Transfer{From: entry.Pool, To: w.Holder, Range: traded}),
		w.record(entry.KindHolding, entry.CodeCreateRecord, written),
		w.record(entry.KindHolding, entry.CodeCreateRecord, written.WithMergeFlag()),
		w.record(entry.KindHolding, entry.CodeEditRecord, written),
		w.record(entry.KindHolding, entry.CodeDeleteRecord, nil),
		w.record(entry.KindAssignment, entry.CodeCreateRecord, field("status", "ALLOCATED PA")),
		entry.Op(&entry.SetFields{Holder: w.Holder, Fields: field(pick(w, "name", "handle", "e-mail", "abuse-mailbox", fields.OtherRegistry), fmt.Sprint("X", w.next))}),
		entry.Op(&entry.SetFields{Holder: w.Holder, Fields: field(routes.FieldThreshold, pick(w, "1", "2", "2"))}),
		pick[entry.Op](w,
			&entry.AddContact{Holder: w.Holder, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}},
			&entry.RemoveContact{Holder: w.Holder, Key: key},
			&entry.SetRole{Holder: w.Holder, Key: key, Role: pick(w, role, entry.RoleEdit), Grant: pick(w, true, false)},
			&entry.SetThreshold{Holder: w.Holder, Role: role, Need: pick[uint8](w, 1, 2)}),
		pick[entry.Op](w,
			&entry.SetDetails{Holder: w.Holder, Key: key, Details: document},
			&entry.Erase{Holder: w.Holder, Index: 11, Document: document},
			&entry.AddEvidence{Holder: w.Holder, Range: servertest.Range(ownBlocks[0]), Document: document},
			&entry.Withdraw{Holder: w.Holder, Transfer: document}),
	)
}

// guarded writes out what the state has of the holder's keys, details, fields, facts and evidence, and apart from those its routes.
func (w *watched) guarded() (own, routing string) {
	var ownLines, routingLines []string
	holder, _ := w.txn.Holder(w.Holder)
	public := holder.Fields.Map()
	delete(public, "remarks")
	ownLines = append(ownLines, fmt.Sprint(public, holder.Transfer.Need, holder.Manage.Need, w.txn.Holdings(servertest.Range(ownBlocks[0]), nil)))
	for _, name := range ownKeys {
		ownLines = append(ownLines, fmt.Sprint(w.txn.Contact(w.Holder, trusttest.Key(name).Public())))
	}
	for _, block := range ownBlocks {
		name := entry.Name{Kind: entry.KindHolding, Range: servertest.Range(block)}
		for piece := range w.txn.Record(name).Pieces(name) {
			for row := range piece.Cell.Open().Fields.Rows() {
				switch line := fmt.Sprintf("%s %s %s", block, row.Name, row.Value); {
				case len(row.Value) == 0:
				case fields.FactNamed(row.Name) != 0:
					ownLines = append(ownLines, line)
				case routes.IsField(string(row.Name)):
					routingLines = append(routingLines, line)
				}
			}
		}
	}
	return strings.Join(ownLines, "\n"), strings.Join(routingLines, "\n")
}

func eachHistory(t *testing.T, test func(t *testing.T, w *watched)) {
	for version := uint64(1); version <= rules.Version; version++ {
		t.Run(fmt.Sprint("rules ", version), func(t *testing.T) {
			for seed := range uint64(10) {
				test(t, newWatched(t, version, seed))
			}
		})
	}
}

// What must be marked is read from the rules' verdicts and from the state, and not from a list of operations.
func TestWhateverIsForgedOrIrregularOrAltersWhatIsGuardedIsMarked(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	met := map[string]int{}
	eachHistory(t, func(t *testing.T, w *watched) {
		for range 60 {
			op, signers := pick(w, w.rareWork, w.rareWork, w.dailyWork)(), pick(w, ownKeys, ownKeys[:1], ownKeys[1:2], []string{"one", "registrar"}, []string{"stranger"})
			own, routing := w.guarded()
			m, out, irregular := w.log(op, signers...)
			ownAfter, routingAfter := w.guarded()
			for why, holds := range map[string]bool{
				"is forged":                   slices.ContainsFunc(out.Shortfalls, func(s rules.Shortfall) bool { return s.Holder == w.Holder }),
				"lacks any party's authority": out.Fault == rules.NoAuthority,
				"is irregular":                irregular != rules.Regular,
				"alters what is guarded":      own != ownAfter,
				"erases a document":           op.Code() == entry.CodeErase,
				"alters routes":               routing != routingAfter,
			} {
				if !holds {
					continue
				}
				if met[why]++; m.Doubt == "" && (!m.Confirm || why == "is forged") {
					t.Errorf("%s, by %v, %s, and has the mark %q, %v", op, signers, why, m.Doubt, m.Confirm)
				}
			}
		}
	})
	if len(met) < 6 {
		t.Errorf("the histories have only %v", met)
	}
}

func TestAnHonestHistoryIsMarkedOnlyAtItsRareChanges(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	changes, marks := 0, 0
	eachHistory(t, func(t *testing.T, w *watched) {
		given := map[entry.Name]bool{}
		for i := range 40 {
			op, daily := w.dailyWork(), i%10 != 0
			if !daily {
				op = w.rareWork()
			}
			m, out, irregular := w.log(op, "one", "two", "three", "registrar")
			if out.Fault == rules.NoAuthority || irregular != rules.Regular { // the holder has locked itself out
				return
			}
			if changes++; m.Confirm {
				marks++
			}
			// Beside a status that the registry gave, a country is a fact.
			if record, ok := op.(*entry.RecordOp); ok && record.Name.Kind == entry.KindAssignment {
				written := record.Fields.Map()
				if given[record.Name] = given[record.Name] || written["status"] == "ALLOCATED PA"; given[record.Name] && written["country"] == "PT" {
					changes, marks, daily = changes-1, marks-1, false
				}
			}
			if m.Doubt != "" || m.Confirm && daily {
				t.Errorf("%s has the mark %q, %v", op, m.Doubt, m.Confirm)
			}
		}
	})
	if t.Logf("%d of %d changes are marked", marks, changes); changes < 2000 || marks*10 > changes {
		t.Error("want at least 2,000 changes, and at most a tenth marked")
	}
}

func TestWhateverIsLoggedAgainAndBearsOnWhatIsGuardedIsMarked(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	eachHistory(t, func(t *testing.T, w *watched) {
		for range 30 {
			w.log(pick(w, w.rareWork, w.dailyWork)(), "one", "two", "three", "registrar")
			old := pick(w, w.logged...)
			if !slices.Contains(old.Parties(), w.Holder) {
				continue
			}
			if m, _, _ := w.apply(old); m.Doubt == "" && !m.Confirm {
				t.Errorf("%s is logged again, and has no mark", old.Op)
			}
		}
	})
}
