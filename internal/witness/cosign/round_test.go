package cosign

import (
	"context"
	"testing"
	"testing/synctest"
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

func TestOneQuickWitnessWithASlowClockDoesNotAgeEveryRoundUnderLoad(t *testing.T) {
	e := tt.Found(t, tt.Founding(4, 3, 0)).Current()
	log := tt.NewLog(9, 9)
	// The fourth witness could take the place of the first, whose clock is an hour behind.
	for fourthTakes, helps := range map[time.Duration]bool{200 * time.Millisecond: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			c := &Collector{epoch: e, round: &Round{superseded: make(chan struct{})}}
			for size := uint64(1); size <= 3; size++ {
				signed := tt.Sign(e, log.Tree(size))
				r := c.begin(signed)
				cosign := func(i int, at time.Time) {
					name := e.Config.Witnesses.Members[i].Name
					r.add(checkpoint.NewSigner(name, tt.Key(name)).Cosign(signed.Checkpoint, at), false)
				}
				cosign(0, r.began.Add(-time.Hour))
				cosign(1, r.began)
				cosign(2, r.began)
				time.AfterFunc(fourthTakes, func() { cosign(3, r.began) })
				// A replica waits for a quorum in short turns.
				turn, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				note, err := c.Collect(turn, signed)
				cancel()
				if err != nil {
					t.Fatal(err)
				}
				if age := r.began.Sub(e.ClaimedTime(note)); helps && size > 1 && age > clockSlack {
					t.Errorf("round %d looks %v old", size, age)
				}
				if took := time.Since(r.began); !helps && took > impatience {
					t.Errorf("round %d waited %v in vain", size, took)
				}
				time.Sleep(refreshPatience)
			}
		})
	}
}

func TestAWitnessWithASlowClockCannotPushAWritePastTwoSeconds(t *testing.T) {
	e := tt.Found(t, tt.Founding(4, 3, 0)).Current()
	log := tt.NewLog(9, 9)
	const quorumTakes, fourthTakes = 700 * time.Millisecond, 1150 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := &Collector{epoch: e, round: &Round{superseded: make(chan struct{})}}
		collect := func(size uint64) {
			signed := tt.Sign(e, log.Tree(size))
			r := c.begin(signed)
			cosign := func(i int, at time.Time) {
				name := e.Config.Witnesses.Members[i].Name
				r.add(checkpoint.NewSigner(name, tt.Key(name)).Cosign(signed.Checkpoint, at), false)
			}
			time.AfterFunc(quorumTakes, func() {
				cosign(0, r.began.Add(-time.Hour))
				cosign(1, r.began)
				cosign(2, r.began)
			})
			time.AfterFunc(fourthTakes, func() { cosign(3, r.began) })
			if _, err := c.Collect(t.Context(), signed); err != nil {
				t.Fatal(err)
			}
		}
		collect(1)
		time.Sleep(time.Second)
		// After a lull, a write waits for a refresh and then for its own round. The clock is simulated.
		began := time.Now()
		collect(1)
		collect(2)
		if took := time.Since(began); took > 2*(quorumTakes+impatience) {
			t.Errorf("the write waited %v, where two quorums take %v", took, 2*quorumTakes)
		}
		time.Sleep(fourthTakes)
	})
}
