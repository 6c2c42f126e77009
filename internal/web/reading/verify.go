package reading

import (
	"context"
	"fmt"
	"strings"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/web/bridge"
)

type VerifyRequest struct {
	File         bridge.Attachment   `json:"file"`
	Certificates []bridge.Attachment `json:"certificates,omitempty"`
}

type Verified struct {
	Kind    string `json:"kind"`
	Outcome string `json:"outcome"`
	Title   string `json:"title"`
	Text    string `json:"text"`
}

func (r *Reader) verify(_ context.Context, request VerifyRequest) (Verified, error) {
	// The epochs that this browser has followed show that a later recovery may have undone what the file shows.
	known := certified.History{Chain: r.client.Chain()}
	for _, file := range request.Certificates {
		c, err := parseCertificate(file.Data)
		if err != nil {
			return Verified{}, bridge.BadInput(codec.BlameFile(file.Name, file.Data, err))
		}
		if err := known.Add(r.trusted, file.Name, c); err != nil {
			return Verified{}, bridge.BadInput(err)
		}
	}
	report, err := r.check(known, request.File)
	if err != nil {
		return Verified{}, bridge.BadInput(codec.BlameFile(request.File.Name, request.File.Data, err))
	}
	var text strings.Builder
	report.Print(&text)
	v := Verified{Kind: report.Kind, Outcome: "valid", Title: fmt.Sprintf("This %s is genuine", report.Kind)}
	switch {
	case report.Kind == "fork":
		v.Outcome, v.Title = "fork", "This proves that the registry has forked"
	case verifying.IsUndone(report.Doubt):
		v.Outcome, v.Title = "undone", v.Title+", but a recovery undid what it shows"
	case report.Doubt != nil:
		v.Outcome, v.Title = "undecided", v.Title+", but what it shows may not stand"
		fmt.Fprintf(&text, "\n%s\n", sentence(report.Doubt.Error()))
	}
	v.Text = text.String()
	return v, nil
}

func (r *Reader) check(known certified.History, file bridge.Attachment) (none verifying.Report, _ error) {
	if check := verifying.CheckOf(file.Data); check != nil {
		return check(known, file.Data)
	}
	c, err := parseCertificate(file.Data)
	if err != nil {
		return none, fmt.Errorf("%w. A saved WHOIS or RDAP answer needs `cadastre verify`", err)
	}
	v, err := certified.Verify(r.trusted, file.Name, c)
	if err != nil {
		return none, err
	}
	return verifying.OfCertificate(r.trusted, v, nil), nil
}

// parseCertificate refuses one whose verdicts would be read from a file beside it.
func parseCertificate(file []byte) (*certificate.Certificate, error) {
	c, err := verifying.ParseCertificate(file)
	if err == nil && c.Unlisted > 0 {
		return nil, fmt.Errorf("this certificate's %d verdicts are in a file of their own, which is too long for a page: check it with `cadastre verify`", c.Unlisted)
	}
	return c, err
}
