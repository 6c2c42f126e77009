package members

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/drill/cluster"
)

func testEveryReplicaPassesOnThatASaleIsAsSeen(t *testing.T, c *cluster.Cluster, binary string) {
	m := newMember(t, c, binary, "RETURNER", "100.99.0.0/24")
	m.run(0, "transfer", "100.99.0.0/24", "--to", "pool", "--drop-assignments", "--key", "me.key", "--key", c.Keys.Registrars[0], "--out", "return.change")
	m.run(0, "record", "create", "100.99.0.0/28", "netname=LATE", "--key", "me.key")
	file, err := os.ReadFile(filepath.Join(m.dir, "return.change"))
	m.check(err)
	sale, err := client.ParseChange(file)
	m.check(err)
	chain, err := c.Chain()
	m.check(err)
	for _, replica := range c.Replicas {
		one, err := client.New(chain, client.Options{Dir: t.TempDir(), Replicas: []string{replica.URL}, Timeout: time.Minute})
		m.check(err)
		t.Cleanup(one.Close)
		for _, sale.AsSeen = range []bool{true, false} {
			sale.Keeps = !sale.AsSeen
			if _, err := one.Submit(t.Context(), sale); client.OutcomeOf(err) != api.Refused || !strings.Contains(err.Error(), "100.99.0.0/28") {
				t.Fatalf("through %s: %v", replica.URL, err)
			}
		}
	}
}
