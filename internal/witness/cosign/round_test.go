package cosign

import (
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestQuickLiarsCannotMakeACheckpointLookOld(t *testing.T) {
	e := tt.Found(t, tt.Founding(40, 25, 0)).Current()
	signed := tt.Sign(e, tt.NewLog(9, 9).Tree(9))
	for name, c := range map[string]struct {
		liars, honest time.Duration // how far their clocks are from ours
		answers       int
	}{
		"liars are behind":  {-time.Hour, 0, 34},
		"liars are ahead":   {time.Hour, 0, 25},
		"our clock is fast": {-time.Hour, -time.Hour, 25},
	} {
		r := newRound(signed, 25, 0, 40)
		for i, w := range e.Config.Witnesses.Members[:c.answers] {
			at := r.began.Add(c.honest)
			if i < 9 {
				at = r.began.Add(c.liars)
			}
			r.add(checkpoint.NewSigner(w.Name, tt.Key(w.Name)).Cosign(signed.Checkpoint, at), false)
		}
		select {
		case <-r.timely:
		default:
			t.Errorf("%s: the round still waits after %d answers", name, c.answers)
		}
		note, _, _ := r.result()
		v, err := e.Verify(note)
		if err != nil || len(v.Witnesses) != 25 || v.Time.Unix() != r.began.Add(c.honest).Unix() {
			t.Errorf("%s: %+v, %v", name, v, err)
		}
	}
}
