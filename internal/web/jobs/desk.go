// Package jobs is all that a person signs in the page. internal/web/page/jobs.d.ts describes each call.
//
// It decides nothing that the command line decides: packages drafter, precheck, custody and sending do, for both.
// What it adds is a Desk, on which a draft stays between its review and its signature. The script
// holds only the draft's name, so it cannot show one thing and have another signed by mistake.
package jobs

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/web/bridge"
)

// A desk holds this much. Past either limit, its oldest drafts go.
const (
	maxDrafts     = 1000
	maxDraftBytes = 64 << 20
)

// A Desk has the drafts of one page.
type Desk struct {
	client *client.Client
	listed Listed

	mu     sync.Mutex
	drafts []*draft
}

// A draft is changes or a dispute. What its signatures cover never changes.
type draft struct {
	name string
	size int

	// mu is held by the call that has the draft.
	mu      sync.Mutex
	changes client.Bundle
	// isClaim means that changes give a custodial holder to the key that the first adds.
	isClaim bool
	dispute *dispute.Dispute
	// disputed are the changes that dispute names, in its order.
	disputed []watch.Event
	// isFromMirrors means that no replica answered for the dispute, and that none is waited for again.
	isFromMirrors bool
	// withdrawn is the sale that a withdrawal of this page's drafting names.
	withdrawn *entry.Change
	// request is what one change is noted under when it is sent.
	request entry.Hash
	// shown is what the last review said that the draft does.
	shown []Effect
	// redraft asks the drafter again what a form of this page asked. A draft from elsewhere has none.
	redraft func(context.Context) (*client.Change, error)
}

func (of *draft) isSigned() bool {
	return slices.ContainsFunc(of.changes, func(c *client.Change) bool { return len(c.Signatures) > 0 })
}

func (of *draft) wasSent() bool {
	return slices.ContainsFunc(of.changes, func(c *client.Change) bool { return c.InDoubt })
}

// Listed returns an entry that this tab has read from the mirrors' copies of the log, with its proof.
type Listed func(index uint64) (watch.Event, bool)

// New returns an empty desk.
func New(c *client.Client, listed Listed) *Desk { return &Desk{client: c, listed: listed} }

// Calls returns the desk's calls for the script.
func (d *Desk) Calls() bridge.Table {
	return bridge.Table{
		"passkeyInput":        call(passkeyInput),
		"openKey":             call(openKey),
		"makeKeyFile":         call(makeKeyFile),
		"draftEnrolment":      drafting(d, enrolment),
		"draftClaim":          call(d.draftClaim),
		"draftContact":        drafting(d, contact),
		"draftRole":           drafting(d, role),
		"draftContactRemoval": drafting(d, contactRemoval),
		"draftThreshold":      drafting(d, threshold),
		"draftHolderFields":   drafting(d, holderFields),
		"draftRecord":         drafting(d, record),
		"draftRoute":          drafting(d, route),
		"draftSale":           drafting(d, sale),
		"draftWithdrawal":     drafting(d, d.withdrawal),
		"draftDispute":        call(d.draftDispute),
		"openDraft":           call(d.openDraft),
		"review":              on(d, d.review),
		"sign":                on(d, d.sign),
		"share":               on(d, d.share),
		"draftDocument":       on(d, document),
		"submit":              on(d, d.submit),
		"unsettled":           call(d.unsettled),
		"forgetUnsettled":     on(d, d.forget),
	}
}

// call gives a method's errors the page's words and kinds.
func call[Request, Reply any](method func(context.Context, Request) (Reply, error)) bridge.Call {
	return bridge.Of(func(ctx context.Context, request Request) (Reply, error) {
		reply, err := method(ctx, request)
		if err == nil {
			return reply, nil
		}
		kind := bridge.KindOf(err)
		if _, ofStorage := errors.AsType[*fs.PathError](err); kind == bridge.Failed && !ofStorage {
			kind = bridge.Input
		}
		return reply, bridge.Mark(kind, reworded{err})
	})
}

// reworded is an error without its advice for the command line.
type reworded struct{ error }

func (e reworded) Unwrap() error { return e.error }

func (e reworded) Error() string {
	text := e.error.Error()
	if stop, ok := errors.AsType[*precheck.Stop](e.error); ok {
		text = strings.Replace(text, stop.Error(), stop.Reason, 1)
	}
	return sentence(text)
}

// DraftRequest names a draft on the desk.
type DraftRequest struct {
	Draft string `json:"draft"`
}

func (r DraftRequest) draftName() string { return r.Draft }

// on makes a call of a method that needs a draft to itself.
func on[Request interface{ draftName() string }, Reply any](d *Desk, method func(context.Context, *draft, Request) (Reply, error)) bridge.Call {
	return call(func(ctx context.Context, request Request) (reply Reply, _ error) {
		found, err := d.find(request.draftName())
		if err != nil {
			return reply, err
		}
		found.mu.Lock()
		defer found.mu.Unlock()
		return method(ctx, found, request)
	})
}

// find also knows, after a reload, a draft that was sent and is not settled.
func (d *Desk) find(name string) (*draft, error) {
	if found := d.held(name); found != nil {
		return found, nil
	}
	noted, err := d.unsettled(context.Background(), bridge.Nothing{})
	id, _, _ := strings.Cut(name, "-")
	for _, unsettled := range noted.Drafts {
		if found := d.held(unsettled.Draft); found != nil && strings.HasPrefix(unsettled.Draft, id+"-") {
			return found, nil
		}
	}
	return nil, cmp.Or(err, errors.New("the page no longer has this draft. Open its link or file again. If you signed it, see under Changes whether it is saved"))
}

func (d *Desk) held(name string) *draft {
	return d.first(func(kept string) bool { return kept == name })
}

// first returns the oldest draft whose name fits, or nil.
func (d *Desk) first(fits func(name string) bool) *draft {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.IndexFunc(d.drafts, func(kept *draft) bool { return fits(kept.name) }); i >= 0 {
		return d.drafts[i]
	}
	return nil
}

// put names a draft after its first change, and keeps it. No name ever stands for other bytes, even after a reload.
func (d *Desk) put(added *draft) Drafted {
	if added.name == "" {
		if added.name = rand.Text(); len(added.changes) > 0 {
			added.name = added.changes[0].ID().String() + "-" + added.name
		}
	}
	for _, change := range added.changes {
		added.size += len(change.Bytes())
		for _, document := range change.Documents {
			added.size += len(document)
		}
	}
	if len(added.changes) == 1 && added.request.IsZero() {
		added.request = added.changes[0].ID()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.drafts = append(d.drafts, added)
	size := 0
	for i, kept := range slices.Backward(d.drafts) {
		if size += kept.size; size > maxDraftBytes || len(d.drafts)-i > maxDrafts {
			d.drafts = slices.Delete(d.drafts, 0, i+1)
			break
		}
	}
	return Drafted{Draft: added.name}
}
