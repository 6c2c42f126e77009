package recovery_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A scene is a generated intrusion, with real witnesses and mirrors on loopback.
type scene struct {
	*testing.T
	// purpose is that of its audits.
	purpose audit.Purpose
	*history.Expected
	history            history.Dir
	chain              *trust.Chain
	witnesses, mirrors []*node
	// options recover it, with three trustees at hand.
	options recovery.Options
}

// A node drops every request until it is started, and while it is down.
type node struct {
	name    string
	url     string
	witness *witness.Witness
	handler atomic.Pointer[http.Handler]
	down    atomic.Bool
	// answersRoll exempts the roll call from down.
	answersRoll atomic.Bool
}

func (n *node) serve(h http.Handler) { n.handler.Store(&h) }

func (n *node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := n.handler.Load()
	if h == nil || n.down.Load() && (!n.answersRoll.Load() || !r.URL.Query().Has(cosign.ProbeParameter)) {
		panic(http.ErrAbortHandler)
	}
	(*h).ServeHTTP(w, r)
}

func setDown(down bool, nodes ...*node) {
	for _, n := range nodes {
		n.down.Store(down)
		n.answersRoll.Store(false)
	}
}

// failAfterRollCall has nodes say that they are up for the next epoch, and answer nothing else.
func failAfterRollCall(nodes ...*node) {
	for _, n := range nodes {
		n.down.Store(true)
		n.answersRoll.Store(true)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *scene) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// stages bounds how many scenes run at once, since each holds hundreds of sockets.
var stages = make(chan struct{}, 6)

// generate makes a scene and starts nothing, so that a test can alter the disks.
func generate(t *testing.T, attack string, changes uint64) *scene {
	return generateWith(t, history.Options{Changes: changes, Attack: attack, Seed: 1})
}

// generateOld is generate for an epoch of the old kind, in which the log key alone gets any tree cosigned by witnesses of an earlier release.
func generateOld(t *testing.T, attack string, changes uint64) *scene {
	return generateWith(t, history.Options{Changes: changes, Attack: attack, Seed: 1, OldKind: true})
}

func generateWith(t *testing.T, options history.Options) *scene {
	t.Parallel()
	stages <- struct{}{}
	t.Cleanup(func() { <-stages })
	s := &scene{T: t, history: history.Dir(t.TempDir())}
	s.Expected = must(history.Generate(t.Context(), s.history, options, nil))
	addresses := trust.Addresses{Cosigners: map[string]string{}}
	listen := func(kind string, count int) (nodes []*node) {
		for i := range count {
			n := &node{name: history.Name(kind, i)}
			server := httptest.NewServer(n)
			t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
			n.url, addresses.Cosigners[n.name], nodes = server.URL, server.URL, append(nodes, n)
		}
		return nodes
	}
	s.witnesses, s.mirrors = listen("witness", s.WitnessCount()), listen("mirror", history.Mirrors)
	s.chain = must(trust.Parse(must(os.ReadFile(s.history.Trust())))).WithAddresses(addresses)
	var copies []string
	for _, source := range s.Sources {
		if !strings.HasPrefix(source.Name, "mirror") {
			copies = append(copies, s.history.Copy(source.Name))
		}
	}
	s.options = s.attempt("first", copies...)
	return s
}

func start(t *testing.T, attack string) *scene {
	return generate(t, attack, history.MinChanges).started()
}

func startOld(t *testing.T, attack string) *scene {
	return generateOld(t, attack, history.MinChanges).started()
}

func (s *scene) started() *scene {
	s.startWitnesses()
	s.startMirrors()
	// A mirror that surveys the witnesses only after a test has split them takes one branch for its floor.
	for _, n := range s.mirrors {
		for n.isSurveying() && sleep.For(s.Context(), 5*time.Millisecond) {
		}
	}
	return s
}

func (n *node) isSurveying() bool {
	reply := httptest.NewRecorder()
	n.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/healthz", nil))
	return strings.Contains(reply.Body.String(), "just started")
}

// attempt returns the options of a recovery with its own directory and keys.
func (s *scene) attempt(name string, sources ...string) recovery.Options {
	client := cosign.NewClient(nil)
	s.Cleanup(client.Close)
	o := recovery.Options{
		Setup:  audit.Setup{Chain: s.chain, Dir: s.TempDir(), Client: client, Sources: provenlog.Sources{Locations: sources, Key: s.Key("trustee0")}},
		LogKey: s.Key(name + " log"),
		Pool:   entry.Setup{Contacts: []entry.Contact{{Key: s.Key(name + " registrar").Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
	}
	for i := range history.TrusteeQuorum {
		name := history.Name("trustee", i)
		o.Signatures.AtHand = append(o.Signatures.AtHand, ceremony.Trustee{Key: s.Key(name), Ledger: filepath.Join(string(s.history), name+".ledger")})
	}
	return o
}

func (s *scene) startWitnesses() {
	for _, n := range s.witnesses {
		n.witness = must(witness.New(witness.Config{Dir: s.history.Disk(n.name), Key: s.Key(n.name), Chain: s.chain}))
		if n.serve(n.witness.Handler()); s.OldKind {
			n.serve(witnesstest.EarlierRelease(n.witness))
		}
	}
	var relearning errgroup.Group
	relearning.SetLimit(4)
	for _, n := range s.witnesses {
		s.Cleanup(func() { setDown(true, n); _ = n.witness.Close() })
		relearning.Go(func() error { return n.witness.Store().Relearn(s.Context(), s.options.Client) })
	}
	s.check(relearning.Wait())
}

func (s *scene) startMirrors() {
	for _, n := range s.mirrors {
		dir := s.history.Copy(n.name)
		if archive.Exists(dir) {
			s.check(os.CopyFS(filepath.Join(dir, "cosigner"), os.DirFS(s.history.Disk(n.name))))
		}
		m := must(mirror.Open(mirror.Config{Dir: dir, Key: s.Key(n.name), Chain: s.chain, Logger: slog.New(slog.DiscardHandler)}))
		var running sync.WaitGroup
		running.Go(func() { m.Run(s.Context()) })
		s.Cleanup(func() { setDown(true, n); running.Wait(); _ = m.Close() })
		n.serve(m.Handler())
	}
}

// recover runs the scene's recovery, and fails unless it completes.
func (s *scene) recover() *recovery.Outcome {
	s.Helper()
	outcome, err := recovery.Run(s.Context(), s.options)
	s.check(err)
	return outcome
}

// refused runs it, and fails unless it is refused for this cause.
func (s *scene) refused(cause findings.Cause) (*findings.Refusal, *findings.Findings) {
	s.Helper()
	_, err := recovery.Run(s.Context(), s.options)
	refusal, ok := errors.AsType[*findings.Refusal](err)
	if !ok || refusal.Cause != cause || refusal.WayOn == "" {
		s.Fatalf("want a refusal for %s, got: %v", cause, err)
	}
	for _, name := range []string{recovery.CertificateFile, workdir.SeedDir} {
		if _, err := os.Stat(filepath.Join(s.options.Dir, name)); err == nil {
			s.Fatalf("a refused recovery left a %s", name)
		}
	}
	if _, err := os.Stat(filepath.Join(s.options.Dir, report.File)); err != nil {
		s.Error(err)
	}
	return refusal, must(findings.Read(s.options.Dir))
}

func (s *scene) seed() string { return filepath.Join(s.options.Dir, workdir.SeedDir) }

// certified checks the certificate on disk against the founding trust file, and
// recomputes its roots from the seed and the sources.
func (s *scene) certified() (*certificate.Certificate, *certificate.Verified) {
	s.Helper()
	c := must(certificate.Parse(must(os.ReadFile(filepath.Join(s.options.Dir, recovery.CertificateFile)))))
	v, err := c.Verify(s.chain)
	s.check(err)
	sources := provenlog.Sources{Locations: append([]string{s.seed()}, s.options.Sources.Locations...)}
	_, err = recheck.Recompute(s.Context(), "", nil, v, sources, nil)
	s.check(err)
	return c, v
}

// checkPlanted fails unless the certificate has the planted head, verdicts and state.
func (s *scene) checkPlanted() {
	s.Helper()
	c, v := s.certified()
	if wrong := history.CompareVerdicts(s.Verdicts, c.Quarantine); len(wrong) > 0 || v.Record.Head != s.Head {
		s.Fatalf("head %v, want %v; %d wrong verdicts: %.500q", v.Record.Head, s.Head, len(wrong), wrong)
	}
	truth := must(s.history.TrueState()).Begin()
	if rules.OpenEpoch(truth, v.Record.Effect()); truth.Root() != v.Record.StateRoot {
		s.Fatal("the certified state is not the true one")
	}
}

// onLog calls do with each line of the recovery's progress, before it goes on.
func (s *scene) onLog(do func(line string)) { s.options.Log = progress.New(lines(do)) }

type lines func(string)

func (l lines) Write(b []byte) (int, error) {
	l(string(b))
	return len(b), nil
}

func (s *scene) fenced() int {
	return len(slices.DeleteFunc(slices.Clone(s.witnesses), func(n *node) bool { return n.witness.Store().State().Fence == nil }))
}

// fencedAgain reports whether any witness holds a fence on a later epoch than the first.
// A recovery waits only for a quorum, so a slow witness may still hold the first one's.
func (s *scene) fencedAgain() bool {
	return slices.ContainsFunc(s.witnesses, func(n *node) bool {
		fence := n.witness.Store().State().Fence
		return fence != nil && fence.Epoch > s.chain.Current().Number
	})
}

// withCopy opens one of the copies for writing.
func (s *scene) withCopy(name string, change func(*archive.Archive)) {
	a := must(archive.Open(s.history.Copy(name), archive.Options{}))
	change(a)
	s.check(a.Close())
}

func (s *scene) auditor() audit.Auditor {
	return audit.Auditor{Setup: s.options.Setup, Request: audit.Request{Purpose: s.purpose}}
}

func (s *scene) audit(ctx context.Context) (*audit.Result, error) {
	a := s.auditor()
	if s.options.Ruling != nil {
		a.Draft = *s.options.Ruling
	}
	return a.Run(ctx)
}

func keys(k ...*sig.PrivateKey) []*sig.PrivateKey { return k }
