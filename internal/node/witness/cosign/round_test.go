package cosign

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// silentCollector asks nobody, so that a test can play the witnesses.
func silentCollector(t *testing.T, e *trust.Epoch) *Collector {
	witnesses := tally.Group{Members: len(e.Config.Witnesses.Members), Quorum: e.Config.Witnesses.Quorum}
	return &Collector{epoch: e, open: t.Context(), plan: tally.Plan{Witnesses: witnesses}, round: &Round{superseded: make(chan struct{})}}
}

func cosigns(r *Round, line checkpoint.Signature) {
	r.note(func(t *tally.Tally) { t.Cosign(line, true) })
}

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
		r := newRound(signed, tally.Plan{Witnesses: tally.Group{Members: 40, Quorum: 25}, Began: time.Now()})
		for i, w := range e.Config.Witnesses.Members[:c.answers] {
			at := r.plan.Began.Add(c.honest)
			if i < 9 {
				at = r.plan.Began.Add(c.liars)
			}
			cosigns(r, checkpoint.NewSigner(w.Name, tt.Key(w.Name)).Cosign(signed.Checkpoint, at))
		}
		select {
		case <-r.reached[tally.Timely]:
		default:
			t.Errorf("%s: the round still waits after %d answers", name, c.answers)
		}
		note := r.deliver((*tally.Tally).SavedNote)
		v, err := e.Verify(note)
		if err != nil || len(v.Witnesses) != 25 || v.Time.Unix() != r.plan.Began.Add(c.honest).Unix() {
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
			c := silentCollector(t, e)
			for size := uint64(1); size <= 3; size++ {
				signed := tt.Sign(e, log.Tree(size))
				r := c.begin(signed, nil)
				cosign := func(i int, at time.Time) {
					name := e.Config.Witnesses.Members[i].Name
					cosigns(r, checkpoint.NewSigner(name, tt.Key(name)).Cosign(signed.Checkpoint, at))
				}
				cosign(0, r.plan.Began.Add(-time.Hour))
				cosign(1, r.plan.Began)
				cosign(2, r.plan.Began)
				time.AfterFunc(fourthTakes, func() { cosign(3, r.plan.Began) })
				// A replica waits for a quorum in short turns.
				turn, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				note, err := c.Collect(turn, signed)
				cancel()
				if err != nil {
					t.Fatal(err)
				}
				if age := r.plan.Began.Sub(e.ClaimedTime(note)); helps && size > 1 && age > tally.ClockSlack {
					t.Errorf("round %d looks %v old", size, age)
				}
				if took := time.Since(r.plan.Began); !helps && took > impatience {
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
		c := silentCollector(t, e)
		collect := func(size uint64) {
			signed := tt.Sign(e, log.Tree(size))
			r := c.begin(signed, nil)
			cosign := func(i int, at time.Time) {
				name := e.Config.Witnesses.Members[i].Name
				cosigns(r, checkpoint.NewSigner(name, tt.Key(name)).Cosign(signed.Checkpoint, at))
			}
			time.AfterFunc(quorumTakes, func() {
				cosign(0, r.plan.Began.Add(-time.Hour))
				cosign(1, r.plan.Began)
				cosign(2, r.plan.Began)
			})
			time.AfterFunc(fourthTakes, func() { cosign(3, r.plan.Began) })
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
