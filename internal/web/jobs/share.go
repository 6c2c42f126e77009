package jobs

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// The page opens only what a person can read whole, and a phone can check in seconds.
const (
	maxLink        = 8000
	maxChanges     = 50
	maxBundleBytes = 256 << 10
	// maxValues bounds the JSON values in a file, since each takes far more memory than its text.
	maxValues = 20_000
)

type Shared struct {
	File   bridge.Attachment `json:"file"`
	Link   string            `json:"link"`
	Advice string            `json:"advice"`
}

func (d *Desk) share(ctx context.Context, of *draft, _ DraftRequest) (s Shared, err error) {
	if of.dispute != nil {
		if err := of.dispute.Check(); err != nil {
			return s, fmt.Errorf("the dispute is not ready, since %w", err)
		}
		s.File = bridge.Attachment{Name: of.dispute.Digest().Short() + ".dispute", Data: of.dispute.Marshal()}
		s.Advice = "It changes nothing yet. Send the file to the registry's operator, by a way that shows who you are."
		return s, nil
	}
	if s.File, err = d.fileOf(ctx, of); err != nil {
		return s, err
	}
	switch link := of.link(); {
	case len(of.changes.Documents()) > 0:
		s.Advice = "It has private documents, and a link would leave them in browsers' histories. So send the file, as you would send them."
	case link == "":
		s.Advice = "It is too long for a link, so send the file to whoever signs next."
	default:
		s.Link, s.Advice = link, "Send the link or the file to whoever signs next. Whoever has it can submit it once all have signed."
	}
	return s, nil
}

// link is empty for a draft that can travel only as a file.
func (of *draft) link() string {
	if of.dispute != nil || len(of.changes.Documents()) > 0 {
		return ""
	}
	if link := linkOf(of.changes); len(link) <= maxLink {
		return link
	}
	return ""
}

// fileOf returns the command line's file, with the proofs and notes that a signer who is offline needs, and a link lacks.
func (d *Desk) fileOf(ctx context.Context, of *draft) (file bridge.Attachment, _ error) {
	head, err := d.client.Recent(ctx)
	if err != nil {
		return file, err
	}
	losses, err := d.client.Losses(ctx, of.changes)
	if err != nil {
		return file, err
	}
	changes := bare(of.changes)
	for i, change := range changes {
		change.Checkpoint, change.Harms, change.Handles = head.Signed, losses[i].Routing, of.changes[i].Handles
	}
	name := changes[0].ID().Short()
	if of.isClaim {
		claim, err := d.checkClaim(ctx, changes)
		if err != nil {
			return file, err
		}
		return bridge.Attachment{Name: name + ".claim", Data: claim.Marshal()}, nil
	}
	if err := d.client.ProveParties(ctx, changes); err != nil {
		return file, err
	}
	if len(changes) > 1 {
		return bridge.Attachment{Name: name + ".bundle", Data: changes.Marshal()}, nil
	}
	return bridge.Attachment{Name: name + ".change", Data: changes[0].Marshal()}, nil
}

// bare copies changes without what the page proves for itself.
func bare(changes client.Bundle) (copies client.Bundle) {
	for _, change := range changes {
		copied := *change
		copied.Checkpoint, copied.PartyProofs, copied.Harms, copied.Handles = nil, nil, nil, nil
		copies = append(copies, &copied)
	}
	return copies
}

// linkOf is a bare file without blanks, in base64url. It is not compressed, so no link holds more than it seems to.
func linkOf(changes client.Bundle) string {
	file := bare(changes).Marshal()
	if len(changes) == 1 {
		file = bare(changes)[0].Marshal()
	}
	var compact bytes.Buffer
	_ = json.Compact(&compact, file) // it is our own JSON
	return base64.RawURLEncoding.EncodeToString(compact.Bytes())
}

// parseLink takes a whole link too, and one that mail has wrapped.
func parseLink(link string) (client.Bundle, error) {
	if len(link) > 2*maxLink {
		return nil, errors.New("this link is longer than any that the page makes: ask for the file")
	}
	if _, payload, isWhole := strings.Cut(link, "draft="); isWhole {
		link = payload
	}
	file, err := base64.RawURLEncoding.DecodeString(strings.Join(strings.Fields(link), ""))
	if err != nil || !json.Valid(file) {
		return nil, errors.New("this link is damaged, or was cut short: ask for it again, or for the file")
	}
	return parseFile(file)
}

func parseFile(file []byte) (client.Bundle, error) {
	var kind struct{ Format string }
	switch {
	case len(file) > api.MaxRequest || bytes.Count(file, []byte(",")) > maxValues:
		return nil, errTooMuch
	case !utf8.Valid(file):
		return nil, errors.New("that file is not UTF-8 text: check that it is the right one, and save it in that encoding")
	case json.Unmarshal(bytes.TrimPrefix(file, []byte("\ufeff")), &kind) != nil || !strings.HasPrefix(kind.Format, "cadastre change "):
		return nil, errors.New("that is not the whole file of a change, a bundle or a claim")
	case strings.Contains(kind.Format, "bundle") && len(file) > maxBundleBytes:
		return nil, errTooMuch
	}
	changes, _, err := drafter.ParseFile(file)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the draft cannot be read: %w", err)
	case len(changes) > maxChanges:
		return nil, errTooMuch
	}
	for _, change := range changes {
		if change.Op.Code() == entry.CodeBindKeys {
			return nil, errors.New("this is an order for the trustees, who sign only with the command line")
		}
		change.Documents = client.Bundle{change}.Documents() // no review would show the others
	}
	return changes, rules.CheckNewKeys(changes[0].Op) // reading a bundle has checked the rest
}

var errTooMuch = fmt.Errorf("the page opens one change, or a bundle of up to %d changes and %d KiB: read this with `cadastre change show`", maxChanges, maxBundleBytes>>10)

type OpenRequest struct {
	Link string `json:"link,omitempty"`
	File []byte `json:"file,omitempty"`
	// Draft is what Link was made from, and is taken if the desk still has it.
	Draft string `json:"draft,omitempty"`
}

func (d *Desk) openDraft(ctx context.Context, r OpenRequest) (_ Drafted, err error) {
	if d.held(r.Draft) != nil {
		return Drafted{Draft: r.Draft}, nil
	}
	opened := new(draft)
	if r.Link != "" {
		opened.changes, err = parseLink(r.Link)
	} else {
		opened.changes, err = parseFile(r.File)
	}
	if err != nil {
		return Drafted{}, err
	}
	if _, err := d.client.Recent(ctx); err != nil { // which follows any recovery
		return Drafted{}, err
	}
	first := opened.changes[0]
	if !slices.ContainsFunc(d.client.Chain().Epochs(), func(e *trust.Epoch) bool { return e.Context == first.Context }) {
		return Drafted{}, errors.New("this draft is for another registry: open it in that registry's page")
	}
	if opened.isClaim, err = d.addsToCustodial(ctx, opened.changes); err != nil {
		return Drafted{}, err
	}
	if opened.isClaim {
		// A claim that is saved no longer fits, and sending it only tells so.
		file, objection := d.checkClaim(ctx, opened.changes)
		if file != nil {
			objection = precheck.UnlessDecided(ctx, d.client, first, objection)
		}
		if objection != nil {
			return Drafted{}, objection
		}
	}
	return d.put(opened), nil
}

// addsToCustodial reports whether changes give a custodial holder a key. The registry approves that only as one claim, with nothing beside it.
func (d *Desk) addsToCustodial(ctx context.Context, changes client.Bundle) (bool, error) {
	known := d.holders(ctx)
	adds := slices.ContainsFunc(changes, func(change *client.Change) bool {
		op, ok := change.Op.(*entry.AddContact)
		return ok && known.get(op.Holder).Custodial
	})
	return adds, known.err
}

type DocumentRequest struct {
	DraftRequest
	Hash string `json:"hash"`
}

// document has no extension, since only the drafter knows what it is, and a browser must not run it.
func document(_ context.Context, of *draft, r DocumentRequest) (bridge.Attachment, error) {
	for _, d := range of.changes.Documents() {
		if hash := d.Hash(); hash.String() == r.Hash {
			return bridge.Attachment{Name: hash.Short(), Data: d.Content()}, nil
		}
	}
	return bridge.Attachment{}, errors.New("the draft has no such document")
}
