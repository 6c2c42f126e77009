// Package operator is the calls that an operator makes on a replica's private
// listener. Any replica passes a replacement, a pause, a hold or an upkeep record on to the leader.
package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// The paths of the calls.
const (
	PathReport  = "/operator/report"  // returns a Report
	PathReplace = "/operator/replace" // takes a Replacement
	PathUpkeep  = "/operator/upkeep"  // takes a signed upkeep record
	PathPause   = "/operator/pause"   // takes a Pausing, and returns a Held
	PathHold    = "/operator/hold"    // takes a Holding, and returns a Held
	PathRelease = "/operator/release" // the same
	PathTicket  = "/operator/ticket"  // returns a Ticket
	PathRules   = "/operator/rules"   // takes a version of the rules, and fails unless every replica knows it
	PathLines   = "/operator/lines"   // the same, for a number of trust.Lines
	PathMetrics = "/operator/metrics" // returns Prometheus text
	PathProfile = "/operator/profile" // returns a CPU profile, of ?seconds=
	PathHeap    = "/operator/heap"    // returns a heap profile

	PathUpkeepUnheard = "/operator/upkeep-unheard" // PathUpkeep, for Client.WithoutOldWitnesses
)

// ErrUnfinished is the outcome of a call while witnesses are away, and leaders take turns.
var ErrUnfinished = errors.New("no leader finished this in time, but it may have taken effect: see cadastre status, and repeat it once that shows a leader and a quorum")

// A Report is what a replica tells its operators.
type Report struct {
	api.Status
	Peers []peer.Member `json:"peers"`
	// LogKeys are the log keys that it can read now.
	LogKeys []sig.PublicKey `json:"log_keys"`
	// Line is its saved tree, then those of any open rounds.
	Line []checkpoint.Tree `json:"line"`
	// Records are those of the epochs after the first, up to the line's end.
	Records []*trust.Record `json:"records"`
	// Rules is the newest version of the rules that it knows.
	Rules uint32 `json:"rules"`
	// Lines is its trust.Lines.
	Lines int `json:"lines"`
}

// A Replacement gives the place of the replica with key Old to New.
type Replacement struct {
	Old sig.PublicKey `json:"old"`
	New peer.Member   `json:"new"`
}

// A Ticket is the place of a Pausing or a Holding among a leader's edits. The command takes one
// before it sends its request, so a request that is held up cannot undo a command that began later.
type Ticket struct {
	Issuer uint64 `json:"issuer"` // random, and new with each leader and epoch
	Number uint64 `json:"number"`
}

// A Pausing pauses or resumes transfers.
type Pausing struct {
	Paused bool   `json:"paused"`
	Reason string `json:"reason,omitempty"`
	Ticket Ticket `json:"ticket,omitzero"` // set by the Client
}

// A Holding places or releases a hold. A release needs only What.
type Holding struct {
	What   string        `json:"what"` // a range, holder:HANDLE, holder:ID or key:HEX
	Reason string        `json:"reason,omitempty"`
	For    time.Duration `json:"for,omitempty"`
	Ticket Ticket        `json:"ticket,omitzero"` // set by the Client
}

// Held is the reply to a Pausing or a Holding.
type Held struct {
	// Hold is the one that was placed or released. It is nil if there was none to release.
	Hold *api.Hold `json:"hold,omitempty"`
	// Overlapping are the holds that stay on some numbers of a released range.
	Overlapping []api.Hold `json:"overlapping,omitempty"`
	// Expired means only that the ticket is of another leader. A Client then takes a new one.
	Expired bool `json:"expired,omitempty"`
}

// A Client makes the calls on one replica.
type Client struct {
	*peer.Client
	// OperatorKey also lets its holder read documents at the replicas' URLs.
	OperatorKey *sig.PrivateKey
	// WithoutOldWitnesses lets an upkeep go on although the closed epoch's witnesses have not said what is held.
	WithoutOldWitnesses bool
}

// Dial returns a client that calls a replica as the holder of key.
func Dial(key *sig.PrivateKey, replica peer.Member) (*Client, error) {
	c, err := peer.NewClient(key, replica)
	return &Client{Client: c, OperatorKey: key}, err
}

// Report returns the replica's own account of itself.
func (c *Client) Report(ctx context.Context) (*Report, error) {
	reply, err := c.Call(ctx, PathReport, nil)
	if err != nil {
		return nil, fmt.Errorf("%w (is the replica up, and is this key among its --operator keys, as KEY@EPOCH since the last recovery?)", err)
	}
	var report Report
	return &report, bounded.JSON(reply, &report, nil)
}

// AllKnowRules fails unless every replica says that it knows a version of the rules.
func (c *Client) AllKnowRules(ctx context.Context, version uint32) error {
	_, err := c.Call(ctx, PathRules, fmt.Append(nil, version))
	return err
}

// AllKnowLines fails unless every replica says that it reads records with these trust.Lines.
func (c *Client) AllKnowLines(ctx context.Context, lines int) error {
	_, err := c.Call(ctx, PathLines, fmt.Append(nil, lines))
	return err
}

// Replace returns once the replacement is committed. Repeating it is harmless.
func (c *Client) Replace(ctx context.Context, r Replacement) error {
	_, err := c.send(ctx, PathReplace, r)
	return err
}

// Pause returns once a quorum of witnesses keeps the result. Repeating it is harmless.
func (c *Client) Pause(ctx context.Context, p Pausing) (Held, error) {
	return c.edit(ctx, PathPause, &p, &p.Ticket)
}

// Hold is Pause with a scope.
func (c *Client) Hold(ctx context.Context, h Holding) (Held, error) {
	return c.edit(ctx, PathHold, &h, &h.Ticket)
}

// Release ends the hold on exactly that thing.
func (c *Client) Release(ctx context.Context, what string) (Held, error) {
	h := Holding{What: what}
	return c.edit(ctx, PathRelease, &h, &h.Ticket)
}

// Ticket returns the leader's next ticket.
func (c *Client) Ticket(ctx context.Context) (t Ticket, _ error) {
	reply, err := c.Call(ctx, PathTicket, []byte("{}"))
	if err == nil {
		err = bounded.JSON(reply, &t, nil)
	}
	return t, err
}

// editPatience is how long an edit goes on trying while leaders take turns.
const editPatience = 20 * time.Second

// edit sends a request, of which ticket is a field.
func (c *Client) edit(ctx context.Context, path string, request any, ticket *Ticket) (Held, error) {
	for began := time.Now(); time.Since(began) < editPatience; {
		taken, err := c.Ticket(ctx)
		if err != nil {
			return Held{}, err
		}
		*ticket = taken
		held, err := c.send(ctx, path, request)
		if err != nil || !held.Expired {
			return held, err
		}
	}
	return Held{}, ErrUnfinished
}

func (c *Client) send(ctx context.Context, path string, request any) (held Held, err error) {
	body, err := json.Marshal(request)
	if err == nil {
		body, err = c.Call(ctx, path, body)
	}
	if err != nil || len(body) == 0 { // a replacement has no reply
		return held, err
	}
	err = bounded.JSON(body, &held, nil)
	return held, err
}

// Upkeep returns once the record's epoch has a saved checkpoint. Repeating it is harmless.
func (c *Client) Upkeep(ctx context.Context, record *trust.Record) error {
	path := PathUpkeep
	if c.WithoutOldWitnesses {
		path = PathUpkeepUnheard
	}
	_, err := c.Call(ctx, path, record.Marshal())
	// Writes are stopped, so a replica or a link that stalls for a few seconds must not end the upkeep.
	if _, isCutOff := errors.AsType[*url.Error](err); isCutOff && ctx.Err() == nil {
		c.BePatient()
		_, err = c.Call(ctx, path, record.Marshal())
	}
	return err
}
