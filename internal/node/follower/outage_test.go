package follower

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A node takes this long to reply, unless it refuses connections.
const refuses, hangs = time.Duration(-1), 100 * time.Hour

// An outage is a network in which no round is saved. The upstream "stale" shows an hour-old checkpoint of size 10.
type outage struct {
	chain *trust.Chain
	// witnesses and other are the delays of all witnesses but one, and of a second upstream.
	witnesses, other time.Duration
	// cosigned are the sizes that the witnesses list.
	cosigned []uint64
	// ahead is how many witnesses also list a round that was never saved.
	ahead int
	// mirrors is the delay of each, and mirrored the size that it has cosigned.
	mirrors  time.Duration
	mirrored uint64
	// lastMirror, unless zero, is the delay of the third, and liar the size that the others claim.
	lastMirror time.Duration
	liar       uint64
	// replicas is how many of the record's three serve, if the follower is fed by them.
	replicas int
	// floor is the size that the follower's directory shows it served.
	floor uint64
}

func (o outage) RoundTrip(q *http.Request) (*http.Response, error) {
	epoch, host := o.chain.Current(), q.URL.Host
	delay := o.witnesses
	switch host {
	case "other":
		delay = o.other
	case "stale", epoch.Config.Witnesses.Members[0].Name:
		delay = 0
	}
	isMirror := strings.HasPrefix(host, "mirror")
	if isMirror {
		delay = o.mirrors
	}
	isLast := isMirror && host == epoch.Config.Mirrors.Members[2].Name
	if isLast {
		delay = cmp.Or(o.lastMirror, delay)
	}
	replica := slices.Index(replicaURLs, "test://"+host)
	if replica >= 0 {
		delay = 0
	}
	if delay == refuses {
		return nil, syscall.ECONNREFUSED
	}
	if !sleep.For(q.Context(), delay) {
		return nil, q.Context().Err()
	}
	var body []byte
	switch q.URL.Path {
	case "/log/checkpoint":
		body = trusttest.Cosign(trusttest.Sign(epoch, checkpoint.Tree{Size: 10}), time.Now().Add(-time.Hour), epoch.Config.Cosigners()...).Bytes()
	case api.PathStatus:
		body, _ = json.Marshal(api.Status{Serving: replica < o.replicas, Checkpoint: checkpoint.Number{Epoch: 1, Size: 10}})
	case "/status":
		status := gate.Status{Epoch: 1, Ready: true}
		sizes := o.cosigned
		if slices.ContainsFunc(epoch.Config.Witnesses.Members[:o.ahead], func(w trust.Cosigner) bool { return w.Name == host }) {
			sizes = append(slices.Clone(sizes), 11)
		}
		if isMirror {
			sizes = []uint64{cmp.Or(o.liar, o.mirrored)}
		}
		if isLast {
			sizes = []uint64{o.mirrored}
		}
		for _, size := range sizes {
			status.Recent = append(status.Recent, checkpoint.Tree{Size: size})
			status.LogSignature, _ = epoch.CheckLog(trusttest.Sign(epoch, checkpoint.Tree{Size: size}))
		}
		nonce, _ := entry.ParseHash(q.URL.Query().Get("nonce"))
		status.Signature = trusttest.Key(host).Sign(status.Digest(o.chain.ID(), nonce))
		body, _ = json.Marshal(status)
	default:
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body))}, nil
}

// No real client knows their scheme, so no call leaves the test.
var replicaURLs = []string{"test://r0", "test://r1", "test://r2"}

func outageChain(t *testing.T) *trust.Chain { return outageChainWith(t, 0) }

func outageChainWith(t *testing.T, mirrors int) *trust.Chain {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, mirrors))
	addresses := trust.Addresses{Cosigners: map[string]string{}, Replicas: replicaURLs}
	for _, w := range chain.Current().Config.Cosigners() {
		addresses.Cosigners[w.Name] = "http://" + w.Name
	}
	return chain.WithAddresses(addresses)
}

func startUpstreams(t *testing.T, chain *trust.Chain, network http.RoundTripper) *upstreams {
	return restartUpstreams(t, chain, network, checkpoint.Number{})
}

func restartUpstreams(t *testing.T, chain *trust.Chain, network http.RoundTripper, floor checkpoint.Number) *upstreams {
	web := &http.Client{Transport: network}
	cfg := Config{Trust: chain, From: []string{"http://stale", "http://other"}, Logger: slog.New(slog.DiscardHandler)}
	if o, ok := network.(outage); ok && o.replicas > 0 {
		cfg.From = nil
	}
	u := newUpstreams(cfg, chain, web, cosign.NewClientOver(web))
	u.isStarting, u.floor = true, floor
	go u.keepPolling(t.Context())
	go u.keepSurveying(t.Context())
	return u
}

// silences returns how long a follower's upstreams do not seem current, at most a minute: after a start, and after each of some pauses.
func (o outage) silences(t *testing.T) (all []time.Duration) {
	o.chain = outageChain(t)
	synctest.Test(t, func(t *testing.T) {
		u := startUpstreams(t, o.chain, o)
		for pause := range 10 {
			began := time.Now()
			for time.Since(began) < time.Minute && (!u.heardEnough() || !u.seemCurrent()) {
				time.Sleep(50 * time.Millisecond)
			}
			all = append(all, time.Since(began))
			time.Sleep(time.Duration(pause) * 1700 * time.Millisecond)
			u.startOver()
		}
	})
	return all
}

func TestAFollowerInAnOutageWaitsOnlyForWhatCouldShowItBehind(t *testing.T) {
	for name, c := range map[string]struct {
		outage
		longest time.Duration
	}{
		"witnesses that refuse":               {outage{witnesses: refuses}, farLag},
		"a hung upstream":                     {outage{other: hangs, cosigned: []uint64{9, 10}}, farLag},
		"witnesses that hang":                 {outage{witnesses: hangs}, callLimit + surveyEvery + pollEvery},
		"one wait for all that hang, not two": {outage{witnesses: hangs, other: hangs}, callLimit + surveyEvery + pollEvery},
	} {
		if silences := c.silences(t); slices.Max(silences) > c.longest {
			t.Errorf("%s: it is silent for %v", name, silences)
		}
	}
}

func TestSlowWitnessesStillKeepAFollowerFromAnOldCheckpoint(t *testing.T) {
	testenv.Slow(t)
	for _, other := range []time.Duration{refuses, hangs} {
		if silences := (outage{witnesses: callLimit - time.Second, other: other, cosigned: []uint64{10, 11, 12}}).silences(t); slices.Min(silences) < time.Minute {
			t.Errorf("it would answer after %v", silences)
		}
	}
}

// Witnesses that hang may only be slow, and about to show later rounds. No mirror can speak for them here.
func TestAFollowerThatHearsNoCosignerGivesTheWitnessesTheirWholeTime(t *testing.T) {
	if silence := (outage{witnesses: hangs}).silences(t)[0]; silence < callLimit {
		t.Errorf("it would answer after %v", silence)
	}
}

func TestAFollowerGivesFiltersInAnOutageOnlyWhileTheWitnessesVouchForIt(t *testing.T) {
	testenv.Slow(t)
	for name, c := range map[string]struct {
		change func(*outage)
		gives  bool
	}{
		"writes have only stopped":      {func(*outage) {}, true},
		"one witness has a later round": {func(o *outage) { o.ahead = 1 }, true},
		"too many have it for a quorum": {func(o *outage) { o.ahead = 2 }, false},
		"the witnesses refuse":          {func(o *outage) { o.witnesses = refuses }, false},
		"the witnesses hang":            {func(o *outage) { o.witnesses = hangs }, false},
		"one round reaches no upstream": {func(o *outage) { o.cosigned = []uint64{10, 11} }, false},
		"two rounds reach no upstream":  {func(o *outage) { o.cosigned = []uint64{10, 11, 12} }, false},
	} {
		sound := outage{chain: outageChain(t), cosigned: []uint64{9, 10}}
		changed := sound
		c.change(&changed)
		synctest.Test(t, func(t *testing.T) {
			var network changingNetwork
			network.Store(&sound)
			u := startUpstreams(t, sound.chain, &network)
			b, live := &backend{upstreams: u, log: u.log}, new(feeds.Live)
			best := cosigned{new(checkpoint.Signed), checkpoint.Number{Epoch: 1, Size: 10}, time.Now().Add(-time.Hour), sound.chain}
			b.standing.Store(&standing{legitimate: position{best, state.Empty()}})
			go b.keepCurrent(t.Context())
			go live.Run(t.Context(), b.feedState, u.log)
			time.Sleep(farLag)
			for _, step := range []struct {
				network *outage
				after   time.Duration
				gives   bool
			}{{&sound, time.Minute, true}, {&changed, cutOffAfter + time.Second, c.gives}, {&sound, time.Minute, true}} {
				network.Store(step.network)
				if time.Sleep(step.after); (live.Current() != nil) != step.gives {
					t.Errorf("%s: it gives filters: %v", name, !step.gives)
				}
			}
		})
	}
}

// answersAtStart reports whether a follower that starts would answer from the upstreams' checkpoint within ten seconds.
func (o outage) answersAtStart(t *testing.T) (answers bool) {
	o.chain = outageChainWith(t, 3)
	synctest.Test(t, func(t *testing.T) {
		u := restartUpstreams(t, o.chain, o, checkpoint.Number{Epoch: min(o.floor, 1), Size: o.floor})
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			answers = answers || u.heardEnough() && u.seemCurrent()
		}
	})
	return answers
}

func TestAFollowerWithANewOrOldDirectoryDoesNotPassOverTheWitnessesLastRound(t *testing.T) {
	ahead := []uint64{10, 11}
	for name, c := range map[string]struct {
		outage
		answers bool
	}{
		"the mirrors are down":             {outage{cosigned: ahead, mirrors: refuses}, false},
		"the mirrors hang":                 {outage{cosigned: ahead, mirrors: hangs}, false},
		"the mirrors cosigned it":          {outage{cosigned: ahead, mirrored: 11}, false},
		"the mirrors lack it":              {outage{cosigned: ahead, mirrored: 10}, true},
		"its directory may be a round old": {outage{cosigned: ahead, mirrors: refuses, floor: 10}, false},
		"there is no later round":          {outage{cosigned: []uint64{9, 10}, mirrors: refuses}, true},
		"its directory is old":             {outage{cosigned: ahead, mirrors: refuses, floor: 5}, false},
		"it served that round itself":      {outage{cosigned: ahead, mirrors: refuses, floor: 11}, true},
		"it served one round of two":       {outage{cosigned: []uint64{10, 11, 12}, mirrors: refuses, floor: 11}, false},
		"it served three more rounds":      {outage{cosigned: []uint64{11, 12, 13}, mirrors: refuses, floor: 13}, true},
	} {
		if answers := c.answersAtStart(t); answers != c.answers {
			t.Errorf("%s: it answers: %v", name, answers)
		}
	}
}

// Replicas complete a round that a quorum has cosigned. With fewer, liars may have completed it for an earlier run.
func TestKnownIssueAFollowerWithASoundDirectoryAnswersAfterAKillAmongTheCosignatures(t *testing.T) {
	if !(outage{cosigned: []uint64{9, 10}, ahead: 2, mirrors: refuses, floor: 10}).answersAtStart(t) {
		t.Skip("known issue: while the mirrors are down, a follower that restarts waits for a round that half of the witnesses have")
	}
}

// A trailing network saves ten rounds a second. Its upstreams show each of them lag later.
type trailing struct {
	chain *trust.Chain
	began time.Time
	lag   time.Duration
}

func (n trailing) RoundTrip(q *http.Request) (*http.Response, error) {
	sizeAt := func(at time.Time) uint64 { return uint64(1000 + at.Sub(n.began)/(100*time.Millisecond)) }
	if size := sizeAt(time.Now()); q.URL.Path != "/log/checkpoint" {
		return outage{chain: n.chain, cosigned: []uint64{size - 1, size}, mirrored: size}.RoundTrip(q)
	}
	epoch, at := n.chain.Current(), time.Now().Add(-n.lag)
	body := trusttest.Cosign(trusttest.Sign(epoch, checkpoint.Tree{Size: sizeAt(at)}), time.Now(), epoch.Config.Cosigners()...).Bytes()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body))}, nil
}

func TestAFollowerStartsBehindUpstreamsThatTrailABusyLog(t *testing.T) {
	chain := outageChainWith(t, 3)
	for _, lag := range []time.Duration{500 * time.Millisecond, 2700 * time.Millisecond, 3500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			u := startUpstreams(t, chain, trailing{chain, began, lag})
			for ; !u.heardEnough() || !u.seemCurrent(); time.Sleep(50 * time.Millisecond) {
				if time.Since(began) > 15*time.Second {
					t.Fatalf("with a lag of %v it does not answer", lag)
				}
			}
			if best, _ := u.newest(); best.number.Size < 1000 {
				t.Errorf("with a lag of %v it answers from %s, which is before its start", lag, best.number)
			}
		})
	}
}

type changingNetwork struct{ atomic.Pointer[outage] }

func (n *changingNetwork) RoundTrip(q *http.Request) (*http.Response, error) {
	return n.Load().RoundTrip(q)
}
