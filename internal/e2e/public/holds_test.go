package public

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

// operatorSays is says for an operator's command.
func (r *scene) operatorSays(n *cluster.Node, status int, want string, args ...string) {
	r.Helper()
	address := fmt.Sprintf("%s@%s", site.Must(sig.ReadKeyFile(n.Key)).Public(), n.Peer)
	out, got := r.Text(slices.Concat([]string{"operator"}, args, []string{"--key", r.Keys.Operator, "--replica", address})...)
	if got != status || !strings.Contains(out, want) {
		r.Fatalf("%v exited with %d, and should exit with %d and say %q:\n%s", args, got, status, want, out)
	}
}

// wantHeld has its own client, since a connection to a replica that was killed would leave the outcome unknown.
func (r *scene) wantHeld(reason string, op entry.Op, keys ...*sig.PrivateKey) {
	r.Helper()
	_, err := r.Client().Do(r.Context(), op, keys)
	if _, refused := errors.AsType[*client.RefusedError](err); !refused || !strings.Contains(err.Error(), reason) {
		r.Fatalf("%s gave %v, want a refusal that says %q", op, err, reason)
	}
}

func TestHoldsRefuseWhatTheyCoverUntilAReleaseOrARecovery(t *testing.T) {
	t.Parallel()
	r := foundThree(t)
	describe := func(m member, text string) entry.Op {
		return &entry.SetFields{Holder: m.id, Fields: entry.Fields{}.With("descr", text)}
	}
	sale := func(block string) entry.Op {
		return &entry.Transfer{From: r.victim.id, To: r.buyer.id, Range: site.Block(block)}
	}
	sellers := site.Keys{r.victim.key, r.buyer.key, r.Registrar()}
	r.do(&entry.AddContact{Holder: r.buyer.id, Contact: entry.Contact{Key: r.mole.Public(), Roles: entry.AllRoles}}, r.buyer.key)
	leader, _, err := r.Leader(t.Context())
	r.Check(err)
	follower := r.Replicas[(slices.Index(r.Replicas, leader)+1)%3]
	r.operatorSays(follower, 0, "Held: ", "hold", "100.71.0.0/20", "--reason", "a dispute")
	r.operatorSays(follower, 0, "THIEF", "hold", "holder:thief", "--reason", "a suspect", "--for", "72h")
	r.operator(leader, "hold", "key:"+r.mole.Public().String(), "--reason", "stolen\x1b[2J")
	r.operatorSays(follower, 1, "no holder has", "hold", "holder:NOBODY", "--reason", "a typo")
	r.operatorSays(follower, 1, "nothing was released", "release", "100.71.0.0/24")
	allHeld := func() {
		t.Helper()
		r.wantHeld("a dispute", sale("100.71.1.0/24"), sellers...)
		r.wantHeld("a suspect", describe(r.thief, "held"), r.thief.key)
		r.wantHeld("without that key", describe(r.buyer, "held"), r.buyer.key, r.mole)
	}
	allHeld()

	// Everyone else goes on, and so do the trustees.
	r.do(sale("100.71.16.0/24"), sellers...)
	r.do(describe(r.buyer, "free"), r.buyer.key)
	r.do(sale("100.71.2.0/24"), append(r.Trustees(), r.Registrar())...)
	r.do(&entry.SetFields{Holder: r.thief.id, Fields: entry.Fields{}.With(entry.FieldHandle, "RENAMED")}, r.Trustees()...)

	for _, n := range r.Replicas {
		r.eventually(n.Name+" has the holds and the rename", func() bool {
			answer, _ := r.get(n.URL + "/v1/lookup?format=json&q=holder:RENAMED")
			return bytes.Contains(answer, []byte("a suspect"))
		})
	}
	r.says(0, []string{"status"}, "100.71.0.0/20", "a suspect", `stolen\x1b`)
	r.says(0, []string{"lookup", "100.71.0.1"}, "HELD, by the replica's word", "a dispute", "Proven at")
	r.says(0, []string{"lookup", "RENAMED", "--json"}, `"unproven_holds"`, "a suspect")
	r.says(0, []string{"lookup", "BUYER"}, "stolen")
	if strings.Contains(r.says(0, []string{"lookup", "100.71.200.1"}), "HELD") {
		t.Error("numbers that are not held are marked")
	}
	for i, answer := range r.readings(follower) {
		if bytes.Contains(answer, []byte("a dispute")) != (i == 0) {
			t.Errorf("only JSON tells of holds, and the answer is %s", answer)
		}
	}

	r.Check(r.Kill(leader))
	r.eventually("a new leader", func() bool { n, _, err := r.Leader(t.Context()); return err == nil && n != leader })
	allHeld()
	r.StopReplicas()
	for _, n := range r.Replicas {
		r.Check(os.RemoveAll(filepath.Join(n.Dir, "raft")))
	}
	r.StartReplicas()
	allHeld()

	r.operatorSays(leader, 0, "Released holder:", "release", "holder:RENAMED")
	r.operatorSays(leader, 0, "no such hold", "release", "holder:RENAMED")
	r.c = r.Client()
	r.do(describe(r.thief, "released"), r.thief.key)
	r.wantHeld("a dispute", sale("100.71.1.0/24"), sellers...)

	r.recover()
	r.c = r.Client()
	r.do(sale("100.71.1.0/24"), r.victim.key, r.buyer.key, site.Must(sig.ReadKeyFile(r.NewPoolKey)))
}
