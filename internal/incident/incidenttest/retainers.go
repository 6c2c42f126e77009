package incidenttest

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A Sighting is a checkpoint that a witness retains, so many seconds after dawn.
type Sighting struct {
	Epoch, Size, Second uint64
	// Adjacent is as in clock.Row.
	Adjacent bool
}

// Dawn is when the sightings begin.
var Dawn = time.Unix(1_700_000_000, 0)

// Forty founds a registry with 25 of 40 witnesses.
func Forty(t *testing.T) *trust.Chain { return trusttest.Found(t, trusttest.Founding(40, 25, 0)) }

// Retaining serves a chain's witnesses, each with the checkpoints that saw gives it. Each calls before ahead of a reply.
func Retaining(t *testing.T, chain *trust.Chain, saw func(witness int) []Sighting, before func(witness int, r *http.Request)) *Retainers {
	addresses := trust.Addresses{Cosigners: map[string]string{}}
	for i, member := range chain.Current().Config.Witnesses.Members {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			before(i, r)
			var rows []clock.Row
			for _, s := range saw(i) {
				rows = append(rows, clock.Row{Epoch: uint32(s.Epoch), Tree: checkpoint.Tree{Size: s.Size}, Time: Dawn.Unix() + int64(s.Second), Adjacent: s.Adjacent})
			}
			q, _ := clock.ParseQuery(r.URL.Query())
			_, _ = w.Write(q.Sign(chain.ID(), q.Select(rows), trusttest.Key(member.Name)))
		}))
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		addresses.Cosigners[member.Name] = server.URL
	}
	a := &Retainers{Client: cosign.NewClient(nil), Chain: chain.WithAddresses(addresses)}
	t.Cleanup(a.Client.Close)
	return a
}

// Alike gives every witness the same sightings.
func Alike(seen []Sighting) func(int) []Sighting { return func(int) []Sighting { return seen } }

// Hang has the first n witnesses never answer, and counts the calls to them.
func Hang(n int, calls *atomic.Int32) func(int, *http.Request) {
	return func(witness int, r *http.Request) {
		if witness < n {
			calls.Add(1)
			<-r.Context().Done()
		}
	}
}

// Retainers are witnesses that retain checkpoints, and a client to ask them.
type Retainers struct {
	Client *cosign.Client
	Chain  *trust.Chain
}

// SnapshotsFrom returns their snapshots as a follower has them.
func (a *Retainers) SnapshotsFrom(first uint64) *snapshots.Set {
	return snapshots.From(a.Client, a.Chain, first)
}

// SnapshotsIn returns their snapshots of a head of this size, which are kept in dir.
func (a *Retainers) SnapshotsIn(dir string, size uint64) *snapshots.Set {
	return snapshots.New(snapshots.Options{Client: a.Client, Chain: a.Chain, Dir: dir, Head: sized(size), Up: len(a.Chain.Current().Config.Witnesses.Members)})
}

// sized is a head that contains every tree up to its size.
type sized uint64

func (s sized) Size() uint64 { return uint64(s) }

func (s sized) Contains(size uint64, _ checkpoint.Hash) bool { return size <= uint64(s) }
