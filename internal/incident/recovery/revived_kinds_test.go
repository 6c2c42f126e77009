package recovery_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A market is a revival with a block that is new to the registry.
type market struct {
	revival
	block     number.Range
	registrar *sig.PrivateKey
}

func (m market) log(op entry.Op, by ...*sig.PrivateKey) uint64 { return m.forge(m.signed(op, by...)) }

// heldBack signs a change whose stamp is lower than that of any later one.
func (m market) heldBack(op entry.Op, by ...*sig.PrivateKey) *entry.Change {
	change := m.signed(op, by...)
	m.check(m.in.Raw(entry.Seal(entry.Hash{})))
	return change
}

// enrol gives a new holder the keys of these names, and returns the index of that too.
func (m market) enrol(names ...string) (entry.HolderID, uint64) {
	op := &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "NEW-"+names[0]), LastResort: true}
	op.Setup = entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for _, name := range names {
		op.Setup.Contacts = append(op.Setup.Contacts, entry.Contact{Key: m.Key(name).Public(), Roles: entry.AllRoles})
	}
	change := m.signed(op, m.Key(names[0]), m.registrar)
	return change.ID(), m.forge(change)
}

// owner enrols a holder of the block.
func (m market) owner() entry.HolderID {
	id, _ := m.enrol("owner", "stale")
	m.log(&entry.AddNumbers{Range: m.block}, m.registrar)
	m.log(&entry.Transfer{From: entry.Pool, To: id, Range: m.block}, m.registrar, m.Key("owner"))
	return id
}

// ordered adds a quorum of the trustees to some signers.
func (m market) ordered(by ...*sig.PrivateKey) []*sig.PrivateKey {
	for i := range history.TrusteeQuorum {
		by = append(by, m.Key(history.Name("trustee", i)))
	}
	return by
}

func voiding(index uint64) ruling.Draft {
	return ruling.Draft{Void: []ruling.DraftVoid{{Index: &index}}}
}

// Version 8 of the rules takes no such order, so this revival is planted under version 7.
const orderForSeveralHolders = "a sale by a key that an order removed, which also names a voided holder"

// breakInUnderVersion7 is breakIn with a record such as 0.14.0 drafted. Two trustees have signed it, so the recovery keeps it.
func breakInUnderVersion7(t *testing.T) (_ *scene, in *intruder.Intruder, replica string) {
	s := generateWith(t, history.Options{Changes: history.MinChanges, Attack: history.Standard, Seed: 1, Rules: 7}).started()
	trustees := s.options.Signatures.AtHand
	s.draftAsEarlier(func(r *trust.Record) {
		r.Config.Rules = 7
		opened := must(s.history.TrueState()).Begin()
		rules.OpenEpoch(opened, r.Effect())
		r.StateRoot = opened.Root()
	})
	s.signApart(must(os.ReadFile(s.file(recovery.RecordFile))), 3, 4)
	s.options.Signatures.AtHand = trustees[:1]
	return breakInto(t, s)
}

// Each revived change has authority as logged, or seems to under the ruling, so only a whole replay without the ruling shows it.
var hiddenRevivals = map[string]func(market) (ruling ruling.Draft, revived []uint64){
	"false evidence that is logged twice": func(m market) (ruling.Draft, []uint64) {
		deed := entry.NewDocument([]byte("a false deed"))
		evidence := &entry.AddEvidence{Holder: m.owner(), Range: m.block, Document: deed.Hash()}
		first, second := m.log(evidence, m.Key("owner")), m.log(evidence, m.Key("owner"))
		m.in.Attach(first, deed)
		m.in.Attach(second, deed)
		return voiding(first), []uint64{second}
	},
	"a record's edit with a twin of a lower stamp": func(m market) (ruling.Draft, []uint64) {
		owner := m.owner()
		write := func(action entry.Code, value string) entry.Op {
			name := entry.Name{Kind: entry.KindAssignment, Range: m.block}
			return &entry.RecordOp{Action: action, Holder: owner, Name: name, Addresses: m.block, Fields: entry.Fields{}.With("descr", value)}
		}
		m.log(write(entry.CodeCreateRecord, "true"), m.Key("owner"))
		twin := m.heldBack(write(entry.CodeEditRecord, "false"), m.Key("owner"))
		return voiding(m.log(write(entry.CodeEditRecord, "false"), m.Key("owner"))), []uint64{m.forge(twin)}
	},
	"new numbers with a twin, and an allocation behind it": func(m market) (ruling.Draft, []uint64) {
		thief, _ := m.enrol("taker")
		twin := m.heldBack(&entry.AddNumbers{Range: m.block}, m.registrar)
		allocation := m.heldBack(&entry.Transfer{From: entry.Pool, To: thief, Range: m.block}, m.registrar, m.Key("taker"))
		return voiding(m.log(&entry.AddNumbers{Range: m.block}, m.registrar)), []uint64{m.forge(twin), m.forge(allocation)}
	},
	orderForSeveralHolders: func(m market) (ruling.Draft, []uint64) {
		owner := m.owner()
		other, enrolment := m.enrol("other")
		buyer, _ := m.enrol("buyer")
		bindings := []entry.Binding{{Holder: owner}, {Holder: owner, Key: m.Key("current").Public()}, {Holder: other, Key: m.Key("outsider").Public()}}
		slices.SortStableFunc(bindings, func(a, b entry.Binding) int { return slices.Compare(a.Holder[:], b.Holder[:]) })
		m.log(&entry.BindKeys{Bindings: bindings}, m.ordered()...)
		return voiding(enrolment), []uint64{m.log(&entry.Transfer{From: owner, To: buyer, Range: m.block}, m.Key("stale"), m.Key("buyer"), m.registrar)}
	},
	"a resale behind a sale that is an order no more": func(m market) (ruling.Draft, []uint64) {
		owner := m.owner()
		buyer, _ := m.enrol("buyer")
		thief, _ := m.enrol("taker")
		sale := m.heldBack(&entry.Transfer{From: owner, To: buyer, Range: m.block}, m.ordered(m.Key("owner"), m.Key("buyer"), m.registrar)...)
		resale := m.heldBack(&entry.Transfer{From: buyer, To: thief, Range: m.block}, m.Key("buyer"), m.Key("taker"), m.registrar)
		theft := ruling.DraftTheft{Key: m.Key("trustee0").Public(), From: new(m.forge(sale))}
		return ruling.Draft{Stolen: []ruling.DraftTheft{theft}}, []uint64{m.forge(resale)}
	},
}

func TestEveryKindOfRevivalIsListedFromWhereTheRulingBegins(t *testing.T) {
	testenv.Slow(t)
	for name, plant := range hiddenRevivals {
		t.Run(name, func(t *testing.T) {
			breaks := breakIn
			if name == orderForSeveralHolders {
				breaks = breakInUnderVersion7
			}
			s, in, _ := breaks(t)
			_, first := s.certified()
			s.check(in.Raw(slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, replay.ChunkSize)...))
			r := revival{scene: s, in: in, context: first.Chain.Current().Effect().Context}
			ruling, want := plant(market{r, must(number.Parse("240.0.0.0/24")), s.Key("first registrar")})
			s.save(in)
			s.options = s.attempt("second")
			s.options.Ruling, s.options.Irregular, s.purpose = &ruling, findings.Keep, audit.BeforeFence
			for _, how := range []string{"in one pass", "from its own progress"} {
				f := must(s.audit(t.Context())).Findings
				var got []uint64
				for _, c := range f.Revived {
					got = append(got, c.Index)
				}
				if !slices.Equal(got, want) || f.RevivedUntried || f.Refusal == nil || f.Refusal.Cause != findings.RevivedForgeries {
					t.Errorf("%s it lists %v and not %v, untried is %t, and the refusal is %v", how, got, want, f.RevivedUntried, f.Refusal)
				}
			}
		})
	}
}

func TestARecoveryReplaysWithoutItsRulingAgainOnlyIfTheLogHasGrown(t *testing.T) {
	testenv.Slow(t)
	for _, grows := range []bool{false, true} {
		t.Run(fmt.Sprint("grows ", grows), func(t *testing.T) {
			var r revival
			s := givenUp(t, func(planting revival) uint64 {
				r = planting
				return r.removeFormer()
			})
			s.options.Allowance = nil
			var searches atomic.Int32
			forged := r.in.Size()
			s.onLog(func(line string) {
				if strings.Contains(line, "looking for forgeries") && searches.Add(1) == 1 && grows {
					r.forge(r.signed(r.rename("forged"), r.former))
					s.save(r.in)
				}
			})
			if grows {
				s.wantRevived(forged)
			} else if s.recover(); searches.Load() != 1 {
				t.Errorf("it searches the same log %d times", searches.Load())
			}
		})
	}
}
