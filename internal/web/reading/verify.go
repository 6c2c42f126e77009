package reading

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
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
	Epoch     uint64    `json:"epoch"`
	Text      string    `json:"text,omitempty"`
	Entries   []Entry   `json:"entries,omitempty"`
	Proven    []string  `json:"proven,omitempty"`
	NotProven []string  `json:"notProven,omitempty"`
	Warnings  []Warning `json:"warnings,omitempty"`
}

func (r *Reader) verify(ctx context.Context, request VerifyRequest) (Verified, error) {
	for _, file := range append([]bridge.Attachment{request.File}, request.Certificates...) {
		if bytes.Count(file.Data, []byte(",")) > mostValues {
			return Verified{}, bridge.BadInput(fmt.Errorf("%s lists more than a page can hold: check it with `cadastre verify`", file.Name))
		}
	}
	// A thief's receipt is as genuine as any, and only the registry can tell of a recovery that came after it.
	var unasked error
	if file := request.File.Data; !receipt.IsFork(file) && isKnown(file) {
		_, unasked = r.client.Refresh(ctx)
	}
	known := certified.History{Chain: r.client.Chain()}
	var unused []Warning
	for _, file := range request.Certificates {
		with := known
		c, err := parseCertificate(file.Data)
		if err == nil {
			err = with.Add(r.trusted, file.Name, c)
		}
		if err != nil {
			unused = append(unused, Warning{Kind: "unused", Title: "It was judged without " + file.Name, Text: sentence(bridge.Reword(err.Error()))})
		} else {
			known = with
		}
	}
	v := verification{ctx: ctx, client: r.client, known: known, isOnline: unasked == nil}
	shown, err := v.judge(r.trusted, request.File)
	if err != nil {
		kind := bridge.Input
		if isKnown(request.File.Data) {
			kind = bridge.False
		}
		return Verified{}, bridge.Mark(kind, codec.BlameFile(request.File.Name, request.File.Data, err))
	}
	shown.Epoch, shown.Warnings = r.client.Chain().Current().Number, unused
	return shown, ctx.Err()
}

// isKnown reports whether a file claims to be something that the page can verify.
func isKnown(file []byte) bool {
	if verifying.CheckOf(file) != nil {
		return true
	}
	if _, err := trust.ParseFence(file); err == nil {
		return true
	}
	_, err := parseCertificate(file)
	return err == nil
}

func (v *verification) judge(trusted *trust.Chain, file bridge.Attachment) (none Verified, _ error) {
	if check := verifying.CheckOf(file.Data); check != nil {
		report, err := check(v.known, file.Data)
		if err != nil {
			return none, err
		}
		return v.show(report), nil
	}
	if order, err := trust.ParseFence(file.Data); err == nil {
		return v.showFence(order)
	}
	c, err := parseCertificate(file.Data)
	if err != nil {
		return none, fmt.Errorf("%w. A saved WHOIS or RDAP answer needs `cadastre verify`", err)
	}
	verified, err := certified.Verify(trusted, file.Name, c)
	if err != nil {
		return none, err
	}
	return v.showCertificate(verifying.OfCertificate(trusted, verified, nil), verified.Record), nil
}

// parseCertificate refuses one whose verdicts would be read from a file beside it.
func parseCertificate(file []byte) (*certificate.Certificate, error) {
	c, err := verifying.ParseCertificate(file)
	if err != nil && !json.Valid(bytes.TrimPrefix(file, []byte("\ufeff"))) {
		return nil, errors.New("it is not the whole of a receipt, a saved answer, a certificate, a notice or an alarm's evidence")
	}
	if err == nil && c.Unlisted > 0 {
		return nil, fmt.Errorf("this certificate's %d verdicts are in a file of their own, which is too long for a page: check it with `cadastre verify`", c.Unlisted)
	}
	return c, err
}
