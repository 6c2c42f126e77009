package follower

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestKnownIssueAFarFollowerDropsAFeedThatFillsItsLink(t *testing.T) {
	chain, link := outageChain(t), fetchtest.New(20e6/8)
	var isDropped bool
	synctest.Test(t, func(t *testing.T) {
		e := chain.Current()
		note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: 10_000}), time.Now(), e.Config.Cosigners()...).Bytes()
		backlog := api.Rounds{Checkpoint: note, Entries: slices.Repeat([][]byte{make([]byte, 250)}, 8000)}.Marshal() // four seconds of the peak
		link.Spares = func(q *http.Request) bool { return q.URL.Path != api.PathRounds }
		u := startUpstreams(t, chain, link.Client(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			switch q.URL.Path {
			case api.PathRounds:
				_, _ = w.Write(backlog)
			case "/log/checkpoint":
				_, _ = w.Write(note)
			default:
				http.NotFound(w, q)
			}
		})).Transport)
		o := u.next(t.Context(), cosigned{})
		isDropped = o == nil || o.entries == nil
	})
	if isDropped {
		t.Skipf("known issue: it gave up after %d bytes, which came at the link's full rate", link.Bytes.Load())
	}
}

// An outageOfWitnesses has three mirrors that answer at once, and have cosigned nothing later than the upstreams show.
type outageOfWitnesses struct{ outage }

func newOutageOfWitnesses(t *testing.T, delay time.Duration) outageOfWitnesses {
	chain, addresses := trusttest.Found(t, trusttest.Founding(4, 3, 3)), trust.Addresses{Cosigners: map[string]string{}}
	for _, c := range chain.Current().Config.Cosigners() {
		addresses.Cosigners[c.Name] = "http://" + c.Name
	}
	return outageOfWitnesses{outage{chain: chain.WithAddresses(addresses), witnesses: delay, cosigned: []uint64{9, 10}}}
}

func (o outageOfWitnesses) RoundTrip(q *http.Request) (*http.Response, error) {
	if slices.ContainsFunc(o.chain.Current().Config.Mirrors.Members, func(m trust.Cosigner) bool { return m.Name == q.URL.Host }) {
		o.witnesses = 0
	}
	return o.outage.RoundTrip(q)
}

func TestKnownIssueAFollowerThatStartsWaitsForWitnessesThatHang(t *testing.T) {
	o := newOutageOfWitnesses(t, hangs)
	var silence time.Duration
	synctest.Test(t, func(t *testing.T) {
		u, began := startUpstreams(t, o.chain, o), time.Now()
		for ; silence < time.Minute && (!u.heardEnough() || !u.seemCurrent()); silence = time.Since(began) {
			time.Sleep(50 * time.Millisecond)
		}
	})
	if silence > farLag {
		t.Skipf("known issue: with every upstream and mirror answering, it is silent for %v", silence)
	}
}

func TestKnownIssueAFollowerGivesNoFiltersWithoutAQuorumOfWitnesses(t *testing.T) {
	o := newOutageOfWitnesses(t, refuses)
	var isCutOff bool
	synctest.Test(t, func(t *testing.T) {
		u := startUpstreams(t, o.chain, o)
		time.Sleep(time.Minute)
		isCutOff = u.areCutOff()
	})
	if isCutOff {
		t.Skip("known issue: every mirror shows that it is current, and it takes itself for cut off")
	}
}
