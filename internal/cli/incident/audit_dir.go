package incident

import (
	"context"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/report"
)

// auditInDir runs an audit with the directory claimed, and writes its report.
func auditInDir(ctx context.Context, a *audit.Auditor) (*findings.Findings, error) {
	lock, err := recovery.ClaimDir(a)
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }()
	a.Report = report.Write
	result, err := a.Run(ctx)
	if err != nil {
		return nil, err
	}
	return result.Findings, nil
}
