// Command build compiles the page's program into a directory, with the file overlay.json, with which
// `go build -overlay` embeds it. No program then has a page that was compiled from other source than itself.
package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const web = "meridian.example/cadastre/internal/web"

func main() {
	err := errors.New("usage: build DIR")
	if len(os.Args) == 2 {
		err = build(os.Args[1])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "building the page:", err)
		os.Exit(1)
	}
}

func build(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	plain := filepath.Join(dir, "cadastre.wasm")
	if _, err := runGo("build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", plain, web+"/wasm"); err != nil {
		return err
	}
	packed := plain + ".bin"
	if err := compress(plain, packed); err != nil {
		return err
	}
	root, err := runGo("env", "GOROOT")
	if err != nil {
		return err
	}
	source, err := runGo("list", "-f", "{{.Dir}}", web)
	if err != nil {
		return err
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(source, "page", "cadastre.wasm.bin"): packed,
		filepath.Join(source, "page", "wasm_exec.js"):      filepath.Join(root, "lib", "wasm", "wasm_exec.js"),
	}})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644)
}

// runGo sets all that alters the output, so that one release of Go gives the same bytes on every machine.
// An empty value would leave that of `go env -w` in force.
func runGo(args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0", "GOWASM=,", "GOEXPERIMENT=,", "GOFIPS140=off", "GOFLAGS=-trimpath")
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", strings.Join(args, " "), err)
	}
	return strings.TrimSpace(string(out)), nil
}

// compress uses gzip, which a script can undo in every browser. The name does not end
// in .gz, since some hosts would then have the browser undo it first.
func compress(from, to string) error {
	plain, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	if _, err := w.Write(plain); err != nil {
		return err
	}
	if err := w.Close(); err != nil {
		return err
	}
	return os.WriteFile(to, packed.Bytes(), 0o644)
}
