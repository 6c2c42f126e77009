package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

const taken = "10.1.5.0/24"

// forgeSale logs a sale with these signers, and gives it the effect of one that ALICE and its clerk signed.
func (s *scene) forgeSale(signers ...string) entry.ID {
	forged := s.Change(s.sale(taken), signers...)
	s.Forge(s.Change(s.sale(taken), "ALICE", "clerk", "THIEF", "registrar"), forged)
	return forged.ID()
}

func TestAFirstWatchReportsNumbersStolenBeforeIt(t *testing.T) {
	for name, steal := range map[string]func(s *scene) entry.ID{
		"by a stranger": func(s *scene) entry.ID { return s.forgeSale("THIEF") },
		"by a removed key": func(s *scene) entry.ID {
			s.Do(s.remove("clerk"), "ALICE")
			return s.forgeSale("clerk", "THIEF")
		},
		"by one seller of two": func(s *scene) entry.ID {
			s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
			return s.forgeSale(deal...)
		},
		"by one key where two are demanded": func(s *scene) entry.ID {
			s.Do(s.demand("2"), "ALICE", "clerk")
			return s.forgeSale(deal...)
		},
		"by a sale from before a recovery": func(s *scene) entry.ID {
			old := s.Change(s.sale(taken), deal...)
			s.recover()
			s.Forge(s.Change(s.sale(taken), deal...), old)
			return old.ID()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.Do(s.add("clerk", entry.AllRoles), "ALICE")
			theft := steal(s)
			s.position = Position{}
			s.wantForeign(theft)
			s.wantForeign(s.resell(taken))
			s.options.Relist = true
			s.wantForeign()
		})
	}
}

func TestAFirstWatchFollowsNumbersThatLeftWithoutTheHoldersName(t *testing.T) {
	s := newScene(t)
	theft, resale := s.stealUnnamed(taken), s.resell(taken)
	s.position = Position{}
	s.wantForeign(theft, resale)

	s = newScene(t)
	s.Forge(s.Change(s.sale(taken), deal...), s.Change(&entry.Withdraw{Holder: s.thief}, "THIEF"))
	s.startAfresh()
	s.wantForeign(s.resell(taken))
}

func TestAFirstWatchTakesNoHonestSaleForATheft(t *testing.T) {
	testenv.Slow(t)
	for name, sell := range map[string]func(s *scene){
		"by a key that was removed later": func(s *scene) {
			s.Do(s.sale(taken), deal...)
			s.Do(s.remove("ALICE"), "clerk")
		},
		"before the thresholds rose": func(s *scene) {
			s.Do(s.sale(taken), deal...)
			s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
			s.Do(s.demand("2"), "ALICE", "clerk")
		},
		"by a later key": func(s *scene) { s.Do(s.sale(taken), "clerk", "THIEF", "registrar") },
		"by an order":    func(s *scene) { s.Do(s.sale(taken), append([]string{"THIEF", "registrar"}, trustees...)...) },
		"twice": func(s *scene) {
			s.Do(s.sale(taken), deal...)
			s.Do(s.purchase(taken), deal...)
			s.Do(s.sale(taken), deal...)
		},
		"that a recovery kept": func(s *scene) {
			s.forgeSale("THIEF")
			s.recover()
		},
		"after a purchase that was undone": func(s *scene) {
			s.Do(s.sale(taken), deal...)
			s.void(s.log(s.Change(s.purchase(taken), deal...)))
			s.recover()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.Do(s.add("clerk", entry.AllRoles), "ALICE")
			sell(s)
			s.Do(&entry.Transfer{From: s.thief, To: s.fence, Range: block("10.1.5.0/25")}, "THIEF", "FENCE", "registrar")
			for _, s.name = range []string{"POOL", "FENCE", "ALICE"} {
				s.position = Position{}
				s.wantForeign()
			}
			s.resell("10.1.5.128/25")
			s.wantForeign()
		})
	}
}

func TestAnEarlierTheftIsReportedUntilItIsTaken(t *testing.T) {
	s := newScene(t)
	theft, down := s.forgeSale("THIEF"), errors.New("the pager is down")
	s.position = Position{}
	if err := s.follow(func(Event) error { return down }); !errors.Is(err, down) {
		logtest.Must(t, err)
		t.Fatal("nothing was reported")
	}
	s.options.Drop = []number.Range{block(taken)}
	s.wantForeign(theft)
	s.resell(taken)
	s.wantForeign()
}

func TestAFirstWatchKeepsItsNumbersThroughALongLog(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	// A read stops short once it has kept 16 MiB, at the end of a run of 4,096 entries.
	var batch []server.Submission
	for i := range 4200 {
		name := entry.Name{Kind: entry.KindAssignment, Range: block(fmt.Sprintf("10.1.%d.%d/29", 100+i/32, i%32*8))}
		op := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.alice, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("descr", strings.Repeat("x", 5000))}
		batch = append(batch, server.Submission{Change: s.Change(op, "ALICE")})
	}
	s.Submit(t.Context(), batch)
	theft, resale := s.stealUnnamed(taken), s.resell(taken)
	s.position = Position{}
	s.wantForeign(theft, resale)
}

func TestAFirstWatchReportsASecondTheftInAnothersName(t *testing.T) {
	for name, firstTheft := range map[string]func(s *scene){
		"in the holder's name": func(s *scene) { s.void(s.log(s.Change(s.sale(taken), "THIEF"))) },
		"in another's name":    func(s *scene) { s.void(s.resell(taken)) },
		"that fell in part": func(s *scene) {
			s.void(s.log(s.Change(s.sale("10.1.4.0/23"), "THIEF")))
			s.verdicts[0].Class, s.verdicts[0].Fault, s.verdicts[0].ReliedOn = verdict.Dependent, rules.NotHeld, []uint64{1}
			s.verdicts[0].Skipped = []number.Range{block(taken)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			firstTheft(s)
			s.recover()
			theft := s.stealUnnamed(taken)
			if len(s.verdicts[0].Skipped) > 0 {
				s.resell("10.1.4.0/24") // this half was sold
			}
			s.position = Position{}
			s.wantForeign(theft)
		})
	}
}

// A stolen key signs like its owner, so only the holder can tell such a sale from its own.
func TestAFirstWatchPutsEachEarlierSaleToTheHolder(t *testing.T) {
	s := newScene(t)
	sell := func(numbers string) entry.ID { return s.save(s.Change(s.sale(numbers), deal...)) }
	kept := sell("10.1.4.0/24")
	s.void(s.log(s.Change(s.sale("10.1.6.0/24"), deal...)))
	s.recover()
	unjudged := sell(taken)
	s.position = Position{}
	s.want("sales to confirm", func(e Event) bool { return e.Flagged() && !e.Foreign }, []entry.ID{kept, unjudged})
	s.want("sales told twice", Event.Flagged, nil)
}
