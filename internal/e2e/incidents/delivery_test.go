package incidents

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestAReplicaThatMissedItsSeedGetsItFromASecondRunAndKeepsIt(t *testing.T) {
	s := breakIn(t)
	s.Check(s.ReplaceWithWaitingReplicas(s.Context(), "", s.NewLogKey))
	s.Check(s.Kill(s.Replicas...))
	replica := s.Replicas[0]
	flags := []string{"--source", s.Disk, "--deliver", must(sig.ReadKeyFile(replica.Key)).Public().String() + "@" + replica.Peer}
	missed := func(status int) bool {
		return bytes.Contains(s.Recover(status, flags...).All, []byte(`"undelivered":["`+replica.Peer))
	}
	if !missed(command.UnfinishedStatus) {
		t.Fatal("a replica that is down is not reported")
	}

	s.Check(s.Start(s.Context(), s.Replicas...))
	s.AwaitListening(replica, replica.Peer)
	if missed(0) {
		t.Fatal("the second run did not deliver the seed")
	}
	s.Check(s.WaitServing(s.Context()))
	s.JSON(0, "pool", "add", "203.0.113.0/24", "--trust", s.Trust, "--key", s.NewPoolKey)
	if missed(0) {
		t.Error("a replica that serves the new epoch is listed as undelivered")
	}

	// With the same flags, and no seed left, it starts from its own directory.
	s.Check(s.Kill(replica))
	s.Check(os.RemoveAll(replica.Seed))
	s.Check(s.Start(s.Context(), replica))
	s.Check(s.WaitServing(s.Context()))
	if answer := must(s.Client().Find(s.Context(), "203.0.113.0/24")); answer.Holder == nil {
		t.Error("the saved change is gone")
	}
}

func TestAReplicaWhoseSeedWentWithItsDiskCatchesUpFromItsPeers(t *testing.T) {
	t.Parallel()
	s := site.FoundWith(t, cluster.Options{Replicas: 3, Witnesses: 4, Quorum: 3, Mirrors: 3})
	s.Check(s.ReplaceWithWaitingReplicas(s.Context(), "", s.NewLogKey))
	var flags []string
	for _, replica := range s.Replicas {
		s.AwaitListening(replica, replica.Peer)
		flags = append(flags, "--deliver", must(sig.ReadKeyFile(replica.Key)).Public().String()+"@"+replica.Peer)
	}
	s.Recover(0, flags...)
	s.Check(s.WaitServing(s.Context()))
	for _, awaits := range []bool{true, false} {
		replica := s.Replicas[2]
		s.Check(errors.Join(s.Kill(replica), os.RemoveAll(replica.Seed), os.RemoveAll(replica.Dir)))
		replica.Await = awaits
		s.Check(s.Start(s.Context(), replica))
		s.Check(s.WaitServing(s.Context()))
	}
}
