package watch

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"unicode"

	"meridian.example/cadastre/client/watch/internal/feed"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// rob logs a theft of 10.1.5.0/24 and its resale, which the next recovery sets aside.
func (s *scene) rob() (theft, resale entry.ID) {
	theft = s.void(s.log(s.Change(s.sale("10.1.5.0/24"), deal...)))
	resale = s.void(s.resell("10.1.5.0/24"))
	v := &s.verdicts[len(s.verdicts)-1]
	v.Class, v.Fault, v.ReliedOn = verdict.Dependent, rules.NotHeld, []uint64{v.Index - 2}
	return theft, resale
}

func TestARecoveryRevisesWhatNamesTheHolderOrTouchesItsNumbersOnce(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		s.void(s.resell("10.2.5.0/24"))
		theft, resale := s.rob()
		s.editBy("ALICE")
		s.events()
		s.recover()
		events := s.wantRevised(theft, resale)
		if e := events[2]; !events[0].Recovery || e.Standing != history.SetAside || len(e.Causes) != 1 || e.Causes[0].ID != theft || !strings.Contains(e.String(), "QUARANTINED") {
			t.Errorf("it printed %v", events)
		}
		s.wantRevised()
		later := s.void(s.editBy("ALICE"))
		s.recover()
		s.wantRevised(later)
	})
}

func TestARulingThatReachesBackRepeatsNoRevision(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		theft, resale := s.rob()
		partial := s.void(s.log(s.Change(s.sale("10.1.8.0/23"), deal...)))
		s.verdicts[2].Skipped = []number.Range{block("10.1.8.0/24")}
		all := s.verdicts
		reachBack := func(record *trust.Record) { record.Ruling.Void = []rules.Void{{Index: all[0].Index, ID: theft}} }
		s.verdicts = all[1:]
		s.recover()
		s.wantRevised(resale, partial)
		s.verdicts = all
		s.recover(reachBack)
		s.wantRevised(theft)
		s.verdicts[2].Skipped = nil // more of it is undone, which is news
		s.recover(reachBack)
		s.wantRevised(partial)
	})
}

func TestAPositionDoesNotPassARecoveryWithoutItsVerdicts(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		theft, resale := s.rob()
		s.events()
		s.recover()
		s.editBy("ALICE")
		s.mirror.verdicts.Clear()
		before := s.position.Next
		err := s.follow(func(e Event) error { return fmt.Errorf("it printed %v", e) })
		if err == nil || !strings.Contains(err.Error(), "is not known yet") || s.position.Next != before {
			t.Errorf("it stopped at %s: %v", s.position, err)
		}
		s.mirror.verdicts.Store(s.verdicts.Root(), s.verdicts)
		s.wantRevised(theft, resale)
	})
}

func TestARunningWatchAsksAgainForVerdictsThatAreNotReady(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	_, resale := s.rob()
	s.recover()
	var refusals atomic.Int64
	s.options.Once, s.options.Mirrors = false, []string{proxy(t, s.options.Mirrors[0], func(w http.ResponseWriter, q *http.Request) bool {
		if strings.Contains(q.URL.Path, "/quarantine/") {
			t.Error("it asked for the whole list")
		}
		busy := strings.HasPrefix(q.URL.Path, setaside.Path) && refusals.Add(1) <= 2
		if busy {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return busy
	})}
	enough := errors.New("enough")
	err := s.follow(func(e Event) error {
		if e.Revised && e.ID == resale {
			return enough
		}
		return nil
	})
	if !errors.Is(err, enough) {
		t.Error(err)
	}
}

func TestNoNodeCanHideAVerdict(t *testing.T) {
	s := newScene(t)
	theft, resale := s.rob()
	for range 40 { // so that the index has parts to leave closed
		s.void(s.resell("10.3.0.0/24"))
	}
	s.events()
	s.recover()
	stopped, honest := s.position, s.options.Mirrors[0]
	for name, lie := range map[string]*strings.Replacer{
		"another holder's": strings.NewReplacer(s.alice.String(), entry.HolderID{}.String()),
		"other numbers'":   strings.NewReplacer("10.1.0.0", "10.200.0.0"),
		"none so early":    strings.NewReplacer("from=0", "from=9999"),
		"another entry's":  strings.NewReplacer(fmt.Sprint("indexes=", s.verdicts[0].Index), fmt.Sprint("indexes=", s.verdicts[0].Index+1)),
	} {
		t.Log(name)
		s.position = stopped
		s.options.Mirrors = []string{proxy(t, honest, func(_ http.ResponseWriter, q *http.Request) bool {
			q.URL.RawQuery = lie.Replace(q.URL.RawQuery)
			return false
		}), honest}
		s.wantRevised(theft, resale)
	}
}

// flood logs n forgeries of some numbers at once, which the next recovery sets aside.
func (s *scene) flood(n int, numbers string) {
	change := s.Change(&entry.Transfer{From: s.thief, To: s.fence, Range: block(numbers)})
	for i := range uint64(n) {
		s.verdicts = append(s.verdicts, verdict.Verdict{Index: s.size() + i, ID: change.ID(), Class: verdict.Unauthorized, Fault: rules.Unsigned})
	}
	s.PadWith(n+1, change.Bytes())
}

func TestAFloodCostsAnUnaffectedMemberKilobytes(t *testing.T) {
	s := newScene(t)
	s.flood(20_000, "10.2.0.0/16")
	s.startAfresh()
	s.recover()
	var sent atomic.Int64
	honest := s.options.Mirrors[0]
	s.options.Mirrors = []string{proxy(t, honest, func(w http.ResponseWriter, q *http.Request) bool {
		reply, err := http.Get(honest + q.URL.RequestURI()) //nolint:noctx // the test's own server
		if err == nil {
			defer reply.Body.Close()
			w.WriteHeader(reply.StatusCode)
			n, _ := io.Copy(w, reply.Body)
			sent.Add(n)
		}
		return true
	})}
	if events := s.wantRevised(); len(events) != 1 || sent.Load() > 100_000 {
		t.Errorf("it was sent %d bytes, and printed %v", sent.Load(), events)
	}
}

func TestAFloodOfWideChangesIsListedInPartAndHidesNoneOfTheHoldersOwn(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		s.flood(feed.MaxOthers+100, "0.0.0.0/0")
		theft, _ := s.rob()
		s.startAfresh()
		s.recover()
		if events := s.events(); !events[0].More || len(events) != 2+feed.MaxOthers || events[len(events)-1].ID != theft {
			t.Errorf("it printed %d events, from %v to %v", len(events), events[0], events[len(events)-1])
		}
	})
}

func TestTheCausesOfOtherHoldersChangesAreTracedOnlySoFar(t *testing.T) {
	const wide, causesOfEach = 40, 50
	s := newScene(t)
	s.flood(wide*causesOfEach, "10.2.0.0/16")
	s.flood(wide, "0.0.0.0/0")
	for i, cause := range s.verdicts[:wide*causesOfEach] {
		v := &s.verdicts[wide*causesOfEach+i/causesOfEach]
		v.Class, v.Fault, v.ReliedOn = verdict.Dependent, rules.NotHeld, append(v.ReliedOn, cause.Index)
	}
	own := s.void(s.editBy("intruder"))
	v := &s.verdicts[len(s.verdicts)-1]
	v.Class, v.ReliedOn = verdict.Dependent, []uint64{s.verdicts[wide*causesOfEach-1].Index}
	s.startAfresh()
	s.recover()
	events, causes := s.events(), 0
	for _, e := range events[:len(events)-1] {
		causes += len(e.Causes)
	}
	if last := events[len(events)-1]; len(events) != wide+2 || causes == 0 || causes > feed.MaxOthersCauses || last.ID != own || len(last.Causes) != 1 {
		t.Errorf("it printed %d events with %d causes, and then %v", len(events)-1, causes, last)
	}
}

func TestTheVerdictsOfARecoveryThatWasOvertakenComeFromTheNext(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		theft, resale := s.rob()
		s.events()
		s.recover()
		s.mirror.verdicts.Clear()
		later := s.void(s.editBy("ALICE"))
		s.recover()
		s.wantRevised(theft, resale, later)
	})
}

func TestAResumedWatchRevisesARecordFromBeforeAPurchase(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		numbers := block("10.2.5.0/24")
		record := s.void(s.Do(&entry.RecordOp{
			Action: entry.CodeCreateRecord, Holder: s.thief, Name: entry.Name{Kind: entry.KindAssignment, Range: numbers}, Addresses: numbers,
			Fields: entry.Fields{}.With("netname", "OLD"),
		}, "THIEF"))
		s.Do(s.purchase("10.2.5.0/24"), deal...)
		s.wantForeign()
		s.recover()
		s.wantRevised(record)
	})
}

func TestNoUndoneTransferExcusesTheNextTheft(t *testing.T) {
	// s is a sale and p a purchase. A capital is one that the recovery sets aside.
	for numbers, histories := range map[string][]string{"10.1.5.0/24": {"", "S", "SS", "SP", "P", "Sp", "spP"}, "10.2.5.0/24": {"Pp", "pP", "pS", "pSP"}} {
		for _, moves := range histories {
			for _, when := range []string{"read", "before the position", "before the first run"} {
				t.Run(moves+"/"+when, func(t *testing.T) {
					t.Parallel()
					s := newScene(t)
					for _, move := range moves {
						op := map[rune]*entry.Transfer{'s': s.sale(numbers), 'p': s.purchase(numbers)}[unicode.ToLower(move)]
						if id := s.save(s.Change(op, deal...)); unicode.IsUpper(move) {
							s.void(id)
						}
					}
					switch when {
					case "before the position":
						s.events()
					case "before the first run":
						s.startAfresh()
					}
					s.recover()
					// The state loses the block, and the log shows that only after a run has passed the recovery.
					s.Forge(s.Change(s.sale(numbers), "ALICE", "THIEF"), s.Change(&entry.Withdraw{Holder: s.thief}, "THIEF"))
					s.wantForeign()
					if e := s.wantForeign(s.stealUnnamed(numbers))[0]; e.Reason != "another-holder" {
						t.Errorf("the theft is %v", e)
					}
					s.wantForeign(s.resell(numbers))
				})
			}
		}
	}
}

func TestARunningWatchFlagsATheftOfNumbersWhoseSaleItSawUndone(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		s.void(s.Do(s.add("intruder", entry.AllRoles), "ALICE"))
		sale := s.void(s.log(s.Change(s.sale("10.1.5.0/24"), "intruder", "THIEF", "registrar")))
		var want, foreign []entry.ID
		enough := errors.New("enough")
		s.options.Once = false
		err := s.follow(func(e Event) error {
			if e.ID == sale && !e.Revised {
				s.recover()
				want = []entry.ID{s.editBy("intruder"), s.stealUnnamed("10.1.5.0/24"), s.editBy("ALICE")}
			} else if e.Foreign && e.Reason != "sold-numbers" {
				foreign = append(foreign, e.ID)
			} else if want != nil && e.ID == want[2] {
				return enough
			}
			return nil
		})
		if !errors.Is(err, enough) || !slices.Equal(foreign, want[:2]) {
			t.Errorf("foreign are %v, want %v: %v", foreign, want[:2], err)
		}
	})
}

func TestAKeyThatStemsFromABelievedOneFallsWithIt(t *testing.T) {
	s := newScene(t)
	s.void(s.Do(s.add("first", entry.AllRoles), "ALICE"))
	s.startAfresh()
	s.void(s.Do(s.add("second", entry.AllRoles), "first"))
	s.wantForeign()
	s.recover()
	s.editBy("ALICE")
	s.wantForeign(s.editBy("first"), s.editBy("second"))
}

func TestASaleThatARecoveryKeepsStaysASale(t *testing.T) {
	s := newScene(t)
	s.Do(s.sale("10.1.5.0/24"), deal...)
	s.void(s.resell("10.9.0.0/24"))
	s.recover()
	s.wantRevised()
	if e := s.wantForeign(s.resell("10.1.5.0/24"))[0]; e.Reason != "sold-numbers" || len(s.warnings) > 0 {
		t.Errorf("it printed %v, and warned %q", e, s.warnings)
	}
}

func TestARecoveryLeavesTheKeysThatItKept(t *testing.T) {
	for _, when := range []string{"read", "from the start", "before the first run"} {
		t.Run(when, func(t *testing.T) {
			inBothKinds(t, func(t *testing.T, s *scene) {
				s.Do(s.add("clerk", entry.AllRoles), "ALICE")
				s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
				s.void(s.Do(s.add("intruder", entry.AllRoles), "ALICE"))
				s.void(s.Do(s.add("cascaded", entry.AllRoles), "intruder"))
				s.void(s.Do(s.remove("clerk"), "intruder"))
				s.void(s.Do(s.need(entry.RoleTransfer, 1), "intruder"))
				switch when {
				case "from the start":
					s.position = Position{Next: 1}
				case "before the first run":
					s.startAfresh()
				}
				s.wantForeign()
				s.recover()
				s.editBy("ALICE")
				foreign := []entry.ID{s.editBy("intruder"), s.editBy("cascaded"), s.log(s.Change(s.sale("10.1.5.0/24"), deal...))}
				// A watch knows of no key that was gone when it began.
				if byClerk := s.editBy("clerk"); when == "before the first run" {
					foreign = append(foreign, byClerk)
				}
				// The threshold is not put back either, so the holder's own sales are flagged until it relists.
				if recovery := s.wantForeign(foreign...)[0]; !recovery.Relist {
					t.Errorf("the recovery is %v", recovery)
				}
			})
		})
	}
}

func TestAStolenKeyThatTheThiefRemovedIsListedAsLost(t *testing.T) {
	inBothKinds(t, func(t *testing.T, s *scene) {
		s.void(s.Do(s.add("intruder", entry.AllRoles), "ALICE"))
		s.void(s.Do(s.remove("ALICE"), "intruder"))
		s.events()
		s.recover(func(record *trust.Record) {
			record.Ruling.Stolen = []rules.Theft{{Key: key("ALICE"), From: s.verdicts[0].Index}}
		})
		if recovery := s.wantForeign(s.editBy("ALICE"))[0]; !slices.Equal(recovery.LostKeys, []sig.PublicKey{key("ALICE")}) {
			t.Errorf("the recovery is %v", recovery)
		}
	})
}

func TestAWatchTakesBackWhatItReadOnABranchThatWasGivenUp(t *testing.T) {
	s := newScene(t)
	branch := s.Clone()
	branch.Do(s.sale("10.1.5.0/24"), deal...)
	branch.Do(s.add("new", entry.AllRoles), "ALICE")
	branch.Do(s.remove("ALICE"), "new")
	s.runOn(branch)
	s.recover(givingUp(branch))
	s.editBy("ALICE")
	events := s.wantForeign(s.editBy("new"), s.stealUnnamed("10.1.5.0/24"))
	if !events[0].Relist || !strings.Contains(events[0].Says, "LEFT OUT") || events[3].Reason != "another-holder" {
		t.Errorf("it printed %v", events)
	}
}

func TestNumbersThatWereSoldOnABranchBeforeTheFirstRunComeBackByRelisting(t *testing.T) {
	s := newScene(t)
	branch := s.Clone()
	branch.Do(s.sale("10.1.5.0/24"), deal...)
	s.position = Position{}
	s.runOn(branch)
	s.recover(givingUp(branch))
	if recovery := s.events()[0]; !strings.Contains(recovery.String(), "--relist") {
		t.Errorf("the recovery is %v", recovery)
	}
	s.options.Relist = true
	s.wantForeign(s.resell("10.1.5.0/24"))
}

func TestAWatchDropsChangesToContactsThatAHoleLost(t *testing.T) {
	s := newScene(t)
	s.Pad(int(8 - s.size()%4))
	first := s.size()
	s.Do(s.add("new", entry.AllRoles), "ALICE")
	s.Do(s.remove("ALICE"), "new")
	s.events()
	hash, err := s.mirror.Hash(2, first/4)
	logtest.Must(t, err)
	s.recover(func(record *trust.Record) { record.Lost = []trust.Hole{{First: first, End: first + 4, Hash: hash}} })
	s.editBy("ALICE")
	byNew := s.editBy("new")
	s.wantForeign(byNew)
	s.position = Position{Next: 1}
	s.wantForeign(byNew)
}
