package soak

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/testenv"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAShortSoakHasEveryStepAndSamplesEveryRole(t *testing.T) {
	testenv.Slow(t)
	if runtime.GOOS != "linux" {
		testenv.Lacks(t, "processes are sampled through /proc")
	}
	o := Options{
		Cluster: cluster.Options{Dir: filepath.Join(t.TempDir(), "soak"), Witnesses: 8},
		Records: 1500, Holders: 60, Lookups: 200, Updates: 50, Seed: 1, Narration: t.Output(),
		Duration: 10 * time.Second, FaultEvery: 4 * time.Second, SitEvery: time.Hour, SampleEvery: 250 * time.Millisecond,
	}
	r, err := Run(t.Context(), o)
	must(t, err)
	if r.Describe(t.Output()); r.Failure() != nil {
		t.Fatal(r.Failure())
	}
	if p := r.Promises; p.FaultsByKind["recovery"] != 1 || p.Faults < 2 || p.Quarantined == 0 || r.Sittings != 1 {
		t.Error("a fault, a sitting or the recovery is missing")
	}
	if r.Load.UpdatesSaved == 0 || r.Load.LookupsAnswered == 0 || r.Load.Records != o.Records {
		t.Error("the load did not run, or took the recorded load's records for its own")
	}

	file, err := os.ReadFile(filepath.Join(o.Cluster.Dir, SamplesFile))
	must(t, err)
	var samples []Sample
	for line := range strings.Lines(string(file)) {
		samples = append(samples, Sample{})
		must(t, json.Unmarshal([]byte(line), &samples[len(samples)-1]))
	}
	for role, file := range map[cluster.Role]string{
		cluster.Replica: "raft/wal", cluster.Witness: "latest", cluster.Mirror: "log/N.tail", cluster.Follower: "state", roleMonitor: "copy/log/N.tail",
	} {
		for _, gauge := range []string{resident, goroutines, descriptors, sockets, mappings, series, disk + file} {
			if !slices.ContainsFunc(samples, func(s Sample) bool { return s.Role == role && s.Gauges[gauge] > 0 }) {
				t.Errorf("no sample of a %s has %q", role, gauge)
			}
		}
		// It is 0 until the first collection.
		if !slices.ContainsFunc(samples, func(s Sample) bool { _, read := s.Gauges[liveHeap]; return s.Role == role && read }) {
			t.Errorf("no sample of a %s has its live heap", role)
		}
	}

	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "new directory") {
		t.Errorf("a second run in the same directory: %v", err)
	}
}

func TestGrowthTellsALeakFromWarmingUpAndFromBacklogs(t *testing.T) {
	var samples []Sample
	for second := range 400 {
		add := func(name string, start int, g gauges) {
			samples = append(samples, Sample{Seconds: float64(second), Entries: uint64(1000 * second), Name: name, Role: cluster.Mirror, Start: start, Gauges: g})
		}
		at := float64(second)
		steady := gauges{liveHeap: min(at, 90) * 1e6, goroutines: 30, disk + "wal": float64(second % 50)}
		if second > 380 {
			steady[goroutines] = 5000 // a fault
		}
		if second%7 == 0 {
			delete(steady, goroutines) // frozen
		}
		if second >= 250 {
			steady[disk+"left behind"] = 4e5
		}
		add("steady", 1, steady)
		add("leaking", 1, gauges{liveHeap: 16_000 * at})
		add("restarted", second/100, gauges{liveHeap: 1e9 * at, sockets: at})
	}
	want := []Growth{
		{Role: cluster.Mirror, Gauge: disk + "left behind", Lived: 399, Early: 0, Late: 4e5, Peak: 4e5, PerEntry: 2},
		{Role: cluster.Mirror, Gauge: disk + "wal", Lived: 399, Peak: 49},
		{Role: cluster.Mirror, Gauge: goroutines, Lived: 399, Early: 30, Late: 30, Peak: 5000},
		{Role: cluster.Mirror, Gauge: liveHeap, Lived: 399, Early: 1.6e6, Late: 4.8e6, Peak: 399 * 16_000, PerEntry: 16},
	}
	if got := growthOf(samples); !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}
