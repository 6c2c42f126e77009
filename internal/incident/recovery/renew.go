package recovery

import (
	"path/filepath"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
)

// An audit may use the directory between any two runs of a recovery, and keeps the recovery's
// files as they are then (keep.go). So the run that ends it brings both places up to date.

// takeBackFindings puts this recovery's findings in the place of a later audit's.
func (r *recovery) takeBackFindings() error {
	kept := keptDir(r.Dir, r.certificate)
	if !exists(kept, workdir.FindingsFile) {
		return nil
	}
	return linkPresent(kept, r.Dir, findingsFiles)
}

// keepFinalFindings replaces findings that were kept before their report on documents was final.
func (r *recovery) keepFinalFindings() error {
	kept := keptDir(r.Dir, r.certificate)
	if !exists(kept, "") {
		return nil
	}
	if f, err := findings.Read(kept); err == nil && !f.DocumentsPending {
		return nil
	}
	return linkPresent(r.Dir, kept, findingsFiles)
}

// keepFinalSeed keeps the seed and the results again, unless those that are kept are whole.
func (r *recovery) keepFinalSeed() error {
	kept := keptDir(r.Dir, r.certificate)
	if !exists(kept, "") {
		return nil
	}
	if err := durable.Remove(filepath.Join(kept, documentsOwed)); err != nil {
		return err
	}
	if exists(kept, CertificateFile) && r.checkCertifiedSeed(filepath.Join(kept, workdir.SeedDir), r.certificate) == nil {
		return nil
	}
	return keepResults(r.Dir, kept)
}
