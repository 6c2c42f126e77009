package holderfeed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A branches is a follower that a cut can move to another history, and that can raise an alarm.
type branches struct {
	server.Reader
	s *scene
}

func (b branches) registry() *servertest.Registry { return b.s.served.Load() }

func (b branches) View() *server.View {
	if alarmed := b.s.alarmed.Load(); alarmed != nil {
		return alarmed
	}
	return b.registry().View()
}

func (b branches) Entries(first int64, n int) ([][]byte, error) {
	return b.registry().Entries(first, n)
}

// A reader passes on only the entries that are dated after all that it has seen.
type reader struct {
	s      *scene
	newest time.Time
}

func (r *reader) news() (text string) {
	r.s.follow()
	seen := r.newest
	for _, e := range r.s.feed("ALPHA.atom").Entry {
		if at, _ := time.Parse(time.RFC3339, string(e.Updated)); at.After(seen) {
			text, r.newest = text+shown(e), later(r.newest, at)
		}
	}
	return text
}

func (s *scene) raiseAlarm() {
	v := *s.View()
	v.Alarm, v.PastAlarm = &api.Alarm{Index: uint64(v.Tree.N), Reason: "it is forged"}, &server.Tip{Checkpoint: v.Checkpoint, Size: uint64(v.Tree.N)}
	s.alarmed.Store(&v)
}

// cutBackTo has a recovery give up all that followed a clone.
func (s *scene) cutBackTo(kept *servertest.Registry) *trust.Record {
	lost := s.View().Tree
	kept.Recover(func(record *trust.Record) {
		record.QuarantineRoot, record.Abandoned = verdict.List{}.Root(), []checkpoint.Tree{{Size: uint64(lost.N), Root: lost.Hash}}
	})
	s.serve(kept)
	return kept.View().Chain.Current().Record
}

func TestAReaderOfNewerEntriesLearnsOfEveryChangeCutAndAlarm(t *testing.T) {
	for seed := range uint64(6) {
		s, random := newScene(t), rand.New(rand.NewPCG(seed, 0))
		r := &reader{s: s}
		r.news()
		want := func(texts ...string) {
			t.Helper()
			news := r.news()
			for _, text := range texts {
				if !strings.Contains(news, text) {
					t.Fatalf("with seed %d the news lack %q:\n%s", seed, text, news)
				}
			}
		}
		for step := range 12 {
			s.clock = s.clock.Add(time.Duration(random.IntN(2)) * time.Second) // Many rounds are cosigned in one second.
			kept, value := s.Clone(), fmt.Sprint("value ", step)
			s.edit("10.1.1.0/24", "remarks", value)
			want("| " + value + "\n")
			switch random.IntN(4) {
			case 0:
				s.raiseAlarm()
				want("ALARM", "--from 0")
				fallthrough
			case 1:
				s.clock = s.clock.Add(2 * time.Second)
				record := s.cutBackTo(kept)
				want(client.Notice{Record: record}.String(), fmt.Sprintf("entry %d or later", record.Head.Size), "LOST", "--from 0")
			}
		}
		s.clock = s.clock.Add(time.Second)
		for i := range pageSize + 1 {
			s.edit("10.1.1.0/24", "remarks", fmt.Sprint("noise ", i))
		}
		want("More has changed", "cadastre watch "+s.alpha.String()+" --from 0")
	}
}

func TestAnAlarmIsDatedAfterAWarningOfSilence(t *testing.T) {
	s, now := newScene(t), time.Now()
	s.raiseAlarm()
	p := page{view: &server.Served{View: s.View(), Cosigned: now.Add(-2 * longestSilence)}, holder: s.holder(), now: now}
	silence := p.standstill()[0]
	p.view.View, p.alarmed = s.alarmed.Load(), now.Add(time.Second)
	if alarm := p.standstill()[0]; !alarm.at.After(silence.at) {
		t.Errorf("%+v follows %+v", alarm, silence)
	}
}

func TestAChangeThatComesLateIsDatedAfterAWarningOfSilence(t *testing.T) {
	s, before := newScene(t), time.Date(2030, 1, 1, 20, 0, 0, 0, time.UTC)
	cosigned := before.Add(time.Minute)
	for _, fence := range []*trust.Fence{nil, {}} {
		for _, away := range []time.Duration{longestSilence + time.Millisecond, 2 * time.Hour, 4 * time.Hour, 50 * time.Hour} {
			view := *s.View()
			view.Fence = fence
			p := page{view: &server.Served{View: &view, Cosigned: before}, holder: s.holder(), now: before.Add(away)}
			if notice, seen := p.standstill()[0], SeenAt(cosigned, before, p.now); seen.Unix() <= notice.at.Unix() {
				t.Errorf("after %v, a change of %v follows %+v", away, seen, notice)
			}
		}
	}
	if seen := SeenAt(cosigned, before, before.Add(longestSilence)); !seen.Equal(cosigned) {
		t.Errorf("with no warning, a change of %v is dated %v", cosigned, seen)
	}
}

func TestASearchThatEndsEarlyIsNotTakenForThePage(t *testing.T) {
	for _, c := range []struct {
		entries, oldBelow, want int
		overflows               bool
	}{{3, 0, 3, false}, {pageSize, 0, pageSize, false}, {500, 0, pageSize + 1, true}, {500, 4900, 10, false}} {
		// Each search looks at five entries, and every tenth is the holder's.
		got, err := gather(uint64(10*c.entries), func(before uint64, _ int) (*history.Page, error) {
			page := &history.Page{Next: before - 5}
			if page.Next%10 == 0 {
				page.Entries = []history.Logged{{Index: page.Next}}
			}
			return page, nil
		}, func(index uint64) bool { return index < uint64(c.oldBelow) })
		if err != nil || len(got.entries) != c.want || got.overflows != c.overflows {
			t.Errorf("%+v gives %d entries, overflows %v, %v", c, len(got.entries), got.overflows, err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		_, err := gather(1000, func(before uint64, _ int) (*history.Page, error) {
			time.Sleep(time.Second)
			return &history.Page{Next: before - 1}, nil
		}, func(uint64) bool { return false })
		if !errors.Is(err, errSlowSearch) {
			t.Errorf("a search that crawls ends with %v", err)
		}
	})
}

func TestAPageThatHasEveryChangeWarnsOfNone(t *testing.T) {
	s := newScene(t)
	p := page{view: &server.Served{View: s.View(), Cosigned: time.Now()}, holder: s.holder(), notes: s.notes.NewReader(), isNewest: true, now: time.Now()}
	if f, err := p.feed(found{unsearched: 5}); err != nil || len(f.Entry) > 0 || len(f.Link) != 2 {
		t.Errorf("%+v, %v", f, err)
	}
}

func TestAnEditAnywhereInALongFieldIsShown(t *testing.T) {
	s := newScene(t)
	lines := slices.Repeat([]string{strings.Repeat("x", 79)}, 100)
	s.edit("10.1.1.0/24", "remarks", strings.Join(lines, "\n"))
	lines[90] = "NEW END"
	s.edit("10.1.1.0/24", "remarks", strings.Join(lines, "\n"))
	s.expectNewest("ALPHA.atom", "| … (unchanged lines)<br>NEW END<br>… (unchanged lines)")
	lines[0], lines[99] = "FIRST", "LAST"
	s.edit("10.1.1.0/24", "remarks", strings.Join(lines, "\n"))
	s.expectNewest("ALPHA.atom", "| FIRST<br>", "<br>LAST")
}

func TestAnEditOfASetIsNotedByItsOwnWords(t *testing.T) {
	s := newScene(t)
	s.ChangeSet("ALPHA", rules.SetReplace, "AS64496:AS-CUSTOMERS", "AS64500", "AS64501")
	s.ChangeSet("ALPHA", rules.SetAdd, "AS64496:AS-CUSTOMERS", "AS64666", "AS64667")
	s.expectNewest("ALPHA.atom", "members added to AS set AS64496:AS-CUSTOMERS | none | AS64666, AS64667")
	s.ChangeSet("ALPHA", rules.SetRemove, "AS64496:AS-CUSTOMERS", "AS64500")
	s.expectNewest("ALPHA.atom", "members removed from AS set AS64496:AS-CUSTOMERS | AS64500 | none")
}

func TestAPersianWordKeepsItsJoiner(t *testing.T) {
	s, word := newScene(t), "شبکه\u200cهای"
	s.edit("10.1.1.0/24", "descr", word)
	s.expectNewest("ALPHA.atom", "| "+word)
}
