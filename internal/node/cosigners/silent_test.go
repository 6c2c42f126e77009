package cosigners

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// All but one node answer at once that the first epoch is fenced. That one alone has the next record.
func TestWhoWaitsHowLongForTheOnlyNodeThatKnowsAFencedEpochsSuccessor(t *testing.T) {
	const frozen, mirror, replica = time.Hour, "mirror-0", "replica"
	for name, c := range map[string]struct {
		knower    string
		delay     time.Duration
		isPatient bool
		took      time.Duration
		epoch     uint64
	}{
		"prompt, and a frozen mirror":   {mirror, frozen, false, Grace, 1},
		"prompt, and a frozen replica":  {replica, frozen, false, Grace, 1},
		"prompt, and a quick mirror":    {mirror, Grace / 2, false, Grace / 2, 2},
		"prompt, and a quick replica":   {replica, Grace / 2, false, Grace / 2, 2},
		"patient, and a frozen mirror":  {mirror, frozen, true, learnTimeout, 1},
		"patient, and a frozen replica": {replica, frozen, true, elsewhereWait, 1},
		"patient, and a slow mirror":    {mirror, 4 * time.Second, true, 4 * time.Second, 2},
		"patient, and a slow replica":   {replica, 4 * time.Second, true, 4 * time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			chain, urls := trusttest.Found(t, trusttest.Founding(5, 4, 3)), map[string]string{}
			for _, c := range chain.Current().Config.Cosigners() {
				urls[c.Name] = "https://" + c.Name
			}
			chain = chain.WithAddresses(trust.Addresses{Cosigners: urls})
			record := trusttest.Recovery(chain.Current(), chain.Current().Record.Head)
			next := trusttest.Extend(t, chain, record)
			cosigners := transport(func(r *http.Request) (*http.Response, error) {
				var held trust.Bundle
				switch {
				case r.URL.Query().Get("after") != "1":
				case r.URL.Host != c.knower:
					held.Fence = record.Fence
				case sleep.For(r.Context(), c.delay):
					held.Records = next.Records(1)
				default:
					return nil, r.Context().Err()
				}
				reply := httptest.NewRecorder()
				_, _ = reply.Write(held.Marshal())
				return reply.Result(), nil
			})
			follow := func(ctx context.Context, known *trust.Chain, _ string) *trust.Chain {
				if c.knower == replica && sleep.For(ctx, c.delay) {
					return next
				}
				return known
			}
			synctest.Test(t, func(t *testing.T) {
				l := learner{client: cosign.NewClientOver(&http.Client{Transport: cosigners}), follow: follow, urls: []string{replica}, isPatient: c.isPatient}
				start := time.Now()
				learnt, writes, _ := l.learn(t.Context(), chain)
				if took, epoch := time.Since(start), learnt.Current().Number; took != c.took || epoch != c.epoch || (writes != Unfenced) != (epoch == 1) {
					t.Errorf("epoch %d after %v (writes: %d), want %d after %v", epoch, took, writes, c.epoch, c.took)
				}
			})
		})
	}
}
