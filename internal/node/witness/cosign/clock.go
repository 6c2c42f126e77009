package cosign

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// A timestamp is a time that a witness gave, somewhere between two moments of this machine's.
type timestamp struct{ given, asked, answered time.Time }

// Time returns bounds on what the witnesses' clocks show at now, by those whose lines are on a
// checkpoint from Collect. This machine's clock only measures how long ago each was asked and
// answered. A round's own length would not do, since it may have waited minutes for someone else.
func (c *Collector) Time(note *checkpoint.Signed, now time.Time) (earliest, latest time.Time) {
	c.health.mu.Lock()
	defer c.health.mu.Unlock()
	var lower, upper []time.Time
	for _, s := range c.health.signers {
		if s.Mirror || !slices.ContainsFunc(note.Signatures, func(line checkpoint.Signature) bool { return line.Name == s.Name }) {
			continue
		}
		t := s.timestamp
		lower = append(lower, t.given.Add(now.Sub(t.answered)))
		upper = append(upper, t.given.Add(now.Sub(t.asked)+time.Second)) // timestamps are rounded down
	}
	slices.SortFunc(lower, time.Time.Compare)
	slices.SortFunc(upper, time.Time.Compare)
	// Liars can move neither way the oldest of the fewest newest times that must include an honest one.
	at := len(lower) - c.epoch.Config.Witnesses.Credible()
	return lower[at], upper[at]
}

// Date returns the time on a witness's clock, rounded down to a second. Nobody signs that, but a witness
// gives it also in a fenced epoch. The call asks for holds later than any, so it has no effect.
func (c *Client) Date(ctx context.Context, to trust.Cosigner) (time.Time, error) {
	body, _ := json.Marshal(gate.HoldsRequest{Have: gate.Edition{Epoch: math.MaxUint64}}) // none of its types can fail
	resp, err := c.request(ctx, to, call{path: "/holds", body: body})
	if err != nil {
		return time.Time{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK { // the reply may be a proxy's own
		return time.Time{}, fmt.Errorf("it answers %s", resp.Status)
	}
	var reply gate.HoldsReply
	if err := json.NewDecoder(io.LimitReader(resp.Body, gate.MaxHoldMessage)).Decode(&reply); err != nil {
		return time.Time{}, fmt.Errorf("its reply is garbage: %w", err)
	}
	if reply.Time == 0 { // an earlier release has it only in the header, which a proxy may have replaced
		return http.ParseTime(resp.Header.Get("Date"))
	}
	return time.Unix(reply.Time, 0), nil
}
