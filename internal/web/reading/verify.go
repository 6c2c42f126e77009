package reading

import (
	"bytes"
	"context"
	"fmt"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/receipt"
)

// mostValues bounds the JSON values in a file, since each can take a hundred times its text in memory.
const mostValues = 1 << 20

type VerifyRequest struct {
	File         bridge.Attachment   `json:"file"`
	Certificates []bridge.Attachment `json:"certificates,omitempty"`
}

type Verified struct {
	Kind    string `json:"kind"`
	Outcome string `json:"outcome"`
	Title   string `json:"title"`
	Says    string `json:"says"`
	// Epoch is the newest that was known when the file was judged.
	Epoch     uint64   `json:"epoch"`
	Text      string   `json:"text,omitempty"`
	Entries   []Entry  `json:"entries,omitempty"`
	Proven    []string `json:"proven,omitempty"`
	NotProven []string `json:"notProven,omitempty"`
}

func (r *Reader) verify(ctx context.Context, request VerifyRequest) (Verified, error) {
	for _, file := range append([]bridge.Attachment{request.File}, request.Certificates...) {
		if bytes.Count(file.Data, []byte(",")) > mostValues {
			return Verified{}, bridge.BadInput(fmt.Errorf("%s lists more than a page can hold: check it with `cadastre verify`", file.Name))
		}
	}
	// A thief's receipt is as genuine as any, and only the registry can tell of a recovery that came after it.
	var unasked error
	if file := request.File.Data; receipt.Is(file) || history.Is(file) || notice.Is(file) {
		_, unasked = r.client.Refresh(ctx)
	}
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
	v := verification{ctx: ctx, client: r.client, known: known, isOnline: unasked == nil}
	shown := v.show(report)
	shown.Epoch = r.client.Chain().Current().Number
	return shown, ctx.Err()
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
