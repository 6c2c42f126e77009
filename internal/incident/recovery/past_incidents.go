package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// keptPrefix, with the number of the epoch that a recovery opened, names the
// directory that keeps its files once the audit's directory is used again.
const keptPrefix = "epoch-"

// The files of an incident. In each list the last marks the others as present.
var (
	findingsFiles = []string{report.File, workdir.VerdictsFile, workdir.ReviewFile, workdir.FindingsFile}
	recoveryFiles = []string{
		documentsOwed, documentsUnsent, lostErasuresFile, declinedFile, seedSent, copyOwed, onlyKeptFile, blindFile,
		TrustFile, FenceFile, answersFile, RecordFile, finalFile, rulingFile, intentFile, baselist.File, sumsFile,
		CertificateFile + certificate.VerdictsSuffix, CertificateFile,
	}
)

// pastIncidents keeps the files of the recoveries that have ended in a directory.
type pastIncidents struct{ dir directory }

func (d directory) past() pastIncidents { return pastIncidents{d} }

// ClaimDir readies an audit's directory, and keeps other processes out of it until the result is closed.
func ClaimDir(a *audit.Auditor) (io.Closer, error) {
	if err := errors.Join(a.Sources.Check(), durable.MkdirAll(a.Dir, 0o755)); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(a.Dir)
	if err != nil {
		return nil, err
	}
	if err = a.RemoveTemps(); err == nil {
		err = KeepIncident(&a.Setup)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// KeepIncident is called before an audit writes in its directory. If a recovery
// has ended there, its findings and results are kept in a directory of their
// own. What earlier recoveries quarantined is added to the audit's sources.
func KeepIncident(setup *audit.Setup) error {
	for _, name := range []string{CertificateFile, unsignedFile} {
		c, err := durable.Load(filepath.Join(setup.Dir, name), certificate.Parse)
		if err != nil {
			setup.Log.Printf("the findings in %s will be replaced, since it is not known which recovery they are of: %v", setup.Dir, err)
		}
		if c != nil && err == nil {
			if err := keep(setup.Dir, c); err != nil {
				return err
			}
			break
		}
	}
	return directory(setup.Dir).past().addVerdicts(&setup.Sources)
}

// addVerdicts adds what earlier recoveries here have quarantined to some sources.
func (p pastIncidents) addVerdicts(sources *provenlog.Sources) error {
	files, err := os.ReadDir(string(p.dir))
	for _, f := range slices.Backward(files) {
		if kept, _ := filepath.Match(keptPrefix+"*", f.Name()); kept {
			sources.Verdicts = append(sources.Verdicts, archive.QuarantinePath(filepath.Join(p.dir.path(f.Name()), workdir.SeedDir)))
		}
	}
	return err
}

func keptDir(dir string, c *certificate.Certificate) string {
	return filepath.Join(dir, fmt.Sprint(keptPrefix, recordOf(c).Epoch))
}

// keep links a recovery's files into its own directory. They also stay where they
// are, since replicas may be reading the seed. It can be repeated after a crash.
func keep(dir string, c *certificate.Certificate) error {
	kept := keptDir(dir, c)
	if err := durable.MkdirAll(kept, 0o755); err != nil {
		return err
	}
	// Findings that are kept are never replaced: by now those in dir may be the monitor's.
	if !exists(kept, workdir.FindingsFile) {
		if err := linkPresent(dir, kept, findingsFiles); err != nil {
			return err
		}
	}
	if exists(kept, CertificateFile) || !exists(dir, CertificateFile) {
		return nil
	}
	return keepResults(dir, kept)
}

// keepResults links the seed and the files of a certified recovery, in place of any that were kept.
func keepResults(dir, kept string) error {
	if err := durable.Remove(filepath.Join(kept, CertificateFile)); err != nil {
		return err
	}
	if exists(dir, workdir.SeedDir) {
		if err := os.RemoveAll(filepath.Join(kept, workdir.SeedDir)); err != nil {
			return err
		}
		if err := archive.Clone(filepath.Join(dir, workdir.SeedDir), filepath.Join(kept, workdir.SeedDir)); err != nil {
			return fmt.Errorf("keeping the seed in %s: %w", kept, err)
		}
	}
	return linkPresent(dir, kept, recoveryFiles)
}

func linkPresent(from, to string, names []string) error {
	for _, name := range names {
		if !exists(from, name) {
			continue
		}
		if err := durable.Link(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return nil
}

// seedOwnerFile names the directory of the earlier recovery whose seed is still in place,
// since replicas are started with it for as long as their epoch takes writes.
const seedOwnerFile = "seed.owner"

func (p pastIncidents) earlierSeedsOwner() (string, error) {
	return durable.Load(p.dir.path(seedOwnerFile), func(name []byte) (string, error) {
		if kept, _ := filepath.Match(keptPrefix+"*", string(name)); !kept || !p.dir.has(string(name)) {
			return "", fmt.Errorf("it is damaged: write in it the name of the latest %sN directory", keptPrefix)
		}
		return p.dir.path(string(name)), nil
	})
}

// checkEarlierSeedUnused refuses a source that this recovery is going to move away, and a seed in its way that no recovery wrote.
func (p pastIncidents) checkEarlierSeedUnused(sources []string) error {
	kept, err := p.earlierSeedsOwner()
	if kept == "" {
		return cmp.Or(err, p.checkNoFoundingSeed())
	}
	seed, _ := os.Stat(p.dir.path(workdir.SeedDir)) // no source is the same as one that is gone
	for _, location := range sources {
		if source, err := os.Stat(location); err == nil && os.SameFile(source, seed) {
			return fmt.Errorf("the source %s will make way for the new seed: give %s instead", location, filepath.Join(kept, workdir.SeedDir))
		}
	}
	return nil
}

// checkNoFoundingSeed keeps a recovery out of the directory that init wrote, whose seed may be the only copy of the import.
func (p pastIncidents) checkNoFoundingSeed() error {
	seed := p.dir.path(workdir.SeedDir)
	records := archive.ParseRecords(archive.ReadRecords(seed))
	if len(records) == 0 || slices.ContainsFunc(records, func(r *trust.Record) bool { return r.Kind == trust.Recovery }) {
		return nil
	}
	return fmt.Errorf("%s is not from a recovery, and the new seed would replace it: give another --dir, or move that directory away and give it as a --source", seed)
}

// retireEarlierSeed makes way for this recovery's.
func (p pastIncidents) retireEarlierSeed() error {
	kept, err := p.earlierSeedsOwner()
	if kept == "" {
		return err
	}
	if err := p.moveSeed(workdir.SeedDir, kept); err != nil {
		return err
	}
	return durable.Remove(p.dir.path(seedOwnerFile))
}

// moveSeed puts a seed in the place of its links, in case it was written again since.
func (p pastIncidents) moveSeed(name, kept string) error {
	if !p.dir.has(name) {
		return nil
	}
	to := filepath.Join(kept, workdir.SeedDir)
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return durable.Rename(p.dir.path(name), to)
}

// An audit may use the directory between any two runs of a recovery, and keeps the recovery's
// files as they are then. So the run that ends it brings both places up to date.

// takeBackFindings puts this recovery's findings in the place of a later audit's.
func (p pastIncidents) takeBackFindings(c *certificate.Certificate) error {
	kept := keptDir(string(p.dir), c)
	if !exists(kept, workdir.FindingsFile) {
		return nil
	}
	return linkPresent(kept, string(p.dir), findingsFiles)
}

// keepFinalFindings replaces findings that were kept before their report on documents was final.
func (p pastIncidents) keepFinalFindings(c *certificate.Certificate) error {
	kept := keptDir(string(p.dir), c)
	if !exists(kept, "") {
		return nil
	}
	if f, err := findings.Read(kept); err == nil && !f.DocumentsPending && f.DocumentsUnread == 0 {
		return linkPresent(string(p.dir), kept, []string{report.File}) // which now says that the recovery has finished
	}
	return linkPresent(string(p.dir), kept, findingsFiles)
}

// keepFinalSeed keeps the seed and the results again, unless those that are kept are whole.
func (p pastIncidents) keepFinalSeed(c *certificate.Certificate) error {
	kept := keptDir(string(p.dir), c)
	if !exists(kept, "") {
		return nil
	}
	if err := errors.Join(durable.Remove(filepath.Join(kept, documentsOwed)), durable.Remove(filepath.Join(kept, copyOwed))); err != nil {
		return err
	}
	if exists(kept, CertificateFile) && p.dir.checkCertifiedSeed(filepath.Join(kept, workdir.SeedDir), c) == nil {
		return nil
	}
	return keepResults(string(p.dir), kept)
}

// IncidentDir returns where the findings and the seed of the recovery with certificate c are. Once
// an audit has run in dir again, the findings there are that audit's, though c is still beside them.
func IncidentDir(dir string, c *certificate.Certificate) string {
	if len(c.Records) > 0 && exists(keptDir(dir, c), CertificateFile) {
		return keptDir(dir, c)
	}
	return dir
}
