package browser

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

func (b *tab) reviewRoute(prefix, origin string) {
	b.t.Helper()
	b.menu("My holder")
	b.press("Manage "+strings.Split(prefix, "/")[0]+"*", "Add a route")
	b.fill("Prefix", prefix)
	b.fill("Origin", origin)
	b.press("Review the route")
	b.sees(origin)
}

func TestAnUnknownOutcomeOutlastsAReloadAndIsMadeOnce(t *testing.T) {
	const banner = "A change of yours has an unknown outcome"
	l := newLiar(t)
	honest := l.writable(t)
	saved := make(chan struct{})
	tell := sync.OnceFunc(func() { close(saved) })
	// The replica saves the change, and dies before it replies.
	l.serve(submitting(honest, func(w http.ResponseWriter, r *http.Request) {
		l.serve(down)
		honest.ServeHTTP(httptest.NewRecorder(), r.WithContext(t.Context()))
		tell()
		down(w, r)
	}))
	b := l.asAlice(t)
	before := l.honest.View().Tree.N
	b.reviewRoute("10.1.0.0/24", "AS64496")
	b.press("Sign")
	b.awaits(saved)
	size := l.honest.View().Tree.N
	b.open("") // while it is still trying
	b.sees(banner, "Settle: Let AS64496 announce 10.1.0.0/24")
	other := b.newTab().open("")
	other.sees(banner)
	other.inspect("unsettled")

	// To fill in the same form again is to ask after the same change.
	l.serve(honest)
	b.reviewRoute("10.1.0.0/24", "AS64496")
	b.sees("This was sent, and its outcome is unknown")
	b.inspect("review-unsettled")
	b.press("Settle it")
	b.sees("Save the receipt")
	b.lacks(banner)
	other.reload()
	other.lacks(banner)
	if now := l.honest.View().Tree.N; size == before || now != size {
		t.Errorf("the log had %d entries, then %d, and after settling %d", before, size, now)
	}
}

func TestNothingIsSavedBehindAFence(t *testing.T) {
	r := ownRegistry(t, cluster.Options{})
	b := r.at(t, r.member(t, "SAMPLE-40"))
	b.reviewRoute("10.40.0.0/24", "AS4200000040")
	r.fence(t, "A log key is stolen")
	b.press("Sign")
	b.sees("The trustees have stopped the registry's writes", "A log key is stolen")
	b.lacks("Save the receipt")
	b.inspect("fenced")
	r.shows(t, "10.40.0.0/24", "AS4200000040", false)
	b.press("Review it again")
	b.sees("There is nothing for your key to sign")

	home := r.visit(t, "")
	evidence := home.download("Save the evidence")
	home.verify(evidence)
	home.sees("This fence is genuine", "A log key is stolen")
	home.inspect("verify-fence")
	order, err := os.ReadFile(evidence)
	must(t, err)
	home.verify(writeFile(t, "altered", []byte(strings.Replace(string(order), "stolen", "secure", 1))))
	home.sees("Do not rely on this file")
}

// fence returns once the replica shows the trustees' order.
func (r *registry) fence(t *testing.T, reason string) {
	t.Helper()
	chain, err := r.Chain()
	must(t, err)
	order := chain.Current().Fence(reason)
	for _, file := range r.Keys.Trustees {
		key, err := sig.ReadKeyFile(file)
		must(t, err)
		order.Sign(key)
	}
	asker := cosign.NewClient(nil)
	defer asker.Close()
	for _, c := range chain.Current().Config.Cosigners() {
		_, err := asker.Fence(t.Context(), c, chain, order)
		must(t, err)
	}
	for end := time.Now().Add(patience); !strings.Contains(r.cadastre(t, "lookup", "POOL"), reason); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the replica never learns of the fence")
		}
	}
}

// A browser sends a request again by itself if a connection that it has used before breaks, and tells the page nothing of that.
func TestABusyReplyToTheBrowsersOwnSecondTryIsNoRefusal(t *testing.T) {
	l := newLiar(t)
	honest := l.writable(t)
	b := l.asAlice(t)
	for i, busy := range []struct {
		status int
		reply  any
	}{
		{http.StatusOK, api.SubmitReply{Results: []api.Result{{Outcome: api.Refused, Reason: "too busy", Retry: true, Busy: true}}}},
		{http.StatusServiceUnavailable, api.Error{Code: api.CodeBusy, Message: "too busy"}},
	} {
		var submissions atomic.Int32
		l.serve(submitting(honest, func(w http.ResponseWriter, r *http.Request) {
			switch submissions.Add(1) {
			case 1:
				honest.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			case 2:
				w.Header().Set("Access-Control-Allow-Origin", "*")
				w.WriteHeader(busy.status)
				_ = json.NewEncoder(w).Encode(busy.reply) // the browser may have hung up
			default:
				honest.ServeHTTP(w, r)
			}
		}))
		b.reviewRoute("10.1.0.0/24", fmt.Sprint("AS6450", i))
		b.press("Sign")
		b.sees("Signed")
		if text := b.text(); !strings.Contains(text, "Saved as entry") && !strings.Contains(text, "The outcome is unknown") {
			t.Errorf("of a change that is saved, the page says:\n%s", text)
		}
	}
}

func TestADraftOutlastsAChangeOfItsEffectAndARefusal(t *testing.T) {
	l := newLiar(t)
	honest := l.writable(t)
	l.honest.Describe("ALICE", entry.KindAssignment, "10.1.1.0/24", "netname", "FIRST")
	b := l.asAlice(t)
	b.press("Manage 10.1.0.0/16", "Delete*")
	b.sees("What would be lost", "FIRST")
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.1.1.0/24")}
	l.honest.Do(&entry.RecordOp{
		Action: entry.CodeEditRecord, Holder: l.honest.View().State.HoldersByHandle("ALICE")[0], Name: name, Addresses: name.Range,
		Fields: entry.Fields{}.With("netname", "SECOND"),
	}, "ALICE")
	b.press("Sign")
	b.sees("Nothing was signed")
	b.press("Review it again")
	b.sees("SECOND")

	pause := holds.List{Pause: new(api.Pause)}.Refusal(&entry.Change{Op: new(entry.Transfer)}, time.Now())
	l.serve(submitting(honest, func(w http.ResponseWriter, _ *http.Request) {
		l.serve(down) // so that the page cannot make the draft's file
		w.Header().Set("Access-Control-Allow-Origin", "*")
		_ = json.NewEncoder(w).Encode(api.SubmitReply{Results: []api.Result{{Outcome: api.Refused, Reason: hostile + pause.Error()}}}) // the browser may have hung up
	}))
	b.press("Sign")
	b.sees("<img src=x", "when About no longer shows that")
	b.inspect("paused")
	l.serve(honest)
	b.press("Try it again, or keep it", "Submit again")
	b.sees("Saved as entry")
}

// writable serves the honest registry, with its histories and submissions.
func (l *liar) writable(t *testing.T) http.Handler {
	replica, err := url.Parse(servertest.Serve(t, l.honest, server.Config{Index: l.honest.Index()}))
	must(t, err)
	honest := httputil.NewSingleHostReverseProxy(replica)
	honest.ErrorHandler = hangUp
	l.serve(honest)
	return honest
}

// submitting gives submissions to a handler of their own.
func submitting(others http.Handler, submit http.HandlerFunc) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", others)
	mux.Handle("POST "+api.PathSubmit, submit)
	return mux
}

var down = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })

func (l *liar) asAlice(t *testing.T) *tab {
	t.Helper()
	return l.at(t, member{"ALICE", aliceKeyFile(t), trusttest.Key("ALICE").Public().String()})
}

func aliceKeyFile(t *testing.T) string {
	return writeFile(t, "key", sig.MarshalKeyFile(trusttest.Key("ALICE")))
}
