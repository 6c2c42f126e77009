package upkeep

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Upkeeps that run to the end need real replicas, and are tested in internal/e2e/upkeep.
// These tests cover what must be caught before the fence, or before a record is drafted.

var (
	oldLogKey = trusttest.Key("log-1").Public()
	newLogKey = trusttest.Key("log-2").Public()
)

// dialReplica returns a client of a replica that gives report, and knows the rules up to report.Rules.
func dialReplica(t *testing.T, report operator.Report) *operator.Client {
	t.Helper()
	mux := http.NewServeMux()
	mux.HandleFunc(operator.PathReport, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(report) })
	mux.HandleFunc(operator.PathRules, func(w http.ResponseWriter, _ *http.Request) {
		if report.Rules < rules.Version {
			http.Error(w, "a replica is not upgraded", http.StatusConflict)
		}
	})
	mux.HandleFunc(operator.PathLines, func(w http.ResponseWriter, _ *http.Request) {
		if report.Lines < trust.LinesV2 {
			http.Error(w, "a replica is not upgraded", http.StatusConflict)
		}
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := trusttest.Key("replica")
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = peer.Serve(t.Context(), listener, key, func(sig.PublicKey) bool { return true }, mux, slog.New(slog.DiscardHandler))
	})
	client, err := operator.Dial(trusttest.Key("operator"), peer.Member{Key: key.Public(), Addr: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// keyRotation returns a job that replaces the log key, and its five witnesses, of which four are a quorum.
func keyRotation(t *testing.T, version uint32, report operator.Report) (Job, []*witnesstest.Node) {
	t.Helper()
	founding := trusttest.Escrowing(5, 4)
	founding.Config.Rules = version
	return keyRotationAfter(t, founding, report)
}

func keyRotationAfter(t *testing.T, founding *trust.Record, report operator.Report) (Job, []*witnesstest.Node) {
	t.Helper()
	server := httptest.NewUnstartedServer(nil)
	founding.Config.Mirrors.Members[0].URL = "http://" + server.Listener.Addr().String()
	chain, witnesses := witnesstest.New(t, trusttest.Found(t, founding))
	witnesstest.Start(witnesses...)
	witnesstest.Wait(witnesses...)
	m, err := mirror.Open(mirror.Config{Dir: t.TempDir(), Key: trusttest.Key("mirror-0"), Chain: chain, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	server.Config.Handler = m.Handler()
	server.Start()
	t.Cleanup(func() { server.Close(); _ = m.Close() })
	report.Leader = "leader"
	job := Job{
		Dir: t.TempDir(), Chain: chain, Replica: dialReplica(t, report), Log: progress.New(io.Discard),
		Edit: func(c *trust.Config) { c.LogKey = newLogKey },
	}
	for _, trustee := range founding.Config.Trustees {
		job.Trustees.AtHand = append(job.Trustees.AtHand, ceremony.Trustee{Key: trusttest.Key(trustee.Name), Ledger: job.path(trustee.Name)})
	}
	return job, witnesses
}

func TestUpkeepThatCouldNotFinishFencesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*Job, []*witnesstest.Node)
		want  string
	}{
		"no change": {
			func(j *Job, _ []*witnesstest.Node) { j.Edit = func(*trust.Config) {} },
			"nothing would change",
		},
		"a log key that the replica lacks": {
			func(j *Job, _ []*witnesstest.Node) {
				j.Edit = func(c *trust.Config) { c.LogKey = trusttest.Key("elsewhere").Public() }
			},
			"cannot read the log key",
		},
		"a replica that has no leader": {
			func(j *Job, _ []*witnesstest.Node) {
				j.Replica = dialReplica(t, operator.Report{LogKeys: []sig.PublicKey{newLogKey}})
			},
			"nothing was fenced",
		},
		"no mirrors": {
			func(j *Job, _ []*witnesstest.Node) { j.Edit = func(c *trust.Config) { c.Mirrors = trust.Group{} } },
			"no mirror is listed",
		},
		"a quorum of under half": {
			func(j *Job, _ []*witnesstest.Node) { j.Edit = func(c *trust.Config) { c.Witnesses.Quorum = 2 } },
			"quorum",
		},
		"too few witnesses up": {
			func(_ *Job, witnesses []*witnesstest.Node) {
				witnesses[3].Stop()
				witnesses[4].Stop()
			},
			"3 of the 4 cosigners",
		},
		"witnesses listed with the wrong keys": {
			func(j *Job, _ []*witnesstest.Node) {
				j.Edit = func(c *trust.Config) {
					members := c.Witnesses.Members
					members[3].Key, members[4].Key = members[4].Key, members[3].Key
				}
			},
			"3 of the 4 cosigners",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job, witnesses := keyRotation(t, rules.Version, operator.Report{LogKeys: []sig.PublicKey{oldLogKey, newLogKey}})
			c.spoil(&job, witnesses)
			if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want an error about %q", err, c.want)
			}
			if _, err := os.Stat(job.path(fenceFile)); !errors.Is(err, os.ErrNotExist) {
				t.Errorf("a fence order was drafted: %v", err)
			}
		})
	}
}

func TestNewestRulesAreNamedOnlyOnceEveryReplicaKnowsThem(t *testing.T) {
	const older = rules.Version - 1
	for _, known := range []uint32{older, rules.Version} {
		job, _ := keyRotation(t, older, operator.Report{Rules: known})
		if named, err := job.rulesToName(t.Context()); named != max(known, trust.OldestWritableRules) || err != nil {
			t.Errorf("the replicas know version %d, and the record would name %d: %v", known, named, err)
		}
		job.NewestRules = true
		if _, err := job.rulesToName(t.Context()); (err == nil) != (known == rules.Version) {
			t.Errorf("the replicas know version %d, and insisting on the newest gives %v", known, err)
		}
	}
}

func TestAnUpkeepNamesRulesThatTakeWritesAndSaysWhatTheNewestCost(t *testing.T) {
	for known, want := range map[uint32]string{0: fmt.Sprint("naming version ", trust.OldestWritableRules), rules.Version: "Followers, monitors"} {
		job, _ := keyRotation(t, 4, operator.Report{Rules: known})
		var said strings.Builder
		job.Log = progress.New(&said)
		if named, err := job.rulesToName(t.Context()); err != nil || named < trust.OldestWritableRules || !strings.Contains(said.String(), want) {
			t.Errorf("the replicas know version %d, and it names %d and says %q: %v", known, named, said.String(), err)
		}
	}
}

func TestAnUpkeepFencesNothingUntilEveryReplicaAndEnoughWitnessesKnowItsRecordsVersion(t *testing.T) {
	for name, c := range map[string]struct {
		lines, down int
		want        bool
	}{
		"all are upgraded":           {trust.Lines, 0, true},
		"a replica is not":           {0, 0, false},
		"no witness would be spared": {trust.Lines, 1, false},
	} {
		job, witnesses := keyRotationAfter(t, trusttest.Founding(5, 4, 1), operator.Report{Lines: c.lines})
		for _, w := range witnesses[:c.down] {
			w.Stop()
		}
		client := cosign.NewClient(nil)
		t.Cleanup(client.Close)
		_, roll, err := job.rollCall(t.Context(), client, &job.Chain.Current().Config)
		if err != nil || (job.checkVersionIsKnown(t.Context(), 2, roll) == nil) != c.want {
			t.Errorf("%s: want %v; %v", name, c.want, err)
		}
	}
}

func TestWitnessThatMovedIsFencedAtItsNewURL(t *testing.T) {
	job, witnesses := keyRotation(t, rules.Version, operator.Report{})
	next := job.Chain.Current().Config.Clone()
	// Only the next roster says where four of the five are.
	job.Chain = job.Chain.WithAddresses(trust.Addresses{})
	for i, w := range witnesses {
		next.Witnesses.Members[i].URL = w.URL
	}
	witnesses[4].Stop()
	client := cosign.NewClient(nil)
	defer client.Close()
	reached, _, err := job.rollCall(t.Context(), client, &next)
	if err != nil {
		t.Fatal(err)
	}
	for _, w := range witnesses[:4] {
		if got := reached.Addresses().Cosigners[w.Name]; got != w.URL {
			t.Errorf("%s would be fenced at %q, and is at %s", w.Name, got, w.URL)
		}
	}
}

func TestCosignersWhoseDisksTakeNoWriteDoNotPassTheRollCall(t *testing.T) {
	job, witnesses := keyRotation(t, rules.Version, operator.Report{})
	for _, w := range witnesses[:2] {
		dir := w.Dir
		// No file can be made below it.
		if err := errors.Join(os.Rename(dir, filepath.Join(t.TempDir(), "away")), os.WriteFile(dir, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	next := job.Chain.Current().Config.Clone()
	client := cosign.NewClient(nil)
	defer client.Close()
	if _, _, err := job.rollCall(t.Context(), client, &next); err == nil || !strings.Contains(err.Error(), "takes no write") {
		t.Errorf("with 3 of the 4 that it needs, got %v", err)
	}
}

func TestReplicaOnAnotherBranchThanTheWitnessesIsNotUsed(t *testing.T) {
	testenv.Slow(t)
	witnessed, forked := trusttest.NewLog(20, 20).Tree(20), trusttest.NewLog(20, 10).Tree(20)
	job := Job{Replica: dialReplica(t, operator.Report{Line: []checkpoint.Tree{forked}})}
	if err := job.awaitReplica(t.Context(), witnessed); err == nil || !strings.Contains(err.Error(), "cadastre recover") {
		t.Errorf("a replica with another root at the same size: %v", err)
	}
	if err := job.awaitReplica(t.Context(), forked); err != nil {
		t.Errorf("a replica that holds the head: %v", err)
	}
}

func TestDirectoryOfAnotherChangeIsNotResumed(t *testing.T) {
	job, _ := keyRotation(t, rules.Version, operator.Report{})
	epoch := job.Chain.Current()
	record := epoch.Draft(trust.Upkeep, epoch.Record.Head, epoch.Fence("upkeep"), nil)
	record.Config = epoch.Config.Clone()
	job.Edit(&record.Config)
	if err := job.resume(record); err != nil {
		t.Errorf("the same change: %v", err)
	}
	job.Edit = func(c *trust.Config) { c.LogKey = trusttest.Key("log-3").Public() }
	if err := job.resume(record); err == nil || !strings.Contains(err.Error(), "another change") {
		t.Errorf("another change: %v", err)
	}
}

func TestNoUpkeepIsDraftedThatKeepsARegistryWithoutMirrors(t *testing.T) {
	job := Job{Chain: trusttest.Found(t, trusttest.Founding(5, 4, 0))}
	next := job.Chain.Current().Config.Clone()
	if err := job.check(&next, &operator.Report{LogKeys: []sig.PublicKey{next.LogKey}}); err == nil || !strings.Contains(err.Error(), "no mirror is listed") {
		t.Errorf("got %v", err)
	}
}

// The epoch is fenced by then, and the upgrade has changed which rules are the newest.
func TestAnUpkeepForTheNewestRulesThatAnEarlierReleaseDraftedCanBeFinished(t *testing.T) {
	job, _ := keyRotation(t, rules.Version-2, operator.Report{})
	job.Edit, job.NewestRules = func(*trust.Config) {}, true
	epoch := job.Chain.Current()
	record := trusttest.Recovery(epoch, epoch.Record.Head)
	record.Kind, record.Pool, record.StateRoot, record.Config = trust.Upkeep, entry.Setup{}, trust.Hash{}, epoch.Config.Clone()
	record.Config.Rules = rules.Version - 1
	if err := job.resume(record); err != nil {
		t.Errorf("before its epoch has opened: %v", err)
	}
	job.Chain = trusttest.Extend(t, job.Chain, record)
	if err := job.resume(record); err == nil || !strings.Contains(err.Error(), "new --dir") {
		t.Errorf("a finished upkeep passes for one that adopts the newest rules: %v", err)
	}
}

func TestAnotherReasonReplacesAnUpkeepsUnsignedFence(t *testing.T) {
	job, _ := keyRotation(t, rules.Version, operator.Report{Rules: rules.Version, LogKeys: []sig.PublicKey{oldLogKey, newLogKey}})
	job.Trustees.AtHand = nil
	for _, job.Reason = range []string{"first", "second"} {
		_, err := Run(t.Context(), job)
		if _, waiting := errors.AsType[*ceremony.Waiting](err); !waiting {
			t.Fatal(err)
		}
		order, err := durable.Load(job.path(fenceFile), trust.ParseFence)
		if err != nil || order.Reason != job.Reason {
			t.Fatalf("with the reason %q, the fence is %+v: %v", job.Reason, order, err)
		}
	}
}

func TestAnOrderThatWasSignedInPlaceIsNotSentIfNoRecordCouldFollow(t *testing.T) {
	testenv.Slow(t)
	job, witnesses := keyRotation(t, rules.Version, operator.Report{Rules: rules.Version, LogKeys: []sig.PublicKey{oldLogKey, newLogKey}})
	// The next epoch drops two witnesses, so its roll call passes without them.
	job.Edit = func(c *trust.Config) { c.Witnesses.Members, c.Witnesses.Quorum = c.Witnesses.Members[:3], 3 }
	order := job.Chain.Current().Fence("upkeep")
	late := job.Trustees.AtHand[0].Key
	for _, trustee := range job.Trustees.AtHand[1:] {
		order.Sign(trustee.Key)
	}
	job.Trustees.AtHand = nil
	if err := os.WriteFile(job.path(fenceFile), trust.MarshalDraft(order), 0o600); err != nil {
		t.Fatal(err)
	}
	fails := func(want string) {
		t.Helper()
		if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want an error about %q", err, want)
		}
	}
	witnesses[3].Mute(true)
	witnesses[4].Mute(true)
	fails("nothing was fenced")
	if witnesses[0].Witness.Store().State().Fence != nil {
		t.Fatal("a witness was fenced")
	}

	// Once the order is out, no run may say otherwise. This replica's log is never the witnesses'.
	witnesses[3].Mute(false)
	fails("may have reached the witnesses")
	witnesses[3].Mute(true)
	fails("may have reached the witnesses")

	// Nor does one more signature make it another order.
	order.Sign(late)
	if err := os.WriteFile(job.path(fenceFile), trust.MarshalDraft(order), 0o600); err != nil {
		t.Fatal(err)
	}
	fails("may have reached the witnesses")
}

func TestAChangeoverThatLosesANodeAfterItsFenceIsNotCalledNeedless(t *testing.T) {
	testenv.Slow(t)
	job, witnesses := keyRotationAfter(t, trusttest.Founding(5, 4, 1), operator.Report{Lines: trust.Lines, LogKeys: []sig.PublicKey{oldLogKey}})
	job.Edit, job.NewestRules = func(*trust.Config) {}, true
	fails := func(want string) {
		t.Helper()
		if _, err := job.draft(t.Context()); err == nil || !strings.Contains(err.Error(), "may have reached the witnesses") || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want an error about the fence and %q", err, want)
		}
	}
	fails("another --replica")
	witnesses[4].Stop()
	fails("another --replica") // and not that nothing would change
	witnesses[3].Stop()
	fails("3 of the 4 cosigners")
}

func TestAnUpkeepThatWouldLeaveNoRoomForARecoveryFencesNothing(t *testing.T) {
	testenv.Slow(t)
	job, _ := keyRotation(t, rules.Version, operator.Report{LogKeys: []sig.PublicKey{newLogKey}})
	job.Edit = func(c *trust.Config) {
		c.LogKey, c.Replicas = newLogKey, []string{"https://replica.example/" + strings.Repeat("x", trust.MaxFileBytes/4)}
	}
	_, err := Run(t.Context(), job)
	if _, noFence := os.Stat(job.path(fenceFile)); err == nil || noFence == nil || !strings.Contains(err.Error(), "kept for recoveries") {
		t.Errorf("%.500v", err)
	}
}
