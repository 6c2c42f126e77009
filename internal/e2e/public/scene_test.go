package public

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

type member struct {
	id  entry.HolderID
	key *sig.PrivateKey
}

// A scene is a registry with three members, of which VICTIM and BUYER hold a /16 each.
type scene struct {
	*site.Site
	c                    *client.Client
	victim, thief, buyer member
	mole                 *sig.PrivateKey
}

func newScene(s *site.Site) *scene {
	r := &scene{Site: s, c: s.Client(), mole: sig.GenerateKey()}
	r.victim.id, r.victim.key = r.Enrol(r.c, "VICTIM")
	r.thief.id, r.thief.key = r.Enrol(r.c, "THIEF")
	r.buyer.id, r.buyer.key = r.Enrol(r.c, "BUYER")
	r.do(&entry.AddNumbers{Range: site.Block("100.64.0.0/10")}, r.Registrar())
	r.Allocate(r.c, r.victim.id, r.victim.key, "100.71.0.0/16")
	r.Allocate(r.c, r.buyer.id, r.buyer.key, "100.72.0.0/16")
	return r
}

// do returns the index of the saved change.
func (r *scene) do(op entry.Op, keys ...*sig.PrivateKey) uint64 {
	r.Helper()
	receipt, err := r.c.Do(r.Context(), op, keys)
	r.Check(err)
	return receipt.Index
}

// rob plants a key in VICTIM, which then sells its block to THIEF. It returns the indexes of both changes.
func (r *scene) rob() (planted, sold uint64) {
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		planted = in.AddMole(r.victim.id, r.mole.Public(), site.Keys{r.thief.key}).Index
	})
	r.StartReplicas()
	return planted, r.do(&entry.Transfer{From: r.victim.id, To: r.thief.id, Range: site.Block("100.71.0.0/16")}, r.mole, r.thief.key, r.Registrar())
}

func (r *scene) recover(more ...string) {
	r.StopReplicas()
	r.Recover(0, append(more, "--source", r.Disk)...)
	r.Serve()
}

// says runs cadastre with the trust file, and fails unless it exits so and prints all the words.
func (r *scene) says(status int, args []string, words ...string) string {
	r.Helper()
	out, got := r.Text(append(args, "--trust", r.Trust)...)
	for _, word := range words {
		if !strings.Contains(out, word) {
			r.Fatalf("%v does not say %q:\n%s", args, word, out)
		}
	}
	if got != status {
		r.Fatalf("%v exited with %d, want %d:\n%s", args, got, status, out)
	}
	return out
}

func (r *scene) file(name string, content []byte) string {
	path := filepath.Join(r.TempDir(), name)
	r.Check(os.WriteFile(path, content, 0o600))
	return path
}

func (r *scene) get(url string) (body []byte, status int) {
	resp, err := http.DefaultClient.Do(site.Must(http.NewRequestWithContext(r.Context(), http.MethodGet, url, nil)))
	r.Check(err)
	defer resp.Body.Close()
	return site.Must(io.ReadAll(resp.Body)), resp.StatusCode
}

func (r *scene) eventually(what string, holds func() bool) {
	r.Helper()
	for until := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			r.Fatal("never:", what)
		}
	}
}

func decode[T any](b []byte) (value T) {
	if err := json.Unmarshal(b, &value); err != nil {
		panic(err)
	}
	return value
}
