package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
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
func (d directory) checkPartialSum() error {
	sums, err := os.ReadFile(d.path(sumsFile))
	if err != nil {
		return err
	}
	line, err := sumLine(string(d), unsignedFile)
	if err == nil && !strings.HasPrefix(string(sums), line) {
		err = fmt.Errorf("%s has changed", d.path(unsignedFile))
	}
	return err
}

// checkSeed says why dir is not the seed of a record, whole.
func (d directory) checkSeed(dir string, record *trust.Record) error {
	sums, err := os.ReadFile(d.path(sumsFile))
	if err != nil {
		return err
	}
	_, ofSeed, _ := strings.Cut(string(sums), "\n")
	if ofSeed == "" {
		return fmt.Errorf("%s is cut short", d.path(sumsFile))
	}
	for want := range strings.Lines(ofSeed) {
		_, name, _ := strings.Cut(strings.TrimSpace(want), "  ")
		if name == operatorsFile && d.has(CertificateFile) {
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

// writePartial saves the certificate that lacks only its cosignatures, and then the sums by
// which a later run checks it and the seed. A run that finds them does no audit, so they
// wait for the findings.
func (d directory) writePartial(c *certificate.Certificate, seedSums string, published func() error) error {
	file, err := c.Marshal()
	if err = cmp.Or(published(), err); err != nil {
		return err
	}
	if err := d.write(unsignedFile, file); err != nil {
		return err
	}
	first, err := sumLine(string(d), unsignedFile)
	if err != nil {
		return err
	}
	return d.write(sumsFile, []byte(first+seedSums))
}

// checkComplete says what is wrong with the seed of a certified recovery.
func (d directory) checkComplete(c *certificate.Certificate) error {
	dir := d.path(workdir.SeedDir)
	if d.has(partialSeed) {
		if d.has(workdir.SeedDir) {
			return errors.New("an earlier run was writing it")
		}
		dir = d.path(partialSeed)
	}
	return d.checkCertifiedSeed(dir, c)
}

// checkCertifiedSeed says why dir is not the seed that goes with a certificate.
func (d directory) checkCertifiedSeed(dir string, c *certificate.Certificate) error {
	if !bytes.Equal(archive.ReadCheckpoint(dir), c.Checkpoint.Bytes()) {
		return fmt.Errorf("%s is gone, or lacks the certificate's checkpoint", dir)
	}
	if !d.has(sumsFile) {
		return checkRoots(dir, recordOf(c)) // releases up to 0.3.0 wrote no sums
	}
	return d.checkSeed(dir, recordOf(c))
}

// notInSeed takes out of docs those that the finished seed has.
func (d directory) notInSeed(docs []document.Document) []document.Document {
	held := document.NewDir(archive.DocumentDir(d.path(workdir.SeedDir)))
	return slices.DeleteFunc(docs, func(doc document.Document) bool {
		_, err := held.Get(doc.Key)
		return err == nil
	})
}

// addToSeed stores documents in a seed that replicas may be reading. Its packs have no
// sums meanwhile, so that a crash does not make the seed look damaged.
func (d directory) addToSeed(docs []document.Document) error {
	return d.amendSeed(archive.DocumentDir(""), func() error {
		store, err := document.Open(archive.DocumentDir(d.path(workdir.SeedDir)))
		if err != nil {
			return err
		}
		return store.Put(docs...)
	})
}

// amendSeed has write add to the packs or segments in one folder of the finished seed.
// They are unlisted meanwhile, so that a crash leaves no seed that passes for damaged.
func (d directory) amendSeed(folder string, write func() error) error {
	dir := d.path(workdir.SeedDir)
	lines, err := d.unlist(folder)
	if err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	files, err := os.ReadDir(filepath.Join(dir, folder))
	if err != nil {
		return err
	}
	for _, file := range files {
		if !isNumbered(file.Name()) {
			continue
		}
		line, err := sumLine(dir, path.Join(folder, file.Name()))
		if err != nil {
			return err
		}
		lines = append(lines, line)
	}
	return d.write(sumsFile, []byte(strings.Join(lines, "")))
}

// unlist drops the sums of the packs or segments in one folder of the seed, and returns the lines that stay.
func (d directory) unlist(folder string) ([]string, error) {
	sums, err := os.ReadFile(d.path(sumsFile))
	if err != nil {
		return nil, err
	}
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(string(sums))), func(line string) bool {
		_, name, _ := strings.Cut(line, "  ")
		return path.Dir(name) == folder && isNumbered(path.Base(name))
	})
	return lines, d.write(sumsFile, []byte(strings.Join(lines, "")))
}

// isNumbered reports whether a file is named after a segment.
var isNumbered = regexp.MustCompile(`^\d{6}\.`).MatchString
