package watch

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
)

// deadSales return a sale of 10.1.5.0/24 that ALICE signed, and that the rules no longer take.
var deadSales = map[string]func(s *scene, signers ...string) *entry.Change{
	"bought back": func(s *scene, signers ...string) *entry.Change {
		sale := s.Change(s.sale("10.1.5.0/24"), signers...)
		s.save(sale)
		s.Do(s.purchase("10.1.5.0/24"), deal...)
		return sale
	},
	"withdrawn": func(s *scene, signers ...string) *entry.Change {
		sale := s.Change(s.sale("10.1.5.0/24"), signers...)
		s.Do(&entry.Withdraw{Holder: s.alice, Transfer: sale.ID()}, signers...)
		return sale
	},
	"postdated and withdrawn": func(s *scene, signers ...string) *entry.Change {
		sale := s.stamped(entry.Stamp{Seen: 5 * segment.TileSize}, s.sale("10.1.5.0/24"), signers...)
		s.Do(&entry.Withdraw{Holder: s.alice, Transfer: sale.ID()}, signers...)
		s.Pad(6 * segment.TileSize)
		return sale
	},
	"bought back by an older order": func(s *scene, signers ...string) *entry.Change {
		back := s.Change(s.purchase("10.1.5.0/24"), trustees...)
		s.editBy("ALICE")
		sale := s.Change(s.sale("10.1.5.0/24"), signers...)
		s.save(sale)
		s.save(back)
		return sale
	},
	"signed before a recovery": func(s *scene, signers ...string) *entry.Change {
		sale := s.Change(s.sale("10.1.5.0/24"), signers...)
		s.recover()
		return sale
	},
}

func TestASaleThatCanNoLongerApplyIsFlaggedAndItsNumbersFollowed(t *testing.T) {
	for name, kill := range deadSales {
		for kind, signers := range map[string][]string{"own": deal, "ordered": append([]string{"ALICE"}, trustees...)} {
			for _, when := range []string{"read", "before the position", "before the first run"} {
				t.Run(name+"/"+kind+"/"+when, func(t *testing.T) {
					t.Parallel()
					s := newScene(t)
					sale := kill(s, signers...)
					switch when {
					case "before the position":
						s.events()
					case "before the first run":
						s.startAfresh()
					}
					s.Forge(s.Change(sale.Op, "ALICE", "THIEF"), sale)
					resale := s.resell("10.1.5.0/24")
					events := s.events()
					sold, resold := events[len(events)-2], events[len(events)-1]
					if sold.ID != sale.ID() || !sold.Confirm || sold.Foreign != (name == "signed before a recovery") || resold.ID != resale || !resold.Foreign || !resold.Flagged() {
						t.Errorf("it printed %v", events)
					}
				})
			}
		}
	}
}

// The rules refuse such a sale, since the order's stamp outranks it. The watch leaves that to the holder.
func TestAResaleThatWasDraftedWithAnOrderedPurchaseIsToConfirm(t *testing.T) {
	s := newScene(t)
	purchase := s.Change(s.purchase("10.2.5.0/24"), append([]string{"ALICE", "THIEF"}, trustees...)...)
	sale := s.stamped(entry.Stamp{Seq: 1}, s.sale("10.2.5.0/25"), deal...)
	s.save(purchase)
	s.log(sale)
	s.want("flagged", Event.Flagged, []entry.ID{purchase.ID(), sale.ID(), s.resell("10.2.5.0/25")})
}

func TestAnOrderThatTheHolderSignedTooIsNotForeignThoughItWithdrewIt(t *testing.T) {
	s := newScene(t)
	order := s.Change(s.sale("10.1.5.0/24"), append([]string{"ALICE"}, trustees...)...)
	s.Do(&entry.Withdraw{Holder: s.alice, Transfer: order.ID()}, "ALICE")
	s.Do(order.Op, deal...)
	s.Do(s.purchase("10.1.5.0/24"), deal...)
	s.wantForeign()
	s.save(order)
	if e := s.wantForeign()[0]; !e.Order || !e.Confirm {
		t.Errorf("the order is %v", e)
	}
}

func TestAnHonestSaleIsToConfirmAndNotForeign(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("clerk", entry.RoleTransfer), "ALICE")
	s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
	s.wantForeign()
	// They are drafted together, and one sells numbers that are yet to be bought.
	var drafts []*entry.Change
	for i, op := range []*entry.Transfer{s.sale("10.1.0.0/22"), s.purchase("10.1.1.0/24"), s.sale("10.1.1.0/25"), s.purchase("10.2.5.0/24"), s.sale("10.2.5.0/24")} {
		drafts = append(drafts, s.stamped(entry.Stamp{Seq: uint64(i)}, op, "ALICE", "clerk", "THIEF", "registrar"))
	}
	for _, change := range drafts {
		s.save(change)
		events := s.wantForeign()
		if len(events) != 1 || !events[0].Confirm || !events[0].Flagged() || len(s.warnings) > 0 {
			t.Errorf("it printed %v, and warned %q", events, s.warnings)
		}
	}
}

func TestASaleByAContactThatCannotSellIsForeign(t *testing.T) {
	// Each gives ALICE a key that cannot sell alone, and returns the change that would let it.
	for name, weaken := range map[string]func(*scene) entry.Op{
		"edit only": func(s *scene) entry.Op {
			s.Do(s.add("clerk", entry.RoleEdit), "ALICE")
			return &entry.SetRole{Holder: s.alice, Key: key("clerk"), Role: entry.RoleTransfer, Grant: true}
		},
		"one of two": func(s *scene) entry.Op {
			s.Do(s.add("clerk", entry.RoleTransfer), "ALICE")
			s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
			return s.need(entry.RoleTransfer, 1)
		},
	} {
		for _, when := range []string{"read", "before the position", "the list is altered", "the list is altered, and the position has fingerprints"} {
			t.Run(name+"/"+when, func(t *testing.T) {
				t.Parallel()
				s := newScene(t)
				strengthen := weaken(s)
				if when != "read" {
					s.wantForeign()
				}
				if strings.HasSuffix(when, "fingerprints") {
					s.position.Keys = s.fingerprints()
				}
				if strings.HasPrefix(when, "the list is altered") {
					s.Forge(s.Change(strengthen, "ALICE"), s.Change(&entry.Withdraw{Holder: s.thief}, "THIEF"))
					s.wantForeign()
				}
				events := s.wantForeign(s.log(s.Change(s.sale("10.1.5.0/24"), "clerk", "THIEF", "registrar")), s.resell("10.1.5.0/24"))
				if resale := events[len(events)-1]; resale.Reason != "another-holder" {
					t.Errorf("the resale is %v", resale)
				}
			})
		}
	}
}

// A position with no keys believes the list, so the sale is not foreign. It is put to the holder all the same.
func TestASaleUnderAFalseThresholdThatIsBelievedIsStillFlagged(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("clerk", entry.RoleTransfer), "ALICE")
	s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
	s.events()
	s.position.Keys = ""
	sale := s.Change(s.sale("10.1.5.0/24"), "clerk", "THIEF", "registrar")
	s.Forge(s.Change(s.need(entry.RoleTransfer, 1), "ALICE"), sale)
	s.want("flagged", Event.Flagged, []entry.ID{sale.ID(), s.resell("10.1.5.0/24")})
	s.wantWarning("the position has no keys")
}

func TestAnOrderIsMarkedAsOne(t *testing.T) {
	s := newScene(t)
	order := s.Do(s.sale("10.1.5.0/24"), append(trustees, "THIEF", "registrar")...)
	if e := s.wantForeign(order)[0]; !e.Order || !e.Confirm || !strings.Contains(e.String(), "ORDER") || strings.Contains(e.String(), "any contact") || s.position.Next != s.size() {
		t.Errorf("it printed %v, and stopped at %s", e, s.position)
	}
	setup := entry.Setup{Contacts: []entry.Contact{s.add("BOB", entry.AllRoles).Contact}, TransferThreshold: 1, ManageThreshold: 1}
	bob := s.Do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "BOB"), Setup: setup}, "BOB", "registrar")
	s.name = "BOB"
	s.startAfresh()
	refused := s.log(s.Change(&entry.Transfer{From: bob, To: s.thief, Range: block("10.9.0.0/24")}, trustees...))
	if e := s.wantForeign(refused)[0]; e.Order {
		t.Errorf("a holder that refused the trustees is shown %v", e)
	}
}

func TestAResumedWatchSeesATheftThatDoesNotNameTheHolder(t *testing.T) {
	s := newScene(t)
	s.wantForeign(s.stealUnnamed("10.1.5.0/24"))
	s.wantForeign() // the numbers outlast a run that sees nothing
	s.wantForeign(s.resell("10.1.5.0/24"))
	s.Do(s.purchase("10.2.5.0/24"), deal...)
	s.wantForeign()
	s.wantForeign(s.stealUnnamed("10.2.5.0/24"))
}

func TestSoldNumbersAreWatchedUntilTheyAreDropped(t *testing.T) {
	s := newScene(t)
	s.Do(s.sale("10.1.5.0/24"), deal...)
	s.wantForeign()
	if e := s.wantForeign(s.resell("10.1.5.0/24"))[0]; e.Reason != "sold-numbers" || !e.Flagged() || !strings.Contains(e.String(), "--drop 10.1.5.0/24") {
		t.Errorf("the resale is %v", e)
	}
	daily := s.log(s.Change(&entry.AddEvidence{Holder: s.thief, Range: block("10.1.5.0/24"), Document: entry.Hash{1}}, "THIEF"))
	if e := s.wantForeign(daily)[0]; e.Flagged() {
		t.Errorf("the buyer's daily work is flagged: %v", e)
	}
	s.options.Drop = []number.Range{block("10.0.0.0/8")} // which takes none that ALICE still holds
	s.resell("10.1.5.0/24")
	s.wantForeign(s.resell("10.1.6.0/24"))
	s.resell("10.1.5.0/24")
	s.wantForeign()
}

func TestAWatchOfTheWholeLogSeesAForgeryOnNumbersThatWereSoldAfterIt(t *testing.T) {
	s := newScene(t)
	forged := s.log(s.Change(&entry.Transfer{From: entry.Pool, To: s.thief, Range: block("10.1.5.0/24")}, "THIEF", "registrar"))
	s.Do(s.sale("10.1.5.0/24"), deal...)
	stopped := s.position
	for _, s.position = range []Position{{Next: stopped.Next}, stopped, {Next: 1}} {
		s.wantForeign(forged)
	}
}

func TestAWatchOfThePoolAccusesNoBuyerAndFollowsNumbersThatAreAdded(t *testing.T) {
	for name, from := range map[string]Position{"from now": {}, "from the start": {Next: 1}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.name, s.position = "POOL", from
			s.wantForeign()
			s.Do(&entry.AddNumbers{Range: block("192.0.2.0/24")}, "registrar")
			s.Do(&entry.Transfer{From: entry.Pool, To: s.alice, Range: block("192.0.2.128/25")}, "ALICE", "registrar")
			s.Do(s.sale("192.0.2.128/25"), deal...)
			if events := s.wantForeign(s.resell("192.0.2.0/25")); len(events) != 3 || !events[1].Confirm {
				t.Errorf("it printed %v", events)
			}
			s.Do(&entry.Transfer{From: s.thief, To: entry.Pool, Range: block("192.0.2.128/25")}, "THIEF", "registrar")
			s.wantForeign(s.resell("192.0.2.128/25"))
		})
	}
}

func TestARecoveryThatGivesUpEntriesTakesBackOnlyTheSalesAmongThem(t *testing.T) {
	for _, name := range []string{"ALICE", "POOL"} {
		for _, loss := range []string{"cut", "hole"} {
			t.Run(name+"/"+loss, func(t *testing.T) {
				t.Parallel()
				s := newScene(t)
				s.name = name
				s.startAfresh()
				sell := func(r *servertest.Registry, numbers string) {
					op := s.sale(numbers)
					if name == "POOL" {
						op.From = entry.Pool
					}
					r.Do(op, deal...)
				}
				kept, lost := "10.1.4.0/24", "10.1.5.0/24"
				if name == "POOL" {
					kept, lost = "10.9.4.0/24", "10.9.5.0/24"
				}
				sell(s.Registry, kept)
				if loss == "cut" {
					branch := s.Clone()
					sell(branch, lost)
					s.runOn(branch)
					s.recover(givingUp(branch))
				} else {
					s.Pad(int(8 - s.size()%4))
					first := s.size()
					sell(s.Registry, lost)
					s.events()
					hash, err := s.mirror.Hash(1, first/2)
					logtest.Must(t, err)
					s.recover(func(record *trust.Record) { record.Lost = []trust.Hole{{First: first, End: first + 2, Hash: hash}} })
				}
				s.events()
				workOn := func(numbers string) entry.ID {
					return s.log(s.Change(&entry.AddEvidence{Holder: s.thief, Range: block(numbers), Document: entry.Hash{1}}, "THIEF"))
				}
				workOn(kept)
				s.want("flagged", Event.Flagged, []entry.ID{workOn(lost)})
			})
		}
	}
}
