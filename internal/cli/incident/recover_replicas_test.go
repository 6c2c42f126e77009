package incident

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/trusttest"
)

func TestNewReplicasCallEachOtherWhereTheirSettingsListen(t *testing.T) {
	urls := []string{"https://a.example", "https://b.example"}
	for name, c := range map[string]struct {
		listens, calls, want string
	}{
		"a private network":               {"10.0.0.1:7000 10.0.0.2:7000", "10.0.0.2:7000 10.0.0.1:7000", "10.0.0.1:7000 10.0.0.2:7000"},
		"new private addresses":           {"10.0.0.3:7000 10.0.0.4:7000", "10.0.0.1:7000 10.0.0.2:7000", "10.0.0.3:7000 10.0.0.4:7000"},
		"address translation":             {"10.0.0.1:7000 10.0.0.2:7000", "a.example:7000 b.example:7000", "a.example:7000 b.example:7000"},
		"one file for every interface":    {":7000", "a.example:7000 b.example:7000", "a.example:7000 b.example:7000"},
		"new public hosts":                {"[::]:7000", "old-a.example:7000 old-b.example:7000", "a.example:7000 b.example:7000"},
		"told apart by their ports":       {":7001 0.0.0.0:7002", "10.0.0.2:7002 10.0.0.1:7001", "10.0.0.1:7001 10.0.0.2:7002"},
		"nothing tells them apart":        {":7000", "10.0.0.1:7000 10.0.0.2:7000", "with that address as its peer-listen"},
		"one file with one's own address": {"10.0.0.1:7000", "10.0.0.1:7000 10.0.0.2:7000", "with its own peer-listen"},
	} {
		f := recoverFlags{formerReplicas: []string{"https://old-a.example", "https://old-b.example"}}
		for listen := range strings.FieldsSeq(c.listens) {
			text, path := "listen :443\npeer-listen "+listen+"\n", filepath.Join(t.TempDir(), "replica.conf")
			for call := range strings.FieldsSeq(c.calls) {
				text += fmt.Sprintf("peer %s@%s\n", trusttest.Key(call).Public(), call)
			}
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			config, err := readReplicaConfig(path)
			if err != nil {
				t.Fatal(err)
			}
			f.replicaConfigs = append(f.replicaConfigs, config)
		}
		configs, err := f.configsFor(urls)
		got := fmt.Sprint(err)
		if err == nil {
			got = configs[0].address + " " + configs[1].address
		}
		if !strings.HasSuffix(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
