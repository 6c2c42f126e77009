package faults_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults"
	"meridian.example/cadastre/internal/drill/load"
	"meridian.example/cadastre/internal/testenv"
)

func TestNoUpdateOutrunsDistantMirrorsAndAKilledReplicaComesBack(t *testing.T) {
	testenv.Slow(t)
	besideOthers(t)
	o := small(t)
	if _, err := cluster.Up(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if c, err := cluster.Load(o); err != nil || c.Down() != nil {
			t.Error("the cluster could not be stopped")
		}
	})
	const trip = 400 * time.Millisecond
	var result *load.Result
	err := faults.Afar(t.Context(), o, faults.RoundTrips{Mirrors: trip}, func(c *cluster.Cluster) error {
		trustees, err := cluster.ReadKeys(c.Keys.Trustees...)
		if err != nil {
			return err
		}
		member, err := client.Open(c.Trust, client.Options{Dir: t.TempDir()})
		if err != nil {
			return err
		}
		defer member.Close()
		result, err = load.Run(t.Context(), member, load.Options{
			Updates: 5, Duration: time.Second, Timeout: time.Minute, Trustees: trustees, Log: progress.New(t.Output()),
		})
		if err != nil {
			return err
		}
		return c.Kill(c.Replicas[0])
	})
	if err != nil {
		t.Fatal(err)
	}
	if result.UpdatesSaved == 0 || result.SavedP99 < float64(trip.Milliseconds()) {
		t.Errorf("%d updates were saved, within %.0f ms, by mirrors %v away", result.UpdatesSaved, result.SavedP99, trip)
	}
	after, err := cluster.Load(o)
	if err != nil || slices.ContainsFunc(after.Nodes(), func(n *cluster.Node) bool { return !after.Running(n) }) {
		t.Errorf("a node is down afterwards (%v)", err)
	}
}
