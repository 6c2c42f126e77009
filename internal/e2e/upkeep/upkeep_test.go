package upkeep

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestMain(m *testing.M) { site.Main(m) }

const sold = "10.200.0.0/24"

// A rotation is a routine change of the log key, made against a replica that
// says its log ends at claimed. Every witness, mirror and trustee is honest.
type rotation struct {
	dir, output string
	// record is nil unless the trustees were given one to sign.
	record *trust.Record
}

func rotateAgainst(s *site.Site, claimed checkpoint.Tree, more ...string) rotation {
	next, node := sig.GenerateKey(), s.Replicas[0]
	key := site.Must(sig.ReadKeyFile(node.Key))
	mux := http.NewServeMux()
	mux.HandleFunc(operator.PathReport, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(operator.Report{Status: api.Status{Leader: "itself"}, LogKeys: []sig.PublicKey{next.Public()}, Line: []checkpoint.Tree{claimed}})
	})
	mux.HandleFunc(operator.PathLines, func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(operator.PathUpkeep, func(http.ResponseWriter, *http.Request) {})
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	listener := site.Must(net.Listen("tcp", node.Peer))
	defer listener.Close()
	go peer.Serve(ctx, listener, key, func(sig.PublicKey) bool { return true }, mux, slog.New(slog.DiscardHandler)) //nolint:errcheck // ends with ctx

	r := rotation{dir: filepath.Join(s.TempDir(), "change")}
	args := []string{"operator", "upkeep", "--trust", s.Trust, "--dir", r.dir, "--log-key", next.Public().String(),
		"--key", s.Keys.Operator, "--replica", key.Public().String() + "@" + node.Peer}
	for _, k := range s.Keys.Trustees[:min(3, len(s.Keys.Trustees))] {
		args = append(args, "--trustee-key", k)
	}
	r.output, _ = s.Text(append(args, more...)...)
	if file, err := os.ReadFile(filepath.Join(r.dir, "record")); err == nil {
		r.record = site.Must(trust.ParseRecord(file))
	}
	return r
}

// rewrite saves an allocation, and returns a copy of the log that is longer and lacks it.
func rewrite(s *site.Site) (dir string, tree checkpoint.Tree) {
	s.StopReplicas()
	dir = s.Clone(s.Disk)
	s.StartReplicas()
	member := s.Client()
	acme, key := s.Enrol(member, "ACME")
	saved := s.Allocate(member, acme, key, sold)
	s.StopReplicas()
	for tree.Size <= saved.Checkpoint.Size+2 {
		tree = s.Forge(dir, false, func(*intruder.Intruder) {}).Tree
	}
	return dir, tree
}

func TestUpkeepTakesNoHeadFromAReplica(t *testing.T) {
	for name, claim := range map[string]func(s *site.Site, rewritten checkpoint.Tree) checkpoint.Tree{
		"a rewritten log": func(_ *site.Site, rewritten checkpoint.Tree) checkpoint.Tree { return rewritten },
		"a made-up size": func(*site.Site, checkpoint.Tree) checkpoint.Tree {
			return checkpoint.Tree{Size: 1 << 40, Root: checkpoint.Hash{1}}
		},
		"an extension that nobody keeps": func(s *site.Site, _ checkpoint.Tree) checkpoint.Tree {
			_, withheld := s.Branch(300, 0)
			return withheld.Tree
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := site.FoundOldKind(t)
			_, rewritten := rewrite(s)
			r := rotateAgainst(s, claim(s, rewritten))
			if r.record != nil || !strings.Contains(r.output, "the witnesses' history ends at") {
				t.Fatalf("drafted %v: %s", r.record != nil, r.output)
			}
			s.Recover(0, "--source", s.Disk)
			s.Serve()
			if holder := s.HolderOf(s.Client(), sold); holder != "ACME" {
				t.Errorf("a saved allocation is now held by %s", holder)
			}
		})
	}
}

// Every witness has cosigned a round that no mirror has.
func TestUpkeepKeepsTheEntriesThatOnlyAReplicaShowed(t *testing.T) {
	s := site.FoundOldKind(t)
	s.StopReplicas()
	only, witnessed := s.Branch(300, site.Span(0, len(s.Witnesses))...)
	if r := rotateAgainst(s, witnessed.Tree); r.record != nil || !strings.Contains(r.output, "nothing was fenced") {
		t.Fatalf("without the entries, drafted %v: %s", r.record != nil, r.output)
	}
	r := rotateAgainst(s, witnessed.Tree, "--source", only)
	if r.record == nil || r.record.Head != witnessed.Tree {
		t.Fatalf("with the entries: %s", r.output)
	}
	s.Check(os.RemoveAll(only))
	for _, n := range s.Cosigners() {
		site.Post(n.URL+"/epochs", r.record.Marshal())
	}
	if got := s.Recover(0, "--source", s.Disk, "--source", r.dir); got.Head != witnessed.Tree {
		t.Errorf("recovered to %v", got.Head)
	}
	if s.Verify(0, "--log", s.Seed()).GivesUp {
		t.Error("the recovery gave entries up")
	}
}

// The answers end at two trees, so each trustee needs the proof in the draft.
func TestTrusteesSignAnUpkeepApartOnlyWithItsProofs(t *testing.T) {
	s := site.FoundOldKind(t)
	s.StopReplicas()
	only, witnessed := s.Branch(300, site.Span(0, 4)...)
	epoch, fence := s.Founding.Current(), filepath.Join(t.TempDir(), "fence")
	order := epoch.Fence("upkeep")
	for _, key := range s.Trustees() {
		order.Sign(key)
	}
	s.Check(os.WriteFile(fence, order.Marshal(), 0o644))
	trustees := s.Keys.Trustees
	s.Keys.Trustees = nil // none is at hand
	r := rotateAgainst(s, witnessed.Tree, "--source", only, "--signed", fence)
	if r.record == nil {
		t.Fatal(r.output)
	}
	draft, stripped := filepath.Join(r.dir, "record"), filepath.Join(t.TempDir(), "stripped")
	s.Check(os.WriteFile(stripped, r.record.Marshal(), 0o644))
	if out, status := s.Text("trustee", "sign", stripped, "--trust", s.Trust, "--key", trustees[0], "--yes"); status == 0 || !strings.Contains(out, "#proof") {
		t.Errorf("without the proofs: status %d: %s", status, out)
	}
	for _, key := range trustees[:3] { // one copy, passed from hand to hand
		s.JSON(0, "trustee", "sign", draft, "--trust", s.Trust, "--key", key, "--yes")
	}
	site.Must(s.Founding.Extend(site.Must(trust.ParseRecord(site.Must(os.ReadFile(draft))))))
}
