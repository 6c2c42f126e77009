package witness_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

var (
	log, fork = tt.NewLog(200, 200), tt.NewLog(200, 12)
	client    = cosign.NewClient(nil)
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// request is add-checkpoint, with an escrowed note if the epoch wants one.
func request(chain *trust.Chain, l tt.Log, old, size uint64) gate.Request {
	sign := tt.Sign
	if chain.Current().Escrows() {
		sign = tt.Escrow
	}
	return gate.Request{Old: old, Proof: l.Proof(old, size), Signed: sign(chain.Current(), l.Tree(size))}
}

func add(t *testing.T, n *wt.Node, req gate.Request) error {
	_, err := client.AddCheckpoint(t.Context(), n.Cosigner, req)
	return err
}

// running starts 8 witnesses with a quorum of 5, which have cosigned size 10.
func running(t *testing.T) (*trust.Chain, []*wt.Node) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(8, 5)))
	wt.Start(nodes...)
	wt.Wait(nodes...)
	for _, n := range nodes {
		must(t, add(t, n, request(chain, log, 0, 10)))
	}
	return chain, nodes
}

// backUp copies n's disk, and returns a function that restarts n on the copy.
func backUp(t *testing.T, n *wt.Node) (rollBack func()) {
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(n.Dir)))
	return func() {
		n.Stop()
		n.Dir = old
		wt.Start(n)
		wt.Wait(n)
	}
}

func TestOldDiskDoesNotCosignAFork(t *testing.T) {
	chain, nodes := running(t)
	rollBack := backUp(t, nodes[0])
	for _, n := range nodes {
		must(t, add(t, n, request(chain, log, 10, 20)))
	}
	rollBack()
	for _, step := range []struct {
		req  gate.Request
		want int
	}{
		{request(chain, fork, 10, 30), 409}, {request(chain, fork, 20, 30), 422},
		{request(chain, log, 10, 30), 409}, {request(chain, log, 20, 30), 0},
	} {
		if err := add(t, nodes[0], step.req); gate.StatusOf(err) != step.want || step.want == 0 && err != nil {
			t.Fatalf("from %d: got %v, want status %d", step.req.Old, err, step.want)
		}
	}
}

func TestOldDiskRelearnsTheFenceAndTheNextEpoch(t *testing.T) {
	chain, nodes := running(t)
	beforeFence, beforeEpoch := backUp(t, nodes[0]), backUp(t, nodes[0])
	order := tt.Approve(chain.Current().Fence("test"))
	for _, n := range nodes[:5] {
		if a, err := client.Fence(t.Context(), n.Cosigner, chain, order); err != nil || a.Tree != log.Tree(10) {
			t.Fatal(a, err)
		}
	}
	beforeFence()
	if err := add(t, nodes[0], request(chain, log, 10, 20)); gate.StatusOf(err) != 410 {
		t.Fatalf("after losing the fence: %v", err)
	}
	next := tt.Extend(t, chain, tt.Recovery(chain.Current(), log.Tree(10)))
	for _, n := range nodes[:5] {
		must(t, client.OpenEpoch(t.Context(), n.Cosigner, next))
	}
	beforeEpoch()
	must(t, add(t, nodes[0], request(next, log, 10, 20)))
}

func TestFlippedBitInTheFenceIsRepaired(t *testing.T) {
	chain, nodes := running(t)
	for _, n := range nodes[:5] {
		must(t, n.Witness.Store().Learn(trust.Bundle{Fence: tt.Approve(chain.Current().Fence("test"))}))
	}
	nodes[0].Stop()
	path := filepath.Join(nodes[0].Dir, "statements")
	good, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, bytes.Replace(good, []byte("test"), []byte("tesu"), 1), 0o644))
	wt.Start(nodes[0])
	wt.Wait(nodes[0])
	if repaired, _ := os.ReadFile(path); !bytes.Equal(repaired, good) || gate.StatusOf(add(t, nodes[0], request(chain, log, 10, 20))) != 410 {
		t.Errorf("statements after the start:\n%s", repaired)
	}
}

func TestEveryoneRestartsWithExactlyAQuorum(t *testing.T) {
	testenv.Slow(t)
	chain, nodes := wt.New(t, tt.Found(t, tt.Founding(40, 25, 0)))
	wt.Start(nodes[:24]...)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := client.Survey(ctx, chain, nil); err == nil || gate.StatusOf(add(t, nodes[0], request(chain, log, 0, 10))) != 503 {
		t.Fatal("24 witnesses were taken for a quorum")
	}
	wt.Start(nodes[24])
	wt.Wait(nodes[:25]...)
	must(t, add(t, nodes[0], request(chain, log, 0, 10)))
	if found, err := client.Survey(t.Context(), chain, nil); err != nil || found.Newest != log.Tree(10) || found.Floor.Size != 0 {
		t.Errorf("found %+v, %v", found, err)
	}
}

func TestNewWitnessesStartAfterTheOldSetIsGone(t *testing.T) {
	first := tt.Found(t, tt.Founding(4, 3, 0))
	record := tt.Recovery(first.Current(), log.Tree(10))
	record.Config.Witnesses = tt.Group("successor", 3, 2)
	next, nodes := wt.New(t, tt.Extend(t, first, record))
	for _, n := range nodes {
		n.Chain = first.WithAddresses(next.Addresses()) // only the founding trust file
	}
	wt.Start(nodes...)
	for _, n := range nodes {
		must(t, client.OpenEpoch(t.Context(), n.Cosigner, next))
	}
	wt.Wait(nodes...)
	must(t, add(t, nodes[0], request(next, log, 10, 12))) // the record and a seal
}

func TestRacingRequestsAndAFenceLeaveOneTruthfulAnswer(t *testing.T) {
	chain := tt.Found(t, tt.Founding(1, 1, 0))
	for range 10 {
		s, err := witness.OpenSimulated(t.TempDir(), tt.Key("witness-0"), chain)
		must(t, err)
		var signed atomic.Pointer[checkpoint.Tree]
		var racers sync.WaitGroup
		for i := range uint64(8) {
			req := request(chain, tt.NewLog(20, i), 0, 10+i)
			racers.Go(func() {
				if _, err := s.Add(req, time.Now()); err == nil && signed.Swap(&req.Signed.Tree) != nil {
					t.Error("two branches were cosigned")
				}
			})
		}
		answer, err := s.Fence(trust.Bundle{Fence: tt.Approve(chain.Current().Fence(""))})
		racers.Wait()
		if tree := signed.Load(); err != nil || tree != nil && *tree != answer.Tree {
			t.Fatalf("cosigned %v, and answered %v: %v", tree, answer.Tree, err)
		}
		must(t, s.Close())
	}
}

func TestRetainedCheckpointsKeepTheirFirstCosignature(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Founding(1, 1, 0)))
	s, err := witness.OpenSimulated(nodes[0].Dir, tt.Key("witness-0"), chain)
	must(t, err)
	given := map[checkpoint.Number][]byte{}
	show := func(chain *trust.Chain, l tt.Log, from, to uint64) {
		for size := from + 1; size <= to; size++ {
			req := request(chain, l, size-1, size)
			line, err := s.Add(req, time.Unix(1_800_000_000+int64(len(given)), 0))
			must(t, err)
			given[trust.NumberOf(req.Signed.Checkpoint)] = req.Signed.With(line).Bytes()
		}
	}
	show(chain, fork, 0, 50)
	next := tt.Extend(t, chain, tt.Recovery(chain.Current(), log.Tree(12)))
	must(t, s.Learn(trust.Bundle{Records: next.Records(1)}))
	show(next, log, 12, 100)
	must(t, s.Close())

	wt.Start(nodes...)
	for _, c := range []struct {
		chain       *trust.Chain
		limit, want int
		first, last string
	}{{next, 256, 21 + 31, "1:30", "2:60"}, {next, 5, 5, "1:30", "2:60"}, {next, 1, 1, "2:60", "2:60"}, {chain, 256, 21, "1:30", "1:50"}} {
		checkpoints, err := client.Retained(t.Context(), nodes[0].Cosigner, c.chain, 30, 60, c.limit)
		if err != nil || len(checkpoints) != c.want || checkpoints[0].Number.String() != c.first || checkpoints[c.want-1].Number.String() != c.last {
			t.Fatalf("limit %d: %v, %v", c.limit, checkpoints, err)
		}
		for _, p := range checkpoints {
			if !bytes.Equal(p.Signed.Bytes(), given[p.Number]) {
				t.Errorf("checkpoint %s has changed", p.Number)
			}
		}
	}
}

func TestWrongDirectoryOrKeyIsRefused(t *testing.T) {
	chain, dir := tt.Found(t, tt.Founding(4, 3, 1)), t.TempDir()
	refused := func(want, key string, chain *trust.Chain, logs ...checkpoint.Key) {
		t.Helper()
		if _, err := witness.New(witness.Config{Dir: dir, Key: tt.Key(key), Chain: chain, Logs: logs}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refused("run a mirror", "mirror-0", chain)
	refused("another registry", "witness-0", tt.Found(t, tt.Founding(5, 3, 1)))
	refused("an origin of the registry", "witness-0", chain, chain.Current().LogKey())
	must(t, os.WriteFile(filepath.Join(dir, "format"), []byte(durable.Stamp("cadastre witness v2")), 0o644))
	refused("this release reads", "witness-0", chain)
}

func TestADamagedFormatFileIsRepaired(t *testing.T) {
	config := witness.Config{Dir: t.TempDir(), Key: tt.Key("witness-0"), Chain: tt.Found(t, tt.Founding(4, 3, 1))}
	path := filepath.Join(config.Dir, "format")
	restart := func() []byte {
		t.Helper()
		w, err := witness.New(config)
		must(t, err)
		must(t, w.Close())
		file, err := os.ReadFile(path)
		must(t, err)
		return file
	}
	good := restart()
	for i := 0; i < len(good); i += 6 {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, good[:i]} {
			must(t, os.WriteFile(path, damaged, 0o644))
			if got := restart(); !bytes.Equal(got, good) {
				t.Fatalf("%q became %q", damaged, got)
			}
		}
	}
}

func call(h http.Handler, method, path string, body io.Reader) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	h.ServeHTTP(reply, httptest.NewRequest(method, path, body))
	return reply
}

func TestBadRequestsGetQuickRefusals(t *testing.T) {
	chain, nodes := running(t)
	for _, c := range []struct {
		method, path, body string
		status             int
		reply              string
	}{
		{"POST", "/add-checkpoint", string(request(chain, log, 0, 20).Marshal()), 409, "10\n"},
		{"POST", "/add-checkpoint", "<script>", 400, "malformed"},
		{"POST", "/add-checkpoint", strings.Repeat("x", 128<<10+1), 413, "limit"},
		{"POST", "/fence", "", 400, "no fence order"},
		{"POST", "/fence", string(chain.Current().Fence("").Marshal()), 403, "not approved"},
		{"POST", "/epochs", "cadastre record v4", 400, "version"},
		{"GET", "/retained?low=-1", "", 400, "low"},
		{"GET", "/status?nonce=1", "", 400, "nonce"},
		{"GET", "/00/checkpoint", "", 404, "origin"},
		{"GET", "/metrics", "", 200, "cadastre_witness_size 10"},
		{"GET", "/healthz", "", 200, "1:10"},
	} {
		reply := call(nodes[0], c.method, c.path, strings.NewReader(c.body))
		if reply.Code != c.status || !strings.Contains(reply.Body.String(), c.reply) || !strings.HasPrefix(reply.Header().Get("Content-Type"), "text/") ||
			strings.Contains(reply.Header().Get("Content-Type"), "html") {
			t.Errorf("%s: %d %.200q", c.path, reply.Code, reply.Body)
		}
	}
}

func TestForeignLogCannotForkAcrossARestart(t *testing.T) {
	dir := t.TempDir()
	key := checkpoint.Key{Name: "log.example", Type: checkpoint.LogKey, Public: tt.Key("other").Public()}
	for _, step := range []struct {
		l         tt.Log
		signer    string
		old, size uint64
		want      int
	}{{log, "thief", 0, 20, 403}, {log, "other", 0, 20, 200}, {fork, "other", 0, 30, 409}, {fork, "other", 20, 30, 422}, {log, "other", 20, 30, 200}} {
		w, err := witness.New(witness.Config{Dir: dir, Key: tt.Key("w"), Name: "w", Logs: []checkpoint.Key{key}})
		must(t, err)
		req := gate.Request{Old: step.old, Proof: step.l.Proof(step.old, step.size), Signed: checkpoint.NewSigner(key.Name, tt.Key(step.signer)).Sign(step.l.Tree(step.size))}
		if reply := call(w.Handler(), "POST", "/add-checkpoint", bytes.NewReader(req.Marshal())); reply.Code != step.want {
			t.Errorf("%d to %d: %d %s", step.old, step.size, reply.Code, reply.Body)
		}
		must(t, w.Close())
	}
}

// A stolen log key could otherwise lead the witnesses to a tree that nobody holds, and force a recovery to cut the log.
func TestAWitnessGoesNoFurtherThanTheOthersHaveInAnEpochThatDoesNotEscrow(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Founding(8, 5, 3)))
	wt.Start(nodes...)
	wt.Wait(nodes...)
	late := nodes[7]
	for _, n := range nodes[:7] {
		must(t, add(t, n, request(chain, log, 0, 10))) // the opening
	}
	late.Stop()
	wt.Start(late)
	wt.Wait(late)
	for n, old := range map[*wt.Node]uint64{nodes[0]: 10, late: 0} {
		if err := add(t, n, request(chain, log, old, 20)); gate.StatusOf(err) != http.StatusPreconditionRequired || !strings.Contains(err.Error(), "operator upkeep") {
			t.Errorf("%s, from size %d: %v", n.Name, old, err)
		}
		must(t, add(t, n, request(chain, log, old, 10)))
	}
}
