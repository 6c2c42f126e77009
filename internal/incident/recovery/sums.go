package recovery

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// sumsFile lists the SHA-256 of the uncosigned certificate and then of each file
// of the seed, so that a later run can tell whether they are as it wrote them.
// The state and the quarantine are left out: the record has their roots.
const sumsFile = "seed.sums"

// operatorsFile is the one file of a seed that an operator may edit, once the recovery is complete.
const operatorsFile = "copies"

func sumLine(dir, name string) (string, error) {
	f, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return "", err
	}
	defer f.Close()
	h := sha256.New()
	_, err = io.Copy(h, f)
	return fmt.Sprintf("%x  %s\n", h.Sum(nil), name), err
}

// sumLines returns those of the seed in dir.
func sumLines(dir string) (string, error) {
	unlisted := []string{archive.StatePath(""), archive.QuarantinePath("")}
	var names []string
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && !slices.Contains(unlisted, name) {
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	// With every copy damaged, the seed holds the whole log, and writes are still stopped.
	lines := make([]string, len(names))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, name := range names {
		group.Go(func() (err error) {
			lines[i], err = sumLine(dir, name)
			return err
		})
	}
	err = group.Wait()
	return strings.Join(lines, ""), err
}

// checkPartialSum says why the uncosigned certificate is not the one that was written.
func (r *recovery) checkPartialSum() error {
	sums, err := os.ReadFile(r.path(sumsFile))
	if err != nil {
		return err
	}
	line, err := sumLine(r.Dir, unsignedFile)
	if err == nil && !strings.HasPrefix(string(sums), line) {
		err = fmt.Errorf("%s has changed", r.path(unsignedFile))
	}
	return err
}

// checkSeed says why dir is not the seed of a record, whole.
func (r *recovery) checkSeed(dir string, record *trust.Record) error {
	sums, err := os.ReadFile(r.path(sumsFile))
	if err != nil {
		return err
	}
	_, ofSeed, _ := strings.Cut(string(sums), "\n")
	if ofSeed == "" {
		return fmt.Errorf("%s is cut short", r.path(sumsFile))
	}
	for want := range strings.Lines(ofSeed) {
		_, name, _ := strings.Cut(strings.TrimSpace(want), "  ")
		if name == operatorsFile && r.has(CertificateFile) {
			continue
		}
		if got, err := sumLine(dir, name); got != want {
			return errors.Join(fmt.Errorf("%s has changed", filepath.Join(dir, name)), err)
		}
	}
	return checkRoots(dir, record)
}

// checkRoots checks a seed's verdicts and state against the record.
func checkRoots(dir string, record *trust.Record) error {
	list, err := archive.OpenQuarantine(archive.QuarantinePath(dir))
	if err != nil {
		return err
	}
	defer list.Close()
	if root, _, err := verdict.ReadRoot(list); err != nil || root != record.QuarantineRoot {
		return fmt.Errorf("%s does not have the record's root", list.Name())
	}
	snapshot, err := os.Open(archive.StatePath(dir))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if s, err := state.ReadSnapshot(snapshot); err != nil || s.Root() != record.StateRoot {
		return fmt.Errorf("%s does not have the record's root", snapshot.Name())
	}
	return nil
}
