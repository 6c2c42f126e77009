package replica

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// powers lists what a key can do at the first replica, where an enrolment has brought details.
func (g *registry) powers(key *sig.PrivateKey, enrolment savedChange, details entry.Document) (can []string) {
	url, ctx := "http://"+g.public[0], g.t.Context()
	if _, err := archive.NewRemote(url, key, nil).Get(ctx, fmt.Sprintf("%s/%d/%s", archive.DocumentsPath, enrolment.index, details.Hash()), 1<<20); err == nil {
		can = append(can, "read the archive's documents")
	}
	request := api.DocumentRequest{Index: uint64(enrolment.index), Hash: details.Hash(), Time: g.at(0).Status().Cosigned.Unix(), Key: key.Public()}
	request.Signature = key.Sign(request.Digest(g.chain.ID()))
	body, err := json.Marshal(request)
	check(g.t, err)
	reply, err := http.Post(url+api.PathDocument, "application/json", bytes.NewReader(body))
	check(g.t, err)
	check(g.t, reply.Body.Close())
	if reply.StatusCode == http.StatusOK {
		can = append(can, "get a document")
	}
	for _, path := range []string{operator.PathReport, delivery.SeededPath} {
		if _, err := g.operator(0, key).Call(ctx, path, nil); err == nil {
			can = append(can, "call "+path)
		}
	}
	return can
}

func TestNoRetiredKeyCountsAtAReplica(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	staff := map[string]*sig.PrivateKey{"log": logKey, "trustee": trusteeKey, "mirror": testKey("mirror")}
	all := map[string]*sig.PrivateKey{"operator": operatorKey, "registrar": registrarKey, "member": testKey("ACME")}
	maps.Copy(all, staff)
	for _, scene := range []string{"it runs on after a recovery", "it cannot follow an upkeep", "it starts and reaches nobody"} {
		t.Run(scene, func(t *testing.T) {
			g := newRegistry(t, 1)
			details := entry.NewDocument([]byte("personal data"))
			enrolment := g.save(0, g.enrol("ACME", details))
			g.hold(enrolment)
			for name, key := range all {
				if len(g.powers(key, enrolment, details)) == 0 {
					t.Fatalf("the %s's key counts for nothing even at first", name)
				}
			}
			record := g.fenceForRotation()
			record.Config.Trustees[0].Key, record.Config.Mirrors.Members[0].Key = testKey("next trustee").Public(), testKey("next mirror").Public()
			retired := staff
			if scene != "it cannot follow an upkeep" {
				retired = all
				record.Kind, record.Pool, record.StateRoot = trust.Recovery, g.chain.Current().Record.Pool, trust.Hash{1}
			}
			record.Signatures = nil
			record.Sign(trusteeKey)
			next, err := g.chain.Extend(record)
			check(t, err)
			if scene == "it starts and reaches nobody" {
				g.stop(0)
				g.silence("w1", "w2", "w3", "w4", "mirror")
				g.start(0)
				g.eventually("it serves", func() bool { return g.at(0).View() != nil })
			} else {
				for _, w := range g.witnesses {
					check(t, w.Store().Learn(trust.Bundle{Records: next.Records(1)}))
				}
				g.eventually("it hears of the record", func() bool { return g.at(0).newestChain().Current().Number == 2 })
			}
			for name, key := range retired {
				can := g.powers(key, enrolment, details)
				if scene == "it starts and reaches nobody" { // its operator must be able to ask what is wrong
					can = slices.DeleteFunc(can, func(power string) bool { return strings.HasPrefix(power, "call ") })
				}
				if len(can) > 0 {
					t.Errorf("the %s's key can still %q", name, can)
				}
			}
			if scene == "it cannot follow an upkeep" && len(g.powers(testKey("ACME"), enrolment, details)) == 0 {
				t.Error("a member, whom no upkeep retires, has lost its document")
			}
			if g.at(0).View() == nil {
				t.Error("reads have stopped")
			}
		})
	}
}

// rivalRecords fences the epoch, and returns two chains with a record for the next.
func (g *registry) rivalRecords() (upkeep, recovery *trust.Chain) {
	record := g.fenceForRotation()
	upkeep, err := g.chain.Extend(record)
	check(g.t, err)
	rival := *record
	rival.Kind, rival.Pool, rival.StateRoot, rival.Signatures = trust.Recovery, g.chain.Current().Record.Pool, trust.Hash{1}, nil
	rival.Sign(trusteeKey)
	recovery, err = g.chain.Extend(&rival)
	check(g.t, err)
	return upkeep, recovery
}

func TestAReplicaThatRestartsAmongOnlyItsPeersHearsOfTheirRecovery(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	details := entry.NewDocument([]byte("personal data"))
	enrolment := g.save(0, g.enrol("ACME", details))
	g.hold(enrolment)
	_, recovery := g.rivalRecords()
	g.stop(0)
	g.silence("w1", "w2", "w3", "w4", "mirror")
	g.at(1).heardOf.Hear(recovery)
	g.at(2).heardOf.Hear(recovery)
	g.start(0)
	g.eventually("it takes its peers' word", func() bool { return g.at(0).knowsErasures() })
	for _, key := range []*sig.PrivateKey{testKey("ACME"), logKey, operatorKey} {
		if can := g.powers(key, enrolment, details); len(can) > 0 {
			t.Errorf("the retired key %s can still %q", key.Public(), can)
		}
	}
}

func TestARivalUpkeepHidesNoRecovery(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	upkeep, recovery := g.rivalRecords()
	g.at(0).heardOf.Hear(upkeep)
	for _, w := range g.witnesses {
		check(t, w.Store().Learn(trust.Bundle{Records: recovery.Records(1)}))
	}
	g.eventually("it hears of the recovery", g.at(0).knowsOfRecovery)
	if g.at(0).heardOf.Hear(upkeep); !g.at(0).knowsOfRecovery() {
		t.Error("the rival makes it forget the recovery")
	}
}

func TestAnEditedPeerListKeepsAReplacementThroughARecovery(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	newcomer, swap := g.replaceThird()
	seed, peers := g.recoverWithout(), slices.Clone(g.peers)
	peers[2] = swap.New
	g.startAmong(0, seed, peers)
	g.startAmong(1, seed, peers)
	g.eventually("a leader has heard the witnesses", func() bool {
		l := g.at(g.leading()).leader.Load()
		return l != nil && l.proven.Load()
	})
	g.eventually("the listed key is let in", func() bool { return g.letsIn(0, newcomer) })
	if g.letsIn(0, g.keys[2]) {
		t.Error("the key that the list leaves out is let in")
	}
}
