package recovery

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
)

// The files in a recovery's directory, besides those of its audit.
const (
	CertificateFile = "certificate"
	FenceFile       = "fence"
	RecordFile      = "record"
	// TrustFile is the chain up to the fenced epoch, for trustees to check against.
	TrustFile = "fenced.trust"
	// PublicTrustFile is the chain with the new record, for the new replicas and for newcomers.
	PublicTrustFile = "public.trust"

	answersFile  = workdir.AnswersFile
	rulingFile   = "record.ruling"
	partialSeed  = workdir.SeedDir + ".partial"
	unsignedFile = CertificateFile + ".partial"
)

// A directory is where a recovery keeps its files.
type directory string

func (d directory) path(name string) string { return filepath.Join(string(d), name) }

func (d directory) has(name string) bool { return exists(string(d), name) }

func (d directory) write(name string, data []byte) error {
	return durable.WriteFile(d.path(name), data, 0o644)
}

func (d directory) writeChanged(name string, data []byte) error {
	if have, err := os.ReadFile(d.path(name)); err == nil && bytes.Equal(have, data) {
		return nil
	}
	return d.write(name, data)
}

func exists(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// lock makes the directory this process's own, and clears away what a crash left.
func (d directory) lock() (io.Closer, error) {
	if err := durable.MkdirAll(string(d), 0o755); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(string(d))
	if err != nil {
		return nil, err
	}
	if err := durable.RemoveTemps(string(d)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
