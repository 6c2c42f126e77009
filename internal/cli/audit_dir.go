package cli

import (
	"context"
	"errors"
	"io"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/report"
)

// claimDir readies an audit's directory, and keeps other processes out of it until the result is closed.
func claimDir(a *audit.Auditor) (io.Closer, error) {
	if err := errors.Join(a.Sources.Check(), durable.MkdirAll(a.Dir, 0o755)); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(a.Dir)
	if err != nil {
		return nil, err
	}
	if err = durable.RemoveTemps(a.Dir); err == nil {
		err = recovery.KeepIncident(&a.Setup)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// auditInDir runs an audit with the directory claimed, and writes its report.
func auditInDir(ctx context.Context, a *audit.Auditor, run func(context.Context) (*audit.Result, error)) (*findings.Findings, error) {
	lock, err := claimDir(a)
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	result, err := run(ctx)
	if err != nil {
		return nil, err
	}
	return result.Findings, report.Write(a.Dir, result.Findings)
}
