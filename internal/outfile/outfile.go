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

	"meridian.example/cadastre/internal/durable"
)

// The starts of the files that no output replaces. A key may have other lines above it.
var (
	privateKey = regexp.MustCompile(`(?m)^\s*(cadastre-private-key|-----BEGIN [A-Z0-9 ]*PRIVATE KEY)`)
	ledger     = regexp.MustCompile(`^cadastre ledger v`)
	signed     = regexp.MustCompile(`^(\{\s*"format":\s*"cadastre change |cadastre (record|fence|erasures) v)`)
)

// Check reports what would stop Write, and changes nothing. Call it before work
// that is slow or cannot be undone. An empty path means that no file is wanted.
func Check(path string) error { return check(path, false) }

// CheckRewrite is Check for Rewrite.
func CheckRewrite(path string) error { return check(path, true) }

func check(path string, rewriting bool) error {
	if path == "" {
		return nil
	}
	t, err := resolve(path, rewriting)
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
	return stream(path, false, perm, all(data))
}

// Rewrite is Write for a change, a statement or a trust file, whose new form
// may take the place of the old.
func Rewrite(path string, data []byte, perm fs.FileMode) error {
	return stream(path, true, perm, all(data))
}

// Stream is Write for what write produces.
func Stream(path string, perm fs.FileMode, write func(io.Writer) error) error {
	return stream(path, false, perm, write)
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

func stream(path string, rewriting bool, perm fs.FileMode, write func(io.Writer) error) error {
	t, err := resolve(path, rewriting)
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

func resolve(path string, rewriting bool) (target, error) {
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
	if err := checkReplaceable(path, rewriting); err != nil {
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

func checkReplaceable(path string, rewriting bool) error {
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
	if !rewriting && signed.Match(start) {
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
