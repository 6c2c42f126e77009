package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// tangle logs n changes at random, by anyone's keys, with recoveries that set some aside.
func (s *scene) tangle(random *rand.Rand, n int) {
	names := []string{"ALICE", "THIEF", "FENCE", "clerk", "mole", "registrar"}
	holders := []entry.HolderID{s.alice, s.alice, s.thief, s.fence, entry.Pool}
	var logged []*entry.Change
	for range n {
		holder, other, name := holders[random.IntN(5)], holders[random.IntN(5)], names[random.IntN(5)]
		numbers, role := block(fmt.Sprintf("10.%d.%d.0/24", random.IntN(4), random.IntN(3))), entry.RoleTransfer<<random.IntN(2)
		op := []entry.Op{
			&entry.Transfer{From: holder, To: other, Range: numbers},
			&entry.Transfer{From: other, To: holder, Range: numbers},
			&entry.AddEvidence{Holder: holder, Range: numbers, Document: entry.Hash{1}},
			&entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key(name), Roles: entry.Roles(1 + random.IntN(7))}},
			&entry.RemoveContact{Holder: holder, Key: key(name)},
			&entry.SetRole{Holder: holder, Key: key(name), Role: role, Grant: random.IntN(3) > 0},
			&entry.SetThreshold{Holder: holder, Role: role, Need: uint8(1 + random.IntN(2))},
			&entry.BindKeys{Bindings: []entry.Binding{{Holder: holder}, {Holder: holder, Key: key(name)}}[random.IntN(2):]},
		}[random.IntN(8)]
		signers := [][]string{names, names, {name}, trustees}[random.IntN(4)]
		logged = append(logged, s.stamped(entry.Stamp{Seen: uint64(random.IntN(8) / 7 * 9)}, op, signers...))
		change := logged[len(logged)-1-random.IntN(len(logged))*(random.IntN(5)/4)] // one in five is old
		if id := s.log(change); random.IntN(4) == 0 {
			s.void(id)
		}
		if random.IntN(n/3) == 0 {
			s.recover(func(record *trust.Record) {
				record.Ruling.Stolen = []rules.Theft{{Key: key(names[1+random.IntN(4)]), From: 1}}
			})
		}
	}
}

func TestAnyStoppingAndResumingPrintsTheSameAsOneUnbrokenRun(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 0)), newSceneWith(t, &mirror{old: seed%4 == 3})
			s.name = []string{"ALICE", "POOL"}[seed%3/2]
			if s.startAfresh(); seed%2 == 0 {
				s.position = Position{Next: 1}
			}
			start, stop := s.position, errors.New("stop")
			var broken []Event
			for range 6 { // It also stops wherever the log ends for now.
				s.tangle(random, 20)
				for err := stop; err != nil; {
					err = s.follow(func(e Event) error {
						if random.IntN(4) == 0 {
							return stop
						}
						broken = append(broken, e)
						return nil
					})
					if err != nil && !errors.Is(err, stop) {
						t.Fatal(err)
					}
				}
			}
			end := s.position
			s.position = start
			unbroken := s.events()
			got, _ := json.MarshalIndent(broken, "", " ")
			want, _ := json.MarshalIndent(unbroken, "", " ")
			if !bytes.Equal(got, want) || s.position != end || !slices.ContainsFunc(unbroken, func(e Event) bool { return e.Revised }) {
				t.Errorf("it printed\n%v\nand stopped at %s, and an unbroken run\n%v\nand %s", broken, end, unbroken, s.position)
			}
		})
	}
}

func TestOneWatchOfManyHoldersPrintsWhatEachOwnWould(t *testing.T) {
	s, random := newScene(t), rand.New(rand.NewPCG(9, 0))
	var targets []Target
	for _, s.name = range []string{"ALICE", "THIEF", "POOL"} {
		s.startAfresh()
		targets = append(targets, Target{s.name, s.position})
		s.tangle(random, 40)
	}
	all := map[string][]Event{}
	positions, err := FollowAll(t.Context(), s.client, targets, s.options, func(e Event) error {
		all[e.Holder.String()] = append(all[e.Holder.String()], e)
		return nil
	})
	logtest.Must(t, err)
	for i, target := range targets {
		s.name, s.position = target.Holder, target.From
		if alone := s.events(); len(alone) == 0 || !reflect.DeepEqual(alone, all[target.From.Holder]) || s.position != positions[i] {
			t.Errorf("%s is shown\n%v\nand alone\n%v", s.name, all[target.From.Holder], alone)
		}
	}
}

func TestAWatchThatIsStoppedWhileItReadsKeepsItsPosition(t *testing.T) {
	s := newScene(t)
	s.editBy("intruder")
	s.Pad(5 * segment.TileSize)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	options := Options{Once: true, Mirrors: []string{proxy(t, s.options.Mirrors[0], func(_ http.ResponseWriter, q *http.Request) bool {
		if strings.HasSuffix(q.URL.Path, "/entries/003") {
			stop()
		}
		return false
	})}}
	options.Resume(s.position)
	stopped, err := Follow(ctx, s.client, "ALICE", options, func(e Event) error { return fmt.Errorf("it reported %v", e) })
	if !errors.Is(err, context.Canceled) || stopped != s.position {
		t.Errorf("it stopped at %s: %v", stopped, err)
	}
}

func TestAPositionFitsInAnArgumentAndLosesNothing(t *testing.T) {
	f := &filter.Filter{Contacts: filter.Listed(7, 2, 3, true)}
	for i := range 3 * maxShown {
		start := fmt.Sprintf("2001:1db8:1000:%x:1111:1111:1111:", 0x1000+i)
		f.Numbers.Add(block(start + "1111-" + start + "1113"))
		f.Contacts.Believe(sig.PublicKey{byte(i), byte(i >> 8)}, entry.RoleEdit, number.Range{}, 5)
	}
	for i, r := range f.Numbers {
		f.Sold.Add(filter.Sale{Range: r, Index: uint64(i)})
	}
	o := overflow{t.TempDir()}
	p, err := (&member{filter: f, epoch: 1, next: 9}).position().shortened(o)
	logtest.Must(t, err)
	if size := len("--from=" + p.String()); size >= 128<<10 {
		t.Errorf("the argument has %d bytes", size)
	}
	p, err = ParsePosition(p.String())
	numbers, _, numbersErr := p.numbers(o)
	sold, soldErr := p.sold(o)
	contacts, keysErr := p.contacts(o)
	logtest.Must(t, errors.Join(err, numbersErr, soldErr, keysErr))
	if !reflect.DeepEqual(f, &filter.Filter{Numbers: numbers, Sold: sold, Contacts: *contacts}) {
		t.Error("it came back changed")
	}
}

func TestTheStolenNumbersOfAnOldPositionAreStillFollowed(t *testing.T) {
	s := newScene(t)
	s.position.Keys, s.position.Stolen = s.roster(), "10.2.5.0/24"
	s.wantForeign(s.resell("10.2.5.0/24"))
	s.wantForeign(s.resell("10.2.5.0/24"))
}

func TestAShortenedPositionWatchesAllButTheNumbersThatAreTakenOut(t *testing.T) {
	s := newScene(t)
	s.allocateMany()
	s.startAfresh()
	stopped := s.position.String()
	s.resell("10.104.254.128/25") // which lies between two of ALICE's
	shown, hidden := s.resell("10.100.1.0/25"), s.resell("10.104.255.0/25")
	for _, c := range []struct {
		old, new string
		want     []entry.ID
	}{
		{"", "", []entry.ID{shown, hidden}},
		{",10.100.1.0/25", "", []entry.ID{hidden}},
		{"+", "+-10.104.255.0/25,", []entry.ID{shown}},
	} {
		var err error
		s.position, err = ParsePosition(strings.Replace(stopped, c.old, c.new, 1))
		logtest.Must(t, err)
		s.wantForeign(c.want...)
	}
}

func TestAWatchThatLostItsListOfVeryManyRangesSaysWhenItCannotSee(t *testing.T) {
	s := newScene(t)
	s.allocateMany()
	s.startAfresh()
	forget := func() { logtest.Must(t, os.RemoveAll(filepath.Join(s.client.Dir(), "watch"))) }
	forget()
	s.wantForeign(s.resell("10.104.255.0/25"))
	forget()
	s.stealUnnamed("10.104.255.0/25")
	if err := s.follow(func(Event) error { return nil }); err == nil || !strings.Contains(err.Error(), "a theft may have been missed") {
		t.Errorf("it ended with %v", err)
	}
	s.options.Relist = true
	s.events()
}

func FuzzAPositionsKeysSurviveTheirText(f *testing.F) {
	contacts := filter.Listed(7, 2, 3, true)
	contacts.Believe(key("ALICE"), entry.AllRoles, number.Range{}, 5)
	f.Add(formatKeys(&contacts))
	f.Add("00,k1.2.true/7." + key("ALICE").String())
	o := overflow{f.TempDir()}
	f.Fuzz(func(t *testing.T, keys string) {
		if read, _ := (Position{Next: 7, Keys: keys}).contacts(o); read != nil {
			if again, err := (Position{Keys: formatKeys(read)}).contacts(o); err != nil || !reflect.DeepEqual(read, again) {
				t.Errorf("%+v came back as %+v: %v", read, again, err)
			}
		}
	})
}

func FuzzAPositionsSalesSurviveTheirText(f *testing.F) {
	f.Add("s7.10.1.0.0/16,9.10.1.5.0/24,3.AS1-AS9,4.2001:db8::/32")
	o := overflow{f.TempDir()}
	f.Fuzz(func(t *testing.T, sold string) {
		if read, err := (Position{Sold: sold}).sold(o); err == nil {
			if again, err := (Position{Sold: formatSales(read)}).sold(o); err != nil || !slices.Equal(read, again) {
				t.Errorf("%v came back as %v: %v", read, again, err)
			}
		}
	})
}

func TestOneRunDoesNotPassWithAPositionBeyondTheLog(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	s.position.Next += 1000
	s.stealUnnamed("10.1.5.0/24")
	if err := s.follow(func(Event) error { return nil }); err == nil || !strings.Contains(err.Error(), "beyond") {
		t.Errorf("it ended with %v", err)
	}
}
