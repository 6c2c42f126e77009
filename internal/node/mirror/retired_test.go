package mirror

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/operators"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

var privateRoutes = []string{
	"GET " + archive.DocumentsPath, "GET " + archive.DocumentsPath + "/digest", "GET " + archive.DocumentsPath + "/0/00", "GET " + logindex.Path,
	"POST " + addDocumentsPath, "POST " + addVerdictsPath, "POST " + certificates.AddPath, "POST " + rewindPath,
	"POST " + partsPrefix + addEntriesPath, "POST " + partsPrefix + addDocumentsPath, "POST " + partsPrefix + addVerdictsPath,
}

// admitted lists the private routes at which a key gets past the guard.
func (f *fixture) admitted(name string) (in []string) {
	for _, route := range privateRoutes {
		method, path, _ := strings.Cut(route, " ")
		reply, err := archive.NewRemote(f.url, trusttest.Key(name), nil).Do(f.t.Context(), method, path, nil)
		must(f.t, err)
		must(f.t, reply.Body.Close())
		if reply.StatusCode != http.StatusForbidden && reply.StatusCode != http.StatusServiceUnavailable {
			in = append(in, route)
		}
	}
	return in
}

// posts reports whether the mailbox takes a key's letter, with a pass of chain's epoch.
func (f *fixture) posts(chain *trust.Chain, name string) bool {
	addresses := chain.Addresses()
	addresses.Cosigners = map[string]string{"mirror-0": f.url}
	box, err := mailbox.Open(chain.WithAddresses(addresses), mailbox.Commander, trusttest.Key(name))
	must(f.t, err)
	defer box.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), 20*time.Second)
	defer cancel()
	return box.Post(ctx, []byte("a letter")) == nil
}

// jam keeps the mirror from storing the trustees' statements, as a full or read-only disk does, until undo is called.
func (f *fixture) jam() (undo func()) {
	path := filepath.Join(f.config.Dir, "cosigner", "statements")
	must(f.t, os.RemoveAll(path))
	must(f.t, os.MkdirAll(filepath.Join(path, "in the way"), 0o700))
	return func() { must(f.t, os.RemoveAll(path)) }
}

func TestNoRetiredKeyCountsAtAMirror(t *testing.T) {
	retired := []string{"log-1", "operator", "trustee-0", "mirror-1"}
	for _, fault := range []string{"none", "its disk takes no record", "it slept through the recovery"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			founding := trusttest.Escrowing(1, 1)
			founding.Config.Mirrors = trusttest.Group("mirror", 2, 2)
			f := setUpFrom(t, founding)
			f.restart(func() { f.config.Operators = []operators.Grant{{Key: trusttest.Key("operator").Public()}} })
			for _, name := range retired {
				if len(f.admitted(name)) == 0 {
					t.Fatalf("%s counts for nothing even before the recovery", name)
				}
			}
			record := trusttest.Recovery(f.chain.Current(), f.tree(0))
			record.Config.Trustees[0].Key = trusttest.Key("next trustee").Public()
			record.Config.Mirrors.Members[1].Key = trusttest.Key("next mirror").Public()
			recovered := trusttest.Extend(t, f.chain, record)
			client := cosign.NewClient(nil)
			defer client.Close()
			self := trust.Cosigner{Name: "mirror-0", URL: f.url}

			switch fault {
			case "none":
				must(t, client.OpenEpoch(t.Context(), self, recovered))
			case "its disk takes no record":
				undo := f.jam()
				if client.OpenEpoch(t.Context(), self, recovered) == nil {
					t.Fatal("it says that it has stored the record")
				}
				if shown, err := client.Statements(t.Context(), self, f.chain); err != nil || len(shown.Records) != 1 {
					t.Errorf("it hides the record from those who ask: %v", err)
				}
				undo()
				if _, err := f.try([]byte("a forgery")); err == nil {
					t.Error("once it has room, it cosigns in the closed epoch")
				}
			default:
				f.stop()
				must(t, client.OpenEpoch(t.Context(), f.witnesses[0].Cosigner, recovered))
				f.witnesses[0].Mute(true)
				f.start()
			}
			for _, name := range retired {
				if in := f.admitted(name); len(in) > 0 {
					t.Errorf("%s still counts at %q", name, in)
				}
			}
			f.witnesses[0].Mute(false)
			f.awaitReady()
			if in := f.admitted("log-2"); !slices.Equal(in, privateRoutes) {
				t.Errorf("the new log key counts only at %q", in)
			}
			if len(f.admitted("next trustee")) == 0 {
				t.Error("the new trustee reads no document")
			}
		})
	}
}

func TestMailboxOfAMirrorThatCannotStoreARecoveryRefusesTheOldOperator(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.restart(func() { f.config.Operators = []operators.Grant{{Key: trusttest.Key("operator").Public()}} })
	if !f.posts(f.chain, "operator") {
		t.Fatal("the operator cannot post even before the recovery")
	}
	f.jam()
	recovered := trusttest.Extend(t, f.chain, trusttest.Recovery(f.chain.Current(), f.tree(0)))
	if f.mirror.store.Learn(trust.Bundle{Records: recovered.Records(1)}) == nil {
		t.Fatal("the record was stored")
	}
	if f.posts(f.chain, "operator") {
		t.Error("the retired key still posts")
	}
}

func TestMirrorTellsADroppedWitnessThatWasAwayOrHasForgotten(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUpFrom(t, trusttest.Escrowing(4, 3))
	f.save([]byte("a change"))
	dropped := f.witnesses[3]
	dropped.Stop()
	record := trusttest.Recovery(f.chain.Current(), f.tree(1))
	record.Config.Witnesses.Members = record.Config.Witnesses.Members[:3]
	f.chain = trusttest.Extend(t, f.chain, record)
	f.pusher, f.previous = NewPusher(f.url, trusttest.Key("log-2"), nil), nil
	f.save([]byte("the record"))
	f.save([]byte("a later change")) // which shows the mirror that the epoch has opened
	for _, other := range f.witnesses[:3] {
		other.Mute(true) // as if they had been replaced too
	}
	for _, disk := range []string{"its own disk", "an empty disk"} {
		witnesstest.Start(dropped)
		for deadline := time.Now().Add(2 * time.Minute); dropped.Witness.Store().Chain().Current().Number != 2; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("on %s, the dropped witness is never told of the epoch", disk)
			}
		}
		dropped.Stop()
		dropped.Dir = t.TempDir()
	}
}

// No witness answers, as when the new epoch has dropped those that the mirror knows.
func TestTheLeaderTellsAMirrorThatHasJustStartedOfANewEpoch(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.stop()
	f.witnesses[0].Mute(true)
	f.recoverAt(0)
	f.start()
	// From its first challenge on, the leader signs every call.
	if _, err := f.pusher.post(t.Context(), addDocumentsPath, nil); gate.StatusOf(err) != http.StatusServiceUnavailable {
		t.Fatalf("a call that needs the log key got %v", err)
	}
	if _, err := f.try([]byte("the opening")); err == nil {
		t.Error("it cosigns before a witness has answered")
	}
	if epoch := f.mirror.store.Chain().Current().Number; epoch != 2 {
		t.Errorf("it stays in epoch %d", epoch)
	}
}
