package members

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/testenv"
)

func TestWhatWasImportedIsFoundAsItWasKnown(t *testing.T) {
	testenv.Slow(t)
	dir := filepath.Join("testdata", "imported")
	c, err := cluster.Up(t.Context(), cluster.Options{
		Dir: t.TempDir(), Replicas: 1, Witnesses: 5,
		Imports:       []string{filepath.Join(dir, "delegated"), filepath.Join(dir, "dump.db")},
		ImportOptions: importer.Options{AcceptLoss: []string{"role"}},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Down() })
	binary, err := c.Binary(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	params := scripts(c, binary, dir)
	// rdap PATH and whois QUERY write the answer to the file "answer", and to the standard output.
	answer := func(ts *testscript.TestScript, from io.ReadCloser) {
		defer from.Close()
		text, err := io.ReadAll(from)
		ts.Check(errors.Join(err, os.WriteFile(ts.MkAbs("answer"), text, 0o600)))
		fmt.Fprintf(ts.Stdout(), "%s", text)
	}
	params.Cmds["rdap"] = func(ts *testscript.TestScript, _ bool, args []string) {
		reply, err := http.Get(c.Replicas[0].RDAP + args[0]) //nolint:bodyclose // answer closes it
		ts.Check(err)
		answer(ts, reply.Body)
	}
	params.Cmds["whois"] = func(ts *testscript.TestScript, _ bool, args []string) {
		conn, err := net.Dial("tcp", c.Replicas[0].WHOIS)
		ts.Check(err)
		fmt.Fprintf(conn, "%s\r\n", args[0])
		answer(ts, conn)
	}
	testscript.Run(t, params)
}
