package outfile_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/sig"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	b, err := os.ReadFile(path)
	must(t, err)
	return string(b)
}

func TestNoOutputReplacesAKey(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, sig.WriteKeyFile("me.key", sig.GenerateKey()))
	must(t, os.Symlink("me.key", "link"))
	must(t, os.WriteFile("edited.key", []byte("\ufeff\r\n"+read(t, "me.key")), 0o600))
	must(t, os.WriteFile("tls.pem", []byte("-----BEGIN CERTIFICATE-----\n-----BEGIN EC PRIVATE KEY-----\n"), 0o600))
	for _, name := range []string{"me.key", "link", "edited.key", "tls.pem"} {
		before := read(t, name)
		for _, err := range []error{outfile.Check(name), outfile.Write(name, nil, 0o644), outfile.Rewrite(name, nil, 0o644),
			outfile.WriteFiles(".", map[string]func() []byte{name: func() []byte { return nil }}, 0o644)} {
			if err == nil || !strings.Contains(err.Error(), "private key") || read(t, name) != before {
				t.Errorf("writing to %s: %v", name, err)
			}
		}
	}
}

func TestLinksAreFollowedAndKept(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.MkdirAll("site/2027", 0o755))
	must(t, os.Symlink("site/2027", "current"))
	must(t, os.Symlink("../published", "current/latest"))
	for _, content := range []string{"while it dangles", "once it leads to a file"} {
		must(t, outfile.Write("current/latest", []byte(content), 0o644))
		if _, err := os.Readlink("current/latest"); err != nil || read(t, "site/published") != content {
			t.Errorf("%s: the link gives %v, and the file holds %q", content, err, read(t, "site/published"))
		}
	}
}

func TestAPipeGetsTheOutputAndStaysAPipe(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, syscall.Mkfifo("pipe", 0o600))
	must(t, outfile.Check("pipe")) // with no reader yet, opening it would block
	written := make(chan error)
	go func() { written <- outfile.Write("pipe", []byte("rows"), 0o644) }()
	got := read(t, "pipe")
	must(t, <-written)
	info, err := os.Lstat("pipe")
	must(t, err)
	if got != "rows" || info.Mode().Type() != fs.ModeNamedPipe {
		t.Errorf("the reader got %q, and the pipe is now %v", got, info.Mode())
	}
}

func TestCheckFindsWhatWouldStopTheWrite(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.Symlink("loop", "loop"))
	for _, name := range []string{"missing/receipt", "missing/", ".", "loop"} {
		if outfile.Check(name) == nil {
			t.Errorf("%s passed", name)
		}
	}
	must(t, outfile.Check("receipt"))
	if left, _ := os.ReadDir("."); len(left) != 1 {
		t.Errorf("checking left files behind: %v", left)
	}
}

func TestNoOutputReplacesAKeyThatAnEditorSaved(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, sig.WriteKeyFile("me.key", sig.GenerateKey()))
	key := read(t, "me.key")
	letters := strings.Split(key, "")
	for name, text := range map[string]string{
		"UTF-16LE":            "\xff\xfe" + strings.Join(letters, "\x00") + "\x00",
		"UTF-16BE":            "\xfe\xff\x00" + strings.Join(letters, "\x00"),
		"UTF-16 with no mark": strings.Join(letters, "\x00") + "\x00",
		"commented":           "# the office's key\r\n" + key,
		"commented and inset": "my key:\n\t" + key,
	} {
		must(t, os.WriteFile(name, []byte(text), 0o600))
		if err := outfile.Write(name, nil, 0o644); err == nil || read(t, name) != text {
			t.Errorf("a key that is %s was replaced: %v", name, err)
		}
	}
	must(t, os.WriteFile("notes", []byte("A key starts with cadastre-private-key.\n"), 0o600))
	must(t, outfile.Write("notes", nil, 0o644))
}

// A command that has saved a change must live to say so.
func TestAFailedFlushIsAnErrorForTheCommandToReport(t *testing.T) {
	t.Chdir(t.TempDir())
	was := durable.Reporting
	defer func() { durable.Reporting = was }()
	durable.Reporting = func(*os.File) error { return syscall.ENOSPC }
	if err := outfile.Write("receipt", nil, 0o644); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Write returns %v", err)
	}
	files := map[string]func() []byte{"another": func() []byte { return nil }}
	if err := outfile.WriteFiles(".", files, 0o644); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("WriteFiles returns %v", err)
	}
}

func TestASignedFileIsRewrittenOnlyAsItsOwnKind(t *testing.T) {
	kinds := []string{
		`{"format": "cadastre change v1"}`,
		"cadastre fence v1\n",
		"cadastre erasures v1\n",
		"cadastre record v2\nregistry a\nepoch 1\nkind founding\n",
		"cadastre record v2\r\nregistry a\r\nepoch 12\r\nkind recovery\r\n",
	}
	path := filepath.Join(t.TempDir(), "file")
	for _, was := range kinds {
		for _, next := range kinds {
			if err := os.WriteFile(path, []byte(was), 0o600); err != nil {
				t.Fatal(err)
			}
			if err := outfile.Rewrite(path, []byte(next), 0o600); (err == nil) != (was == next) {
				t.Errorf("%q over %q: %v", next, was, err)
			}
		}
	}
}
