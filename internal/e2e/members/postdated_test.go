package members

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/drill/cluster"
)

func testTrusteeSignsNoPostdatedOrder(t *testing.T, c *cluster.Cluster, binary string) {
	m := newMember(t, c, binary, "CLAIMED", "100.74.0.0/24")
	m.run(0, "holder", "set", "CLAIMED", "descr=Claimant", "--out", "true.change")
	file, err := os.ReadFile(filepath.Join(m.dir, "true.change"))
	m.check(err)
	order, err := client.ParseChange(file)
	m.check(err)
	order.Stamp.Seen += 1_000_000
	m.check(os.WriteFile(filepath.Join(m.dir, "late.change"), order.Marshal(), 0o600))

	if out := m.run(0, "change", "show", "late.change"); !strings.Contains(out, "post-dated") {
		t.Errorf("the review does not warn:\n%s", out)
	}
	sign := []string{"change", "sign", "--yes", "--key", c.Keys.Trustees[0]}
	down := m.front(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	offline := slices.Concat(sign, []string{"--memory", "offline", "--replica", down, "--timeout", "100ms"})
	m.run(1, append(sign, "late.change")...)
	m.run(1, append(offline, "late.change")...)
	m.run(0, append(offline, "true.change")...)

	// Nothing proves a stamp in an epoch that no replica or trust file has.
	order.Context[0]++
	m.check(os.WriteFile(filepath.Join(m.dir, "next.change"), order.Marshal(), 0o600))
	m.run(1, append(sign, "next.change")...)
}
