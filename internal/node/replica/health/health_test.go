package health_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/testenv/scenario"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestScenarios(t *testing.T) {
	e := trusttest.Found(t, trusttest.Founding(7, 5, 1)).Current() // two may lie
	scenario.Run(t, func(*testing.T) scenario.Player { return (&scene{epoch: e}).do })
}

type scene struct {
	epoch *trust.Epoch
	pulse health.Pulse
}

var start = time.Unix(1_800_000_000, 0)

func (s *scene) do(command string, a scenario.Arguments) string {
	now := start.Add(a.Time("at"))
	switch command {
	case "note": // five witnesses cosigned it at "signed", but the last "odd" of them by a clock that shows "clock"
		note, odd := trusttest.Sign(s.epoch, checkpoint.Tree{Size: a.Number("size")}), a.Number("odd")
		quorum := s.epoch.Config.Witnesses.Members[:5]
		note = trusttest.Cosign(note, start.Add(a.Time("signed")), quorum[:5-odd]...)
		note = trusttest.Cosign(note, start.Add(a.Time("clock")), quorum[5-odd:]...)
		var isNews bool
		s.pulse, isNews = s.pulse.After(s.epoch, note, now)
		return scenario.Those(map[string]bool{"news": isNews})
	case "time":
		return fmt.Sprint(s.pulse.WitnessedAtLeast(now).Sub(start))
	}
	refusal := map[bool]error{true: errors.New("no")}
	v := health.Judge(health.Facts{
		Quiet: s.pulse.Quiet(now), Unrenewed: s.pulse.Unrenewed(now), Leaderless: a.Time("leaderless"),
		Serving: !a.Has("behind"), Unsure: a.Has("unsure"), Fenced: a.Has("fenced"),
		Unwritable: refusal[a.Has("outdated")], Refusal: refusal[a.Has("leader-refuses")],
	})
	return scenario.Those(map[string]bool{
		"refused": v.Refused != nil, "stalled": v.Stalled, "vouch": v.Vouches, "catch-up": v.CatchesUp, "seek-fence": v.SeeksFence, "seek-record": v.SeeksRecord,
	})
}
