// Package interop tests the witness protocol against other people's programs. It
// is a module of its own, so that they are no dependency of the product.
package interop

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/transparency-dev/tessera"
	"github.com/transparency-dev/tessera/storage/posix"
	"golang.org/x/mod/sumdb/note"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/interop/lite"
	"meridian.example/cadastre/trust"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
}

// startLitewitness runs an unmodified litewitness for the given epochs, and returns its URL.
func startLitewitness(t *testing.T, name string, epochs []*trust.Epoch) string {
	dir, err := os.MkdirTemp("", "lite") // short, for the socket
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	run(t, "go", "build", "-o", dir, "filippo.io/torchwood/cmd/litewitness", "filippo.io/torchwood/cmd/witnessctl")
	var logs []lite.Log
	for _, e := range epochs {
		logs = append(logs, lite.Log{Origin: e.Origin, Key: e.LogKey().String()})
	}
	seed := tt.Key(name).Seed()
	cmd, address, err := lite.Command(t.Context(), dir, dir, name, ed25519.NewKeyFromSeed(seed[:]), logs...)
	must(t, err)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return address
}

func TestLitewitnessCosignsInOurQuorum(t *testing.T) {
	log := tt.NewLog(100, 100)
	founding := tt.Escrowing(8, 5)
	founding.Config.Witnesses.Members[7].Stock = true
	first, nodes := wt.New(t, tt.Found(t, founding))
	second := tt.Extend(t, first, tt.Recovery(first.Current(), log.Tree(30)))
	stock := nodes[7]
	client := cosign.NewClient(map[string]string{stock.URL: startLitewitness(t, stock.Name, second.Epochs())})
	wt.Start(nodes[:4]...) // one short of the quorum

	// A new collector knows nothing of the witnesses, and must follow their 409s.
	for _, round := range []struct {
		chain *trust.Chain
		sizes []uint64
	}{{first, []uint64{10, 20, 20}}, {first, []uint64{30}}, {second, []uint64{40, 50}}} {
		options := wt.Leading(round.chain, log.Prove)
		options.Client = client
		collector := cosign.NewCollector(round.chain, options)
		for _, size := range round.sizes {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			s, err := collector.Collect(ctx, tt.Sign(round.chain.Current(), log.Tree(size)))
			cancel()
			if err != nil {
				t.Fatalf("%v\n%+v", err, collector.Signers())
			}
			if v, err := round.chain.Verify(s); err != nil || !slices.Contains(v.Witnesses, stock.Name) {
				t.Fatal(v, err)
			}
		}
		collector.Close()
	}
}

func TestOurWitnessCosignsForTessera(t *testing.T) {
	const origin = "tessera.example/log"
	skey, vkey, err := note.GenerateKey(rand.Reader, origin)
	must(t, err)
	signer, err := note.NewSigner(skey)
	must(t, err)
	logKey, err := checkpoint.ParseKey(vkey, checkpoint.LogKey)
	must(t, err)

	us := trust.Cosigner{Name: "witness.example/w", Key: tt.Key("w").Public()}
	w, err := witness.New(witness.Config{Dir: t.TempDir(), Key: tt.Key("w"), Name: us.Name, Logs: []checkpoint.Key{logKey}})
	must(t, err)
	defer func() { _ = w.Close() }()
	server := httptest.NewServer(w.Handler())
	defer server.Close()
	root, err := url.Parse(server.URL)
	must(t, err)
	asTheySeeUs, err := tessera.NewWitness(us.NoteKey().String(), root)
	must(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	driver, err := posix.New(ctx, posix.Config{Path: t.TempDir()})
	must(t, err)
	appender, shutdown, reader, err := tessera.NewAppender(ctx, driver, tessera.NewAppendOptions().
		WithCheckpointSigner(signer).WithCheckpointInterval(100*time.Millisecond).WithBatching(1, time.Second).
		WithWitnesses(tessera.NewWitnessGroup(1, asTheySeeUs), nil))
	must(t, err)
	awaiter := tessera.NewPublicationAwaiter(ctx, reader.ReadCheckpoint, 20*time.Millisecond)
	for i := range 5 {
		_, published, err := awaiter.Await(ctx, appender.Add(ctx, tessera.NewEntry(fmt.Appendf(nil, "entry %d", i))))
		if err != nil || !asTheySeeUs.Satisfied(published) {
			t.Fatalf("entry %d: %v\n%s", i, err, published)
		}
	}
	must(t, shutdown(ctx))

	resp, err := http.Get(fmt.Sprintf("%s/%x/checkpoint", server.URL, sha256.Sum256([]byte(origin))))
	must(t, err)
	defer func() { _ = resp.Body.Close() }()
	monitored, err := io.ReadAll(resp.Body)
	must(t, err)
	if s, err := checkpoint.Parse(monitored); err != nil || s.Size != 5 || !asTheySeeUs.Satisfied(monitored) {
		t.Errorf("the monitoring call gave %v\n%s", err, monitored)
	}
}
