package lead_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/testenv/scenario"
)

func TestScenarios(t *testing.T) {
	scenario.Run(t, func(t *testing.T) scenario.Player { return (&scene{t: t}).do })
}

type scene struct {
	t       *testing.T
	watch   *lead.Watch
	asked   time.Duration
	outlook lead.Outlook
	doubt   lead.Doubt
}

func (s *scene) do(command string, a scenario.Arguments) string {
	switch command {
	case "lead":
		s.watch = lead.NewWatch(a.Time("quiet"))
		return scenario.Those(map[string]bool{"refuse": s.watch.StartsStalled()})
	case "committed":
		s.watch.Committed(a.Time("took"))
		return ""
	case "commit":
		return fmt.Sprint("refuse after ", s.watch.CommitPatience(a.Time("trip"), lead.Disk{Last: a.Time("sync")}))
	case "ask":
		s.asked = a.Time("at")
		return fmt.Sprint("scout in ", s.watch.Ask(s.asked, a.Has("refresh")))
	case "wait":
		steps := s.watch.Waiting(a.Time("at"), lead.Wait{
			Fenced: a.Has("fenced"), Failing: a.Has("failing"), RoundTrip: a.Time("trip"), Round: a.Time("round"),
		})
		if steps.Reclaim {
			s.watch.Reclaimed(a.Time("at"))
		}
		return scenario.Those(map[string]bool{"refuse": steps.Refuse, "reclaim": steps.Reclaim, "resign": steps.Resign})
	case "saved":
		s.watch.Saved(a.Time("at"), a.Time("at")-s.asked)
		return ""
	case "idle":
		return fmt.Sprint("refresh in ", s.watch.RefreshIn())
	case "seal":
		return scenario.Those(map[string]bool{"recheck": s.watch.QuorumIsStale(a.Time("at"))})
	case "voted":
		return scenario.Those(map[string]bool{"seal": s.watch.SealsAhead(a.Time("open"))})
	case "search":
		search := lead.Search{
			Waited: a.Time("waited"), Quiet: a.Time("quiet"), RoundTrip: a.Time("trip"), Rounds: lead.RoundTimes{a.Time("round"), a.Time("round")},
			Starting: a.Has("starting"), Stopped: a.Has("stopped"), CutOff: a.Has("cut-off"),
		}
		return search.Left().String()
	case "disk":
		own := lead.Disk{Previous: a.Time("previous"), Last: a.Time("last"), Open: a.Time("open")}
		return scenario.Those(map[string]bool{"yield": own.YieldsTo(lead.Disk{Last: a.Time("other")})})
	case "inherit":
		saved := lead.Moment{Term: a.Number("saved-leaps")*lead.TermLeap + 5, Starts: 5}
		now := lead.Moment{Term: a.Number("leaps")*lead.TermLeap + 9, Starts: 5 + a.Number("starts")}
		s.outlook = lead.NewOutlook(a.Number("size"), saved, now)
		return ""
	case "next":
		size := a.Number("size")
		return scenario.Those(map[string]bool{
			"owed": s.outlook.OwesRound(size), "racing": s.outlook.Racing(size),
		})
	case "change":
		s.doubt = lead.Doubt{}
		return ""
	case "attempt":
		return string(s.doubt.Weigh(api.Outcome(a.Words[0]), lead.Moment{Term: a.Number("term"), Starts: a.Number("starts")}))
	case "round":
		s.doubt.Saved(lead.Moment{Term: a.Number("opened")}, lead.Moment{Term: a.Number("term"), Starts: a.Number("starts")})
		return scenario.Those(map[string]bool{"open": s.doubt.IsOpen()})
	}
	s.t.Fatalf("there is no command %q", command)
	return ""
}
