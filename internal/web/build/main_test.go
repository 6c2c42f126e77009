package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"meridian.example/cadastre/internal/testenv"
)

// mostBytes arrive in 3.5 s at 15 Mbit/s, which leaves the rest of 5 s for a first answer.
const mostBytes = 6_500_000

func TestAnotherFolderAndOtherSettingsGiveTheSameSmallProgram(t *testing.T) {
	testenv.Slow(t)
	source, _ := filepath.Abs("../../..")
	built := func() []byte {
		dir := t.TempDir()
		if err := build(dir); err != nil {
			t.Fatal(err)
		}
		plain, _ := os.ReadFile(filepath.Join(dir, "cadastre.wasm"))
		if bytes.Contains(plain, []byte(source)) {
			t.Errorf("the program names %s", source)
		}
		packed, _ := os.ReadFile(filepath.Join(dir, "cadastre.wasm.bin"))
		return packed
	}
	here := built()
	if len(here) == 0 || len(here) > mostBytes {
		t.Errorf("the program has %d bytes: find the import that made it grow", len(here))
	}

	folders, err := runGo("list", "-deps", "-f", "{{with .Module}}{{if .Main}}{{$.Dir}}{{end}}{{end}}", web+"/wasm")
	if err != nil {
		t.Fatal(err)
	}
	copied := t.TempDir()
	for _, path := range append(strings.FieldsFunc(folders, func(r rune) bool { return r == '\n' }), source) {
		files, _ := os.ReadDir(path)
		to := filepath.Join(copied, strings.TrimPrefix(path, source))
		for _, file := range files {
			if content, err := os.ReadFile(filepath.Join(path, file.Name())); err == nil && file.Name() != ".git" {
				if err := errors.Join(os.MkdirAll(to, 0o755), os.WriteFile(filepath.Join(to, file.Name()), content, 0o644)); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	if err := os.CopyFS(filepath.Join(copied, "internal/web"), fstest.MapFS{"web.go": {Data: []byte("package web")}}); err != nil {
		t.Fatal(err)
	}
	t.Chdir(copied)
	t.Setenv("GOFLAGS", "-gcflags=-N -tags=purego")
	t.Setenv("GOEXPERIMENT", "jsonv2")
	t.Setenv("GOWASM", "satconv")
	if !bytes.Equal(built(), here) {
		t.Error("the two builds differ")
	}
}
