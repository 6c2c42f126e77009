package member

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

const (
	byTrustees = " --key trustee-0.key --key trustee-1.key --key trustee-2.key --key trustee-3.key"
	// offline names a replica that never answers.
	offline = " --replica DOWN --timeout 50ms"
)

var trustees = []string{"trustee-0", "trustee-1", "trustee-2", "trustee-3"}

// A desk runs members' commands in this process, against a registry in which ALICE has 10.1.0.0/16 and BOB 10.2.0.0/16.
type desk struct {
	*servertest.Registry
	t                  *testing.T
	ctx                context.Context
	dir, replica, down string
	alice, bob         entry.HolderID
	// answer is what the person at the desk types, if not yes.
	answer string
}

func newDesk(t *testing.T) *desk { return newDeskUnder(t, rules.Version) }

func newDeskUnder(t *testing.T, version uint32) *desk {
	d := &desk{Registry: servertest.NewUnder(t, version), t: t, ctx: t.Context(), dir: t.TempDir()}
	d.alice, d.bob = d.Member("ALICE", "10.1.0.0/16"), d.Member("BOB", "10.2.0.0/16")
	d.replica = servertest.Serve(t, d.Registry, server.Config{Index: d.Index()})
	down := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(down.Close)
	d.down = down.URL
	d.write("trust", d.Trust.Marshal())
	return d
}

func (d *desk) path(name string) string { return filepath.Join(d.dir, name) }

func (d *desk) write(name string, content []byte) {
	if err := os.WriteFile(d.path(name), content, 0o600); err != nil {
		d.t.Fatal(err)
	}
}

// try runs a command line. In it, NAME.key is the test key of that name, and NAME.change a file on the desk.
func (d *desk) try(line string) (said string, _ error) {
	args := strings.Fields(strings.ReplaceAll(line, "DOWN", d.down))
	for i, arg := range args {
		name, isKey := strings.CutSuffix(arg, ".key")
		if _, absent := os.Stat(d.path(arg)); isKey && absent != nil {
			if err := sig.WriteKeyFile(d.path(arg), trusttest.Key(name)); err != nil {
				return "", err
			}
		}
		if isKey || strings.HasSuffix(arg, ".change") {
			args[i] = d.path(arg)
		}
	}
	for flag, value := range map[string]string{"--trust": d.path("trust"), "--replica": d.replica, "--memory": d.path("memory")} {
		if !strings.Contains(line, flag) && !strings.HasPrefix(line, "change bundle") {
			args = append(args, flag, value)
		}
	}
	var out bytes.Buffer
	root := &cobra.Command{Use: "cadastre", SilenceUsage: true}
	root.PersistentFlags().Bool("json", false, "")
	root.AddCommand(Commands()...)
	root.SetArgs(args)
	root.SetIn(strings.NewReader(cmp.Or(d.answer, "yes\n")))
	root.SetOut(&out)
	root.SetErr(&out)
	err := root.ExecuteContext(d.ctx)
	return out.String(), err
}

// must requires that a command succeeds, and says all the texts.
func (d *desk) must(line string, texts ...string) { d.t.Helper(); d.expect(true, line, texts) }

// refuses requires that a command fails, and says all the texts.
func (d *desk) refuses(line string, texts ...string) { d.t.Helper(); d.expect(false, line, texts) }

func (d *desk) expect(success bool, line string, texts []string) {
	d.t.Helper()
	said, err := d.try(line)
	if (err == nil) != success || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(said, text) }) {
		d.t.Fatalf("%s: want success %t and %q, but it says:\n%s", line, success, texts, said)
	}
}

// alter changes a draft, as anyone can who handles it.
func (d *desk) alter(name string, edit func(*client.Change)) {
	file, err := readDraft(d.path(name))
	if err != nil {
		d.t.Fatal(err)
	}
	edit(file.Bundle[0])
	d.write(name, file.Bundle[0].Marshal())
}

// behind puts the replica behind a relay, which first shows each request to see.
func (d *desk) behind(see func(*http.Request)) {
	replica, err := url.Parse(d.replica)
	if err != nil {
		d.t.Fatal(err)
	}
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		see(req)
		httputil.NewSingleHostReverseProxy(replica).ServeHTTP(w, req)
	}))
	d.t.Cleanup(relay.Close)
	d.replica = relay.URL
}
