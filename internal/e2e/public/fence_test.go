package public

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/sig"
)

const warning = "The trustees have fenced epoch 1"

func foundThree(t *testing.T) *scene {
	return newScene(site.FoundWith(t, cluster.Options{Replicas: 3, Witnesses: 7, Quorum: 5}))
}

// readings returns a replica's answers in JSON, RDAP and WHOIS.
func (r *scene) readings(n *cluster.Node) [][]byte {
	readable, _ := r.get(n.URL + "/v1/lookup?format=json&q=100.71.0.1")
	rdap, _ := r.get(n.RDAP + "/ip/100.71.0.1")
	conn := site.Must(net.Dial("tcp", n.WHOIS))
	defer conn.Close()
	site.Must(fmt.Fprint(conn, "100.71.0.1\r\n"))
	return [][]byte{readable, rdap, site.Must(io.ReadAll(conn))}
}

func (r *scene) warnings(n *cluster.Node) (count int) {
	for _, answer := range r.readings(n) {
		count += bytes.Count(answer, []byte(warning))
	}
	return count
}

func TestAnswersFromAFencedEpochSaySo(t *testing.T) {
	t.Parallel()
	r := foundThree(t)
	if r.warnings(r.Replicas[0]) != 0 || strings.Contains(r.says(0, []string{"lookup", "100.71.0.1"}), "WARNING") {
		t.Fatal("an open epoch is marked")
	}
	// A replica's word alone casts no doubt.
	proxy := httputil.NewSingleHostReverseProxy(site.Must(url.Parse(r.Replicas[0].URL)))
	alarmist := r.Mock("127.0.0.1:0", func(w http.ResponseWriter, req *http.Request) {
		w.Header().Set(api.HeaderFenced, "1")
		if req.URL.Path == api.PathFence {
			_, _ = w.Write(r.Founding.Current().Fence("unsigned").Marshal())
			return
		}
		proxy.ServeHTTP(w, req)
	})
	c := site.Must(client.New(r.Founding, client.Options{Dir: t.TempDir(), Replicas: []string{alarmist, r.Replicas[0].URL}}))
	defer c.Close()
	for range 4 {
		if a := site.Must(c.Find(t.Context(), "100.71.0.1")); a.Fence != nil {
			t.Fatal("an unsigned order is believed")
		}
	}

	r.Recover(0, "--source", r.Mirrors[0].URL, "--reason", `a "break-in"`)
	for _, n := range r.Replicas {
		r.eventually(n.Name+" warns", func() bool { return r.warnings(n) == 3 })
		r.says(0, []string{"lookup", "100.71.0.1", "--replica", n.URL}, warning, "break-in", "VICTIM")
	}
	r.says(0, []string{"lookup", "100.71.0.1", "--json"}, `"fenced":true`)
	r.says(0, []string{"history", "100.71.0.1", "--json"}, `"fenced":true`)
	r.says(0, []string{"history", "VICTIM"}, warning)
	r.says(0, []string{"watch", "holder:VICTIM", "--once"}, warning)
	for _, answer := range r.readings(r.Replicas[0])[1:] {
		r.says(0, []string{"verify", r.file("answer", answer)}, warning)
		r.says(1, []string{"verify", r.file("answer", bytes.Replace(answer, []byte("break-in"), []byte("drill"), 1))}, "altered")
	}
	r.Serve()
	r.says(0, []string{"audit", "--dir", t.TempDir()}, "Recovered:", "break-in")
	if strings.Contains(r.says(0, []string{"history", "VICTIM"}), "WARNING") {
		t.Error("a history of the next epoch is marked")
	}
	if r.warnings(r.Replicas[0]) != 0 || site.Must(r.c.Find(t.Context(), "100.71.0.1")).Fence != nil {
		t.Error("the next epoch is marked")
	}
}

func (r *scene) operator(n *cluster.Node, args ...string) {
	r.Helper()
	address := fmt.Sprintf("%s@%s", site.Must(sig.ReadKeyFile(n.Key)).Public(), n.Peer)
	r.JSON(0, slices.Concat([]string{"operator"}, args, []string{"--key", r.Keys.Operator, "--replica", address})...)
}

func TestAPauseHoldsBackOnlyTransfersAndOnlyInItsEpoch(t *testing.T) {
	t.Parallel()
	r := foundThree(t)
	registrar, sales := r.Registrar(), 0
	sell := func(keys ...*sig.PrivateKey) error {
		sales++
		// A connection to a replica that was killed would leave the outcome unknown, so each sale has its own client.
		_, err := r.Client().Do(t.Context(), &entry.Transfer{From: r.victim.id, To: r.buyer.id, Range: site.Block(fmt.Sprintf("100.71.%d.0/24", sales))}, append(keys, registrar))
		return err
	}
	wantPaused := func(when string) {
		t.Helper()
		err := sell(r.victim.key, r.buyer.key)
		if _, refused := errors.AsType[*client.RefusedError](err); !refused || !strings.Contains(err.Error(), "an alarm") {
			t.Fatalf("%s, a sale gave: %v", when, err)
		}
	}
	leader, _, err := r.Leader(t.Context())
	r.Check(err)
	follower := r.Replicas[(slices.Index(r.Replicas, leader)+1)%3]
	r.operator(follower, "pause", "--reason", "an alarm")
	wantPaused("at once")
	r.says(0, []string{"status"}, "paused transfers")
	r.do(&entry.SetFields{Holder: r.victim.id, Fields: entry.Fields{}.With("descr", "Victim")}, r.victim.key)
	r.Check(sell(r.Trustees()...))

	r.Check(r.Kill(leader))
	r.eventually("a new leader", func() bool { n, _, err := r.Leader(t.Context()); return err == nil && n != leader })
	wantPaused("under a new leader")
	r.StopReplicas()
	r.StartReplicas()
	wantPaused("after a restart")
	r.operator(leader, "resume")
	r.Check(sell(r.victim.key, r.buyer.key))

	r.operator(leader, "pause", "--reason", "an alarm")
	r.StopReplicas()
	if reply := r.Recover(0, "--source", r.Disk); reply.Quarantined != 0 {
		t.Errorf("%d changes were set aside", reply.Quarantined)
	}
	r.Serve()
	registrar = site.Must(sig.ReadKeyFile(r.NewPoolKey))
	r.Check(sell(r.victim.key, r.buyer.key))
}

func TestAPauseOutlastsAnUpkeepAndARestartKeepsItsFence(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	replica := r.Replicas[0]
	r.operator(replica, "pause")
	order := r.Founding.Current().Fence("upkeep")
	for _, key := range r.Trustees() {
		order.Sign(key)
	}
	asker := cosign.NewClient(nil)
	defer asker.Close()
	for _, c := range r.Founding.Current().Config.Cosigners() {
		site.Must(asker.Fence(t.Context(), c, r.Founding, order))
	}
	r.eventually("a warning", func() bool { return r.warnings(replica) == 3 })
	r.StopReplicas()
	r.Check(r.Start(t.Context(), replica))
	r.Check(r.Wait(t.Context(), replica))
	if r.warnings(replica) != 3 {
		t.Error("the first answers after a restart are not marked")
	}

	_, next, err := r.NewKey("next-log")
	r.Check(err)
	upkeep := []string{"upkeep", "--trust", r.Trust, "--dir", t.TempDir(), "--log-key", next.Public().String()}
	for _, key := range r.Keys.Trustees[:3] {
		upkeep = append(upkeep, "--trustee-key", key)
	}
	address := fmt.Sprintf("%s@%s", site.Must(sig.ReadKeyFile(replica.Key)).Public(), replica.Peer)
	r.says(0, slices.Concat([]string{"operator"}, upkeep, []string{"--key", r.Keys.Operator, "--replica", address}), "Transfers stay refused")
	for range 2 {
		_, err := r.Client().Do(t.Context(), &entry.Transfer{From: entry.Pool, To: r.buyer.id, Range: site.Block("100.73.0.0/16")}, site.Keys{r.Registrar(), r.buyer.key})
		if err == nil || !strings.Contains(err.Error(), "paused transfers") {
			t.Fatalf("after the upkeep, an allocation gave: %v", err)
		}
		r.says(0, []string{"status"}, "paused transfers")
		r.StopReplicas()
		r.StartReplicas()
	}
	r.operator(replica, "resume")
	r.c = r.Client()
	r.Allocate(r.c, r.buyer.id, r.buyer.key, "100.73.0.0/16")
	if r.warnings(replica) != 0 {
		t.Error("the next epoch is marked")
	}
}
