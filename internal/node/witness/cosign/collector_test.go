package cosign_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

var log = tt.NewLog(100, 100)

func collector(t *testing.T, chain *trust.Chain, options cosign.Options) *cosign.Collector {
	if options.Prove == nil {
		options.Prove = log.Prove
	}
	if options.Push == nil {
		options.Push = wt.Push
		if options.LogKey == nil {
			options.Term, options.LogKey = 1, tt.Key(fmt.Sprint("log-", chain.Current().Number))
		}
	}
	c := cosign.NewCollector(chain, options)
	t.Cleanup(c.Close)
	return c
}

func collect(t *testing.T, c *cosign.Collector, chain *trust.Chain, tree checkpoint.Tree) *trust.Verified {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s, err := c.Collect(ctx, tt.Sign(chain.Current(), tree))
	if err != nil {
		t.Fatalf("%v\n%+v", err, c.Signers())
	}
	v, err := chain.Verify(s)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened: " + what)
		}
	}
}

func TestStragglerCatchesUpWithoutBeingWaitedFor(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(4, 3)))
	wt.Start(nodes[1:]...)
	c := collector(t, chain, cosign.Options{})
	for size := uint64(10); size <= 50; size += 10 {
		if v := collect(t, c, chain, log.Tree(size)); slices.Contains(v.Witnesses, "witness-0") {
			t.Fatal("a stopped witness signed")
		}
	}
	if report := c.Signers(); report[0].Signing || report[0].Error == "" || !report[1].Signing || report[1].Size != 50 {
		t.Errorf("report: %+v", report)
	}
	wt.Start(nodes[0])
	eventually(t, "the straggler signs", func() bool { return c.Signers()[0].Size == 50 })
}

func TestLostQuorumIsNamedAndReturnsByItself(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(4, 3)))
	wt.Start(nodes[:3]...)
	c := collector(t, chain, cosign.Options{})
	collect(t, c, chain, log.Tree(10))
	nodes[0].Stop()
	// The same checkpoint again must get new signatures, or it would never age.
	eventually(t, "a refusal that counts two witnesses", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := c.Collect(ctx, tt.Sign(chain.Current(), log.Tree(10)))
		if !errors.Is(err, cosign.ErrNoQuorum) {
			t.Fatal(err)
		}
		return strings.Contains(err.Error(), "2 of the 3 witnesses")
	})
	wt.Start(nodes[0])
	collect(t, c, chain, log.Tree(10))
}

func TestCollectorOpensMissedEpochsFromADeadBranch(t *testing.T) {
	first, nodes := wt.New(t, tt.Found(t, tt.Escrowing(3, 3)))
	wt.Start(nodes...)
	dead := tt.NewLog(100, 10)
	old := collector(t, first, cosign.Options{Prove: dead.Prove})
	collect(t, old, first, dead.Tree(90))
	second := tt.Extend(t, first, tt.Recovery(first.Current(), log.Tree(10)))
	third := tt.Extend(t, second, tt.Recovery(second.Current(), log.Tree(10)))
	if v := collect(t, collector(t, third, cosign.Options{}), third, log.Tree(20)); v.Number.Epoch != 3 {
		t.Fatal(v.Number)
	}
	if _, err := old.Collect(t.Context(), tt.Sign(first.Current(), dead.Tree(95))); !errors.Is(err, cosign.ErrFenced) || old.Fence().Epoch != 1 {
		t.Fatal(err)
	}
}

func TestMirrorsCountOnlyWithGoodSignatures(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Founding(1, 1, 3)))
	wt.Start(nodes...)
	var failures atomic.Int32
	c := collector(t, chain, cosign.Options{Push: func(ctx context.Context, m trust.Cosigner, _ gate.Term, r *cosign.Round) ([]byte, error) {
		_, err := r.Votes(ctx)
		if err != nil || m.Name == "mirror-2" && failures.Add(1) < 3 {
			return nil, errors.New("not yet")
		}
		key := tt.Key(strings.Replace(m.Name, "mirror-0", "mirror-1", 1))
		return checkpoint.NewSigner(m.Name, key).Cosign(r.Signed.Checkpoint, time.Now()).Line(), nil
	}})
	if v := collect(t, c, chain, log.Tree(10)); slices.Contains(v.Mirrors, "mirror-0") {
		t.Fatal(v.Mirrors)
	}
}

func TestRedirectsAreNotFollowed(t *testing.T) {
	_, nodes := wt.New(t, tt.Found(t, tt.Escrowing(2, 2)))
	nodes[0].Wrap = func(*witness.Witness) http.Handler {
		return http.RedirectHandler(nodes[1].URL+"/epochs", http.StatusFound)
	}
	wt.Start(nodes...)
	if _, err := cosign.NewClient(nil).Statements(t.Context(), nodes[0].Cosigner, nodes[0].Chain); err == nil || !strings.Contains(err.Error(), "302") {
		t.Fatal(err)
	}
}

func TestOneWitnessAtTwoAddressesAnswersOnce(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(2, 2)))
	wt.Start(nodes[1])
	client := cosign.NewClient(map[string]string{nodes[0].URL: nodes[1].URL})
	_, fenceErr := client.Fence(t.Context(), nodes[0].Cosigner, chain, tt.Approve(chain.Current().Fence("")))
	_, statusErr := client.Status(t.Context(), nodes[0].Cosigner, chain)
	if fenceErr == nil || !strings.Contains(fenceErr.Error(), "in the name of witness-1") || statusErr == nil {
		t.Fatal(fenceErr, statusErr)
	}
}

func TestCallThatHangsOnAnOldRoundIsAbandonedWhenNeeded(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(3, 2)))
	wt.Start(nodes...)
	wt.Wait(nodes...)
	testenv.Bubble(t, func(t *testing.T, web *http.Client) {
		var hung, stopped atomic.Bool
		hanging := make(chan struct{})
		faulty := roundTripper(func(r *http.Request) (*http.Response, error) {
			if stopped.Load() && "http://"+r.URL.Host == nodes[1].URL {
				return nil, syscall.ECONNREFUSED
			}
			resp, err := web.Transport.RoundTrip(r)
			if err != nil || "http://"+r.URL.Host != nodes[0].URL || r.Method != http.MethodPost || hung.Swap(true) {
				return resp, err
			}
			_ = resp.Body.Close()
			close(hanging)
			<-r.Context().Done()
			return nil, r.Context().Err()
		})
		c := collector(t, chain, cosign.Options{Client: cosign.NewClientOver(&http.Client{Transport: faulty})})
		collect(t, c, chain, log.Tree(10))
		<-hanging
		stopped.Store(true)
		// Less than the five seconds after which the call would fail by itself.
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		if _, err := c.Collect(ctx, tt.Sign(chain.Current(), log.Tree(20))); err != nil {
			t.Fatal(err)
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestRecordWithALongRulingTravelsBothWays(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(1, 1)))
	wt.Start(nodes...)
	record := tt.Recovery(chain.Current(), log.Tree(10))
	record.Ruling.Void = make([]rules.Void, 20_000)
	client := cosign.NewClient(nil)
	if err := client.OpenEpoch(t.Context(), nodes[0].Cosigner, tt.Extend(t, chain, record)); err != nil {
		t.Fatal(err)
	}
	if found, err := client.Survey(t.Context(), chain, nil); err != nil || found.Chain.Current().Digest != record.Digest() {
		t.Fatal(err)
	}
}

func TestNothingIsSentUnlessAllowed(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(4, 3)))
	wt.Start(nodes...)
	var allowed atomic.Bool
	allowed.Store(true)
	c := collector(t, chain, cosign.Options{Allowed: allowed.Load})
	collect(t, c, chain, log.Tree(10)) // so that connections are open
	allowed.Store(false)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := c.Collect(ctx, tt.Sign(chain.Current(), log.Tree(30))); err == nil {
		t.Fatal("a checkpoint was cosigned")
	}
	eventually(t, "the round is failing", c.Failing)
	c.Close()
	// A witness that had seen size 30 would refuse this.
	collect(t, collector(t, chain, cosign.Options{}), chain, log.Tree(20))
}

func TestLeaderWhoseTermsStartedAgainIsNotShutOut(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(3, 3)))
	wt.Start(nodes...)
	for i, term := range []uint64{1000, 2, checkpoint.MaxSize, 3} {
		c := collector(t, chain, cosign.Options{Term: term, LogKey: tt.Key("log-1")})
		collect(t, c, chain, log.Tree(uint64(10+i)))
		c.Close()
	}
}

func TestWitnessesWhoseEveryReplyOverrunsTheUsualLimitMakeAQuorum(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(3, 2)))
	for _, n := range nodes {
		n.Wrap = func(w *witness.Witness) http.Handler {
			return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				reply := httptest.NewRecorder()
				w.Handler().ServeHTTP(reply, r)
				if r.Method == http.MethodPost && reply.Code == http.StatusOK {
					sleep.For(r.Context(), 5200*time.Millisecond)
				}
				rw.WriteHeader(reply.Code)
				_, _ = reply.Body.WriteTo(rw)
			})
		}
	}
	wt.Start(nodes...)
	wt.Wait(nodes...)
	c := collector(t, chain, cosign.Options{})
	collect(t, c, chain, log.Tree(10))
}

func TestAnEpochThatDoesNotEscrowIsOpenedAndRefreshedAndGrowsNoFurther(t *testing.T) {
	testenv.Slow(t)
	for _, mirrors := range []int{0, 3} {
		chain, nodes := wt.New(t, tt.Found(t, tt.Founding(4, 3, mirrors)))
		wt.Start(nodes...)
		c := collector(t, chain, cosign.Options{Term: 1, LogKey: tt.Key("log-1")})
		collect(t, c, chain, log.Tree(10))
		c.AwaitTries(t.Context())
		collect(t, c, chain, log.Tree(10))
		if _, err := c.Begin(tt.Sign(chain.Current(), log.Tree(20))); err != nil {
			t.Fatal(err)
		}
		eventually(t, "a quorum of witnesses names the upkeep", func() bool {
			return len(slices.DeleteFunc(c.Signers(), func(s cosign.Signer) bool { return !strings.Contains(s.Error, "cadastre operator upkeep") })) >= 3
		})
	}
}
