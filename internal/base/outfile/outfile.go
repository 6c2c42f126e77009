// Package outfile writes the files that a user names on a command line.
//
// A plain file is replaced whole or not at all. A link is followed, and a pipe
// or a terminal is written to, so the name stays what it was. A file that cannot
// be made again, such as a private key, is never replaced. Each is written afresh,
// so a failed fsync is only an error: the command may still have an outcome to tell.
package outfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"meridian.example/cadastre/internal/base/durable"
)

// The starts of the files that no output replaces. A key may have other lines above it.
var (
	privateKey = regexp.MustCompile(`(?m)^\s*(cadastre-private-key|-----BEGIN [A-Z0-9 ]*PRIVATE KEY)`)
	ledger     = regexp.MustCompile(`^cadastre ledger v`)
	signed     = regexp.MustCompile(`^(?:\{\s*"format":\s*"cadastre (change) |cadastre (record|fence|erasures) v)`)
	trustFile  = regexp.MustCompile(`^cadastre record v\d+\s+registry \S+\s+epoch 1\s`)
)

// Check reports what would stop Write, and changes nothing. Call it before work
// that is slow or cannot be undone. An empty path means that no file is wanted.
func Check(path string) error { return check(path, "") }

// CheckRewrite is Check for Rewrite.
func CheckRewrite(path string, data []byte) error { return check(path, kindOf(data)) }

func check(path string, kind string) error {
	if path == "" {
		return nil
	}
	t, err := resolve(path, kind)
	if err != nil || t.through {
		return err
	}
	trial, err := durable.Create(t.path, 0o600)
	if err != nil {
		return err
	}
	trial.Abort()
	return nil
}

// Write writes data to path. A file that it creates has the permissions perm.
func Write(path string, data []byte, perm fs.FileMode) error {
	return stream(path, "", perm, all(data))
}

// Rewrite is Write for a change, a statement or a trust file, whose new form
// may take the place of a file of the same kind.
func Rewrite(path string, data []byte, perm fs.FileMode) error {
	return stream(path, kindOf(data), perm, all(data))
}

// Stream is Write for what write produces.
func Stream(path string, perm fs.FileMode, write func(io.Writer) error) error {
	return stream(path, "", perm, write)
}

// RemoveUnfinished deletes what killed writers of path left beside it. Only its one writer may call it, before it starts writing.
func RemoveUnfinished(path string) error {
	t, err := resolve(path, "")
	if err != nil || t.through {
		return err
	}
	return durable.RemoveTempsOf(t.path)
}

// WriteFiles is Write for many files of one directory, and their contents by name.
func WriteFiles(dir string, files map[string]func() []byte, perm fs.FileMode) error {
	fresh := map[string]func() []byte{}
	var failed error
	for name, content := range files {
		path := filepath.Join(dir, name)
		if _, err := os.Lstat(path); err != nil {
			fresh[name] = content
		} else {
			failed = errors.Join(failed, Write(path, content(), perm))
		}
	}
	return errors.Join(failed, durable.Reporting.WriteFiles(dir, fresh, perm))
}

func all(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

func stream(path string, kind string, perm fs.FileMode, write func(io.Writer) error) error {
	t, err := resolve(path, kind)
	if err != nil {
		return err
	}
	if !t.through {
		return durable.Reporting.Stream(t.path, perm, write)
	}
	f := t.standard
	if f == nil {
		f, err = os.OpenFile(t.path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer f.Close() // pipes and devices report failures at the write
	}
	w := bufio.NewWriterSize(f, 1<<16)
	if err := write(w); err != nil {
		return err
	}
	return w.Flush()
}

// Same reports whether two names lead to one existing file.
func Same(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

// A target is where an output goes.
type target struct {
	path string
	// through means that it is written to, and not replaced.
	through bool
	// standard is set if it is this process's standard output or error.
	standard *os.File
}

func resolve(path string, kind string) (target, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		path, err = follow(path)
		return target{path: path}, err
	}
	if err != nil {
		return target{}, err
	}
	// /dev/stdout may lead to a plain file that the shell is appending to.
	for _, standard := range []*os.File{os.Stdout, os.Stderr} {
		if open, err := standard.Stat(); err == nil && os.SameFile(info, open) {
			return target{through: true, standard: standard}, nil
		}
	}
	if info.Mode()&(fs.ModeNamedPipe|fs.ModeCharDevice) != 0 {
		return target{path: path, through: true}, nil
	}
	if !info.Mode().IsRegular() {
		return target{}, fmt.Errorf("%s is a directory, a disk or a socket: name a file", path)
	}
	if err := checkReplaceable(path, kind); err != nil {
		return target{}, err
	}
	path, err = follow(path)
	return target{path: path}, err
}

// follow returns the name at the end of any links, which need not exist yet.
// The caller's Stat has ruled out a loop.
func follow(path string) (string, error) {
	for {
		dir, name := filepath.Split(path)
		// The directory is resolved first, since ".." after a link is not its lexical parent.
		dir, err := filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", fmt.Errorf("cannot write %s: %w", path, err)
		}
		path = filepath.Join(dir, name)
		link, err := os.Readlink(path)
		if err != nil {
			return path, nil //nolint:nilerr // it is no link
		}
		path = link
		if !filepath.IsAbs(link) {
			path = dir + string(filepath.Separator) + link
		}
	}
}

// kindOf names the kind of a file that may hold signatures, by its start. For any other it returns "".
func kindOf(start []byte) string {
	if trustFile.Match(start) { // a founding record is one too
		return "trust"
	}
	if match := signed.FindSubmatch(start); match != nil {
		return string(match[1]) + string(match[2])
	}
	return ""
}

func checkReplaceable(path string, kind string) error {
	f, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("%w; it may be a key, so it is not replaced: choose another name", err)
	}
	defer f.Close()
	start, err := io.ReadAll(io.LimitReader(f, 16<<10))
	if err != nil {
		return err
	}
	start = bytes.TrimSpace(asASCII(start))
	if privateKey.Match(start) {
		return fmt.Errorf("%s holds a private key, which is never replaced: choose another name", path)
	}
	if ledger.Match(start) {
		return fmt.Errorf("%s is a trustee's ledger, which is never replaced: choose another name", path)
	}
	if was := kindOf(start); was != "" && was != kind {
		return fmt.Errorf("%s is a trust file, a statement or a change, and may hold signatures: remove it or choose another name", path)
	}
	return nil
}

// asASCII drops a byte order mark, and the zero bytes with which UTF-16 pads ASCII.
func asASCII(text []byte) []byte {
	text = bytes.ReplaceAll(text, []byte{0}, nil)
	for _, mark := range []string{"\ufeff", "\xff\xfe", "\xfe\xff"} {
		text = bytes.TrimPrefix(text, []byte(mark))
	}
	return text
}
