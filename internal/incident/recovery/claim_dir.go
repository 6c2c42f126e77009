package recovery

import (
	"errors"
	"io"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
)

// ClaimDir readies an audit's directory, and keeps other processes out of it until the result is closed.
func ClaimDir(a *audit.Auditor) (io.Closer, error) {
	if err := errors.Join(a.Sources.Check(), durable.MkdirAll(a.Dir, 0o755)); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(a.Dir)
	if err != nil {
		return nil, err
	}
	if err = durable.RemoveTemps(a.Dir); err == nil {
		err = KeepIncident(&a.Setup)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
