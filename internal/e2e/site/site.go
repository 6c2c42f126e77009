// Package site runs a registry of real processes on loopback for a test, with
// the steps that members, an intruder and the operators take on it.
package site

import (
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/cluster/clustertest"
	"meridian.example/cadastre/internal/drill/stall"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Program is the path of the cadastre program. Main sets it.
var Program string

// Main is the TestMain of a package that uses sites. It builds the program once.
func Main(m *testing.M) {
	stalls = Must(stall.Start(os.TempDir()))
	clustertest.Main(m, &Program)
}

// stalls helps to explain a test that failed since a command ran out of time.
var stalls *stall.Meter

// A Site is a running registry, and the test that it belongs to. Its methods
// fail the test when a step goes wrong.
type Site struct {
	*testing.T
	*cluster.Cluster
	// Founding is the chain of epochs as the registry was founded, and LogKey its first log key.
	Founding *trust.Chain
	LogKey   *sig.PrivateKey
	// Disk is the first replica's directory.
	Disk string
	// AuditDir is the recovery's directory. NewLogKey and NewPoolKey are the files of its keys.
	AuditDir, NewLogKey, NewPoolKey string

	// patience is how long a change may take, or zero for a client's default.
	patience time.Duration
}

// Must returns value, and panics on an error.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Check fails the test on an error.
func (s *Site) Check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// Await returns once ok holds. It fails the test after so long that no busy machine is the cause.
func (s *Site) Await(what string, ok func() bool) {
	s.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatal("timed out waiting until", what)
		}
	}
}

// AwaitListening returns once a node takes connections at one of its addresses, whether or not it is ready.
func (s *Site) AwaitListening(n *cluster.Node, address string) {
	s.Helper()
	s.Await(n.Name+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			s.Check(conn.Close())
		} else if !s.Running(n) {
			s.Fatal(n.Name, "has exited:", n.LogTail())
		}
		return err == nil
	})
}

// Found starts a registry of one replica, 40 witnesses with a quorum of 25, and 3 mirrors.
func Found(t *testing.T) *Site {
	return FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 40, Quorum: 25})
}

// FoundSmall starts a registry of one replica, 7 witnesses with a quorum of 5, and 3 mirrors.
func FoundSmall(t *testing.T) *Site {
	return FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
}

// FoundOldKind is FoundSmall with an epoch of the old kind, in which the log key alone got any tree cosigned.
func FoundOldKind(t *testing.T) *Site {
	return FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, OldKind: true})
}

// FoundWith starts a registry of any shape, in a directory of the test's. An outdated one must have one replica.
func FoundWith(t *testing.T, o cluster.Options) *Site {
	t.Helper()
	began := time.Now()
	t.Cleanup(func() {
		if t.Failed() && stalls != nil {
			t.Log(stalls.Reading(began, time.Now()))
		}
	})
	o.Dir, o.Binary = t.TempDir(), Program
	var earlier *earlierLeader
	if o.OldKind || o.Mirrors == cluster.NoMirrors || o.Rules != 0 && o.Rules < trust.OldestWritableRules {
		earlier = newEarlierLeader(&o)
	}
	c, err := cluster.Create(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Kill(c.Nodes()...) })
	s := &Site{T: t, Cluster: c, Founding: Must(c.Chain()), LogKey: Must(sig.ReadKeyFile(c.Keys.Log)), Disk: c.Replicas[0].Dir}
	if earlier != nil {
		earlier.serve(s)
	}
	s.Check(c.Up(t.Context()))
	s.NewAttempt("first")
	return s
}

// StopReplicas stops every replica.
func (s *Site) StopReplicas() { s.Check(s.Stop(s.Replicas...)) }

// StartReplicas starts the replicas, and waits until they serve.
func (s *Site) StartReplicas() {
	s.Check(s.Start(s.Context(), s.Replicas...))
	s.Check(s.Wait(s.Context(), s.Replicas...))
	s.Check(s.WaitServing(s.Context()))
}

// Mock serves h at one of this test's own addresses.
func (s *Site) Mock(address string, h http.HandlerFunc) string {
	l := Must(net.Listen("tcp", address))
	server := &http.Server{Handler: h, ReadHeaderTimeout: time.Second}
	go func() { _ = server.Serve(l) }()
	s.Cleanup(func() { _ = server.Close() })
	return "http://" + l.Addr().String()
}

// Span returns the numbers from first up to, but without, end.
func Span(first, end int) (all []int) {
	for i := first; i < end; i++ {
		all = append(all, i)
	}
	return all
}
