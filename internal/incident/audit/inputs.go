package audit

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/receipt"
)

// Inputs are what an audit was given besides its sources, its trust file and its ruling.
// The findings keep them, so that another ruling is tried on the same evidence.
type Inputs struct {
	SkipMirrors []string `json:"skip_mirrors,omitempty"`
	// Receipts are whole, since they can change the head.
	Receipts []string `json:"receipts,omitempty"`
	// Certificates are absolute paths.
	Certificates []string `json:"certificates,omitempty"`
	Irregular    Decision `json:"irregular,omitempty"`
}

func (a *Auditor) inputs() Inputs {
	in := Inputs{SkipMirrors: a.Sources.SkipMirrors, Irregular: a.Irregular}
	for _, r := range a.Sources.Receipts {
		in.Receipts = append(in.Receipts, string(r.Marshal()))
	}
	for _, verdicts := range a.Sources.Verdicts {
		if path, err := filepath.Abs(strings.TrimSuffix(verdicts, certificate.VerdictsSuffix)); err == nil {
			in.Certificates = append(in.Certificates, path)
		}
	}
	return in
}

// Again returns an auditor with the evidence of the one that came to f, but for Inputs.Certificates,
// and with another draft. It reads any further sources first, and leaves out those that have moved.
func (f *Findings) Again(draft Draft, further ...string) (*Auditor, error) {
	a := &Auditor{Chain: f.Chain(), Draft: draft, Sources: Sources{Locations: further, SkipMirrors: f.Inputs.SkipMirrors}}
	if draft.Irregular == "" { // the draft's own decision is the later one
		a.Irregular = f.Inputs.Irregular
	}
	for _, location := range slices.Concat(f.Locations, f.Tails) {
		if (Sources{Locations: []string{location}}).Check() == nil {
			a.Sources.Locations = append(a.Sources.Locations, location)
		}
	}
	for i, text := range f.Inputs.Receipts {
		r, err := receipt.Parse([]byte(text))
		if err != nil {
			return nil, fmt.Errorf("receipt %d in %s is damaged, so run the audit again: %w", i+1, FindingsFile, err)
		}
		a.Sources.Receipts = append(a.Sources.Receipts, r)
	}
	return a, nil
}
