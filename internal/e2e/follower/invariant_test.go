package follower

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// A reader holds all that one follower ever says against what happened to the registry.
type reader struct {
	*scene
	feeds string
	// holder writes the honest rounds. It has no numbers to be robbed of.
	holder entry.HolderID
	key    *sig.PrivateKey

	mu sync.Mutex
	// lastTrue is the last checkpoint before the intrusion.
	lastTrue checkpoint.Number
	// due was saved before the follower last started, and its upstreams have it.
	due     checkpoint.Number
	served  checkpoint.Number
	alarmed bool
}

func (r *reader) keepReading(ctx context.Context) {
	for sleep.For(ctx, 5*time.Millisecond) {
		if err := r.read(ctx); err != nil {
			r.Error(err)
			return
		}
	}
}

func (r *reader) read(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if fed, _ := os.ReadFile(filepath.Join(r.feeds, "vrp.json")); bytes.Contains(fed, []byte(irregularRoute)) {
		return fmt.Errorf("it feeds the irregular route:\n%s", fed)
	}
	st, err := r.first.Status(ctx)
	if err != nil {
		return nil //nolint:nilerr // a dead follower says nothing false
	}
	intruded := r.lastTrue.Size > 0
	switch {
	case st.Alarm != nil && (!intruded || r.served.Epoch > r.lastTrue.Epoch):
		return fmt.Errorf("it shows the alarm %+v after it served %s", st.Alarm, r.served)
	case !st.Serving:
		return nil
	case st.Checkpoint.Less(r.served):
		return fmt.Errorf("it serves %s after %s", st.Checkpoint, r.served)
	case intruded && st.Checkpoint.Epoch == r.lastTrue.Epoch && r.lastTrue.Less(st.Checkpoint):
		return fmt.Errorf("it serves %s, past the last true seal at %s", st.Checkpoint, r.lastTrue)
	}
	r.served = st.Checkpoint
	// The status is not read in one instant, so only a second one that is as silent counts.
	if owed := r.alarmed && st.Checkpoint == r.lastTrue || st.Checkpoint.Less(r.due); owed && st.Problem == "" {
		if again, err := r.first.Status(ctx); err == nil && again.Serving && again.Checkpoint == st.Checkpoint && again.Problem == "" {
			return fmt.Errorf("it serves %s with no warning, though %s is saved, and it had raised an alarm: %v", st.Checkpoint, r.due, r.alarmed)
		}
	}
	r.alarmed = r.alarmed || st.Alarm != nil
	return nil
}

func (r *reader) note(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// settle waits until the follower answers, and has checked all that is saved.
func (r *reader) settle() {
	r.Helper()
	newest := r.newest()
	held := r.lastTrue.Epoch == newest.Epoch
	r.await(r.first, "through "+newest.String(), func(st api.Status) bool {
		return st.Serving && st.Checked != nil && st.Checked.Through == newest && (st.Alarm != nil) == held && (held || st.Checkpoint == newest)
	})
	r.Check(r.read(r.Context()))
	if health := string(site.Get(r.first.URL + api.PathHealth)); (health == api.HealthAlarm) != held {
		r.Errorf("at %s its health is %q", newest, health)
	}
}

// faults returns what may befall a follower. Each leaves all nodes running.
func (r *reader) faults(random *rand.Rand) []func() {
	upstreams := slices.Concat(r.Replicas, r.Mirrors)
	write := func() {
		for range 3 { // a follower that hears only of the round before the last two cannot tell
			edit := &entry.SetFields{Holder: r.holder, Fields: entry.Fields{}.With("descr", fmt.Sprint(random.Uint32()))}
			site.Must(r.Client().Do(r.Context(), edit, site.Keys{r.key}))
		}
	}
	return []func(){
		func() {
			r.Log("killed, and misses some rounds")
			r.Check(r.Kill(r.first))
			due := r.newest()
			write()
			r.note(func() { r.due = due })
			r.Check(r.Start(r.Context(), r.first))
		},
		func() {
			r.Log("killed at once after a round, and started without its upstreams")
			write()
			r.Check(r.Kill(r.first))
			r.startAlone()
		},
		func() {
			r.Log("loses its upstreams")
			r.Check(r.Stop(upstreams...))
			r.await(r.first, "answering with a warning", func(st api.Status) bool { return st.Serving && st.Problem != "" })
			r.startUpstreams()
		},
	}
}

func (s *scene) startUpstreams() {
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.StartReplicas()
}

// startAlone starts the first follower while its upstreams are down, and them once it has read its directory.
func (s *scene) startAlone() {
	s.Check(s.Stop(slices.Concat(s.Replicas, s.Mirrors)...))
	s.Check(s.Start(s.Context(), s.first))
	s.await(s.first, "running", func(api.Status) bool { return true })
	time.Sleep(500 * time.Millisecond) // to say something false in
	s.startUpstreams()
}

func (s *scene) alarmsLogged() int {
	return bytes.Count(site.Must(os.ReadFile(s.first.Log)), []byte("ALARM"))
}

func TestAFollowerNeverGoesBackNorTrailsInSilenceNorKeepsASettledAlarm(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed, intrusion := range []string{"robbery", "false seal", "irregular route"} {
		t.Run(intrusion, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(uint64(seed), 4)), newScene(t)
			r := &reader{scene: s, feeds: s.first.Dir + "-feeds"}
			s.Check(s.Kill(s.second))
			s.Followers, s.flags = s.Followers[:1], []string{"--feeds", r.feeds}
			s.restart(s.first, unharmed)
			r.holder, r.key = s.Enrol(s.Client(), "WRITER")
			logRoutes := s.demandTwoKeys()
			reading, stop := context.WithCancel(t.Context())
			var readers sync.WaitGroup
			readers.Go(func() { r.keepReading(reading) })
			defer readers.Wait()
			defer stop()
			suffer := func(count int) {
				for _, i := range random.Perm(3)[:count] {
					r.settle()
					r.faults(random)[i]()
				}
				r.settle()
			}

			suffer(1)
			lastTrue := s.retainNewest()
			r.note(func() { r.lastTrue = lastTrue })
			if intrusion == "robbery" {
				s.Rob()
			} else {
				s.StopReplicas()
				s.Forge(s.Disk, true, map[string]func(*intruder.Intruder){
					"false seal":      func(in *intruder.Intruder) { s.Check(in.Raw(entry.Seal(entry.Hash{1}))) },
					"irregular route": logRoutes,
				}[intrusion])
				s.StartReplicas()
			}
			suffer(3)

			s.Recover(0, "--source", s.Disk, "--irregular", "void")
			s.Serve()
			r.settle()
			s.Check(s.Kill(s.first))
			alarms := s.alarmsLogged()
			s.startAlone()
			suffer(1)
			if s.alarmsLogged() > alarms {
				t.Errorf("it raised an alarm after the recovery:\n%s", s.first.LogTail())
			}
		})
	}
}
