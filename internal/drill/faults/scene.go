package faults

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/number"
)

// A Scene is a run in the hands of its Script, with the recorded load under way. It is for one goroutine
// at a time. The script should end with the first error of a method, and return it.
type Scene struct{ r *run }

// Cluster returns the nodes.
func (s *Scene) Cluster() *cluster.Cluster { return s.r.cluster }

// Arena returns the numbers that the recorded load trades, and that the intruder steals from.
func (s *Scene) Arena() number.Range { return s.r.load.Arena() }

// Honest leaves out the cosigners that may lie or lose data.
func (s *Scene) Honest(nodes []*cluster.Node) []*cluster.Node { return without(nodes, s.r.suspects) }

// Say adds a line to the narration.
func (s *Scene) Say(format string, args ...any) { s.r.say(format, args...) }

// Broke records that the registry failed to do something unaided.
func (s *Scene) Broke(format string, args ...any) {
	s.r.recorder.Saw(promises.Progress, format, args...)
}

// Command runs a cadastre command that has no reason to fail, and records it as a violation if it does.
func (s *Scene) Command(args ...string) (succeeded bool) { return s.r.must(args...) == nil }

// Strike has one kind of fault strike any nodes but the spared, and waits until the cluster has healed.
// A fault that finds no victim is left out. A cluster that does not heal in time is a violation, and no error.
func (s *Scene) Strike(kind string, spared ...*cluster.Node) error {
	hand, err := chosen([]string{kind})
	if err != nil {
		return err
	}
	s.r.take(spared, len(spared))
	defer clear(s.r.busy)
	if _, err = s.r.episode(hand); err == nil {
		err = s.r.heal()
	}
	if errors.Is(err, errStuck) {
		return nil
	}
	return err
}

// Recover stages an intrusion, calls meanwhile, and recovers to new replicas. It then deletes the old ones' disks.
func (s *Scene) Recover(meanwhile func() error) error {
	r := s.r
	old := r.replicaDisks()
	_, err := r.episode([]kind{{name: "recovery", alone: true, strike: func(r *run) (activeFault, error) {
		return r.intrudeAndRecover(func(_ string, args []string) (int64, activeFault, error) {
			err := meanwhile()
			began := r.recorder.Now()
			if err == nil {
				err = r.must(args...)
			}
			return began, activeFault{"with every cosigner up", func() error { return nil }}, err
		})
	}}})
	if err != nil {
		return err
	}
	tampered, err := filepath.Glob(filepath.Join(r.scratch, "tampered.*"))
	for _, dir := range slices.Concat(old, tampered) {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}
