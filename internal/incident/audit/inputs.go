package audit

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/receipt"
)

func (a *Auditor) inputs() findings.Inputs {
	in := findings.Inputs{SkipMirrors: a.Sources.SkipMirrors, Irregular: a.Irregular}
	for _, r := range a.Sources.Receipts {
		in.Receipts = append(in.Receipts, string(r.Marshal()))
	}
	for _, verdicts := range a.Sources.Verdicts {
		// The others are the lists that the directory keeps of its own recoveries, which each audit there adds.
		given, isOfCertificate := strings.CutSuffix(verdicts, certificate.VerdictsSuffix)
		if path, err := filepath.Abs(given); err == nil && isOfCertificate {
			in.Certificates = append(in.Certificates, path)
		}
	}
	return in
}

// Again returns an auditor with the evidence of the one that came to f, but for Inputs.Certificates,
// and with another draft. It reads any further sources first, and leaves out those that have moved.
func Again(f *findings.Findings, draft ruling.Draft, further ...string) (*Auditor, error) {
	a := &Auditor{
		Setup:   Setup{Chain: f.Chain(), Sources: provenlog.Sources{Locations: further, SkipMirrors: f.Inputs.SkipMirrors}},
		Request: Request{Purpose: ForQuestion, Draft: draft},
	}
	if draft.Irregular == "" { // the draft's own decision is the later one
		a.Irregular = f.Inputs.Irregular
	}
	for _, location := range slices.Concat(f.Locations, f.Tails) {
		if (provenlog.Sources{Locations: []string{location}}).Check() == nil {
			a.Sources.Locations = append(a.Sources.Locations, location)
		}
	}
	for i, text := range f.Inputs.Receipts {
		r, err := receipt.Parse([]byte(text))
		if err != nil {
			return nil, fmt.Errorf("receipt %d in %s is damaged, so run the audit again: %w", i+1, workdir.FindingsFile, err)
		}
		a.Sources.Receipts = append(a.Sources.Receipts, r)
	}
	return a, nil
}

// tailsAmong returns, by absolute path, the locations that hold kept entries.
func tailsAmong(locations []string) (tails []string) {
	for _, location := range locations {
		if path, err := filepath.Abs(location); err == nil && tail.Exists(path) {
			tails = append(tails, path)
		}
	}
	return tails
}
