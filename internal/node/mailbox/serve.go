package mailbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"meridian.example/cadastre/entry"
)

const (
	// longestWait is how long a listing is held back for a change. Proxies allow a minute.
	longestWait = 25 * time.Second

	// callsAtOnce and the rest are each slot's own, so that a stolen key delays only its rightful holder.
	callsAtOnce = 32
	// postCost is the least that a letter counts for, in bytes. With postRate it allows two a second.
	postCost = 64 << 10
	postRate = 2 * postCost
	// sendRate bounds what one key reads, and sendBurst lets it read every letter at once.
	sendRate  = 1 << 20
	sendBurst = 8 * MaxBody
)

// An allowance is what one slot's passes may still do.
type allowance struct {
	calls, posting *semaphore.Weighted
	posts, sends   *rate.Limiter
}

type server struct {
	*Keeper
	allowances sync.Map // of *allowance, by each slot that was admitted
}

// Handler serves the calls under Path.
func (k *Keeper) Handler() http.Handler {
	s, mux := &server{Keeper: k}, http.NewServeMux()
	mux.Handle("PUT "+slotPath, s.guard(s.servePost))
	mux.Handle("GET "+slotsPath, s.guard(s.serveListing))
	mux.Handle("GET "+bodiesPath+"{hash}", s.guard(s.serveBody))
	return mux
}

func (s *server) guard(serve func(http.ResponseWriter, *http.Request, Pass, *allowance)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		pass, signed := caller(r, s.mirror.Key)
		if !signed {
			http.Error(w, "the call has no pass, or is not signed for this mirror", http.StatusUnauthorized)
			return
		}
		if !s.isValid(w, pass) {
			return
		}
		loaded, _ := s.allowances.LoadOrStore(pass.slot(), &allowance{
			calls: semaphore.NewWeighted(callsAtOnce), posting: semaphore.NewWeighted(1),
			posts: rate.NewLimiter(postRate, 4*pass.Role.MaxBody()+16*postCost), sends: rate.NewLimiter(sendRate, sendBurst),
		})
		a, _ := loaded.(*allowance)
		if !a.calls.TryAcquire(1) {
			refuseAsBusy(w)
			return
		}
		defer a.calls.Release(1)
		serve(w, r, pass, a)
	}
}

func refuseAsBusy(w http.ResponseWriter) {
	http.Error(w, "this key is using the mailbox too heavily: if that is not your doing, it was stolen", http.StatusTooManyRequests)
}

// isValid refuses the call unless the pass counts now.
func (s *server) isValid(w http.ResponseWriter, pass Pass) bool {
	chain := s.mirror.Chain()
	e, err := chain.EpochOf(pass.Epoch)
	switch {
	case err != nil:
		http.Error(w, "this mirror does not know the pass's epoch", http.StatusConflict)
	case e.Number != chain.Current().Number:
		http.Error(w, fmt.Sprintf("epoch %d has closed", e.Number), http.StatusGone)
	case !s.admits(pass.slot()):
		http.Error(w, "the key is no trustee's, and this mirror was not given it as --operator", http.StatusForbidden)
	default:
		return true
	}
	return false
}

func (s *server) servePost(w http.ResponseWriter, r *http.Request, pass Pass, a *allowance) {
	e, query := envelope{Pass: pass}, r.URL.Query()
	var badSent, badSize error
	e.Sent, badSent = strconv.ParseInt(query.Get("sent"), 10, 64)
	e.Size, badSize = strconv.Atoi(query.Get("size"))
	err := errors.Join(badSent, badSize, e.Hash.UnmarshalText([]byte(query.Get("hash"))), e.Signature.UnmarshalText([]byte(query.Get("signature"))))
	if err != nil || !e.isSound(pass.Epoch) {
		http.Error(w, fmt.Sprintf("the letter is not signed, or is over %d bytes", pass.Role.MaxBody()), http.StatusBadRequest)
		return
	}
	if a.posting.Acquire(r.Context(), 1) != nil {
		return
	}
	defer a.posting.Release(1)
	if !a.posts.AllowN(time.Now(), max(postCost, e.Size)) {
		refuseAsBusy(w)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(e.Size)))
	if err != nil || !e.holds(body) {
		http.Error(w, "the body is not the one that was signed", http.StatusBadRequest)
		return
	}
	if s.isValid(w, pass) { // The sender chose how long the body took.
		s.put(item{e, body})
	}
}

func (s *server) serveListing(w http.ResponseWriter, r *http.Request, pass Pass, a *allowance) {
	seen := r.URL.Query().Get("seen")
	l, changed := s.list(seen)
	if l.Token == seen {
		select {
		case <-changed:
		case <-time.After(longestWait):
		case <-r.Context().Done():
		}
		l, _ = s.list(seen)
	}
	// A letter of the next epoch may be in the list, and is not for this one's keys.
	if !s.isValid(w, pass) {
		return
	}
	text, err := json.Marshal(l)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	a.send(w, "application/json", text)
}

func (s *server) serveBody(w http.ResponseWriter, r *http.Request, _ Pass, a *allowance) {
	var hash entry.Hash
	if hash.UnmarshalText([]byte(r.PathValue("hash"))) == nil {
		if body, found := s.body(hash); found {
			a.send(w, "application/octet-stream", body)
			return
		}
	}
	http.Error(w, "that letter has been replaced", http.StatusNotFound)
}

func (a *allowance) send(w http.ResponseWriter, kind string, reply []byte) {
	if !a.sends.AllowN(time.Now(), len(reply)) {
		refuseAsBusy(w)
		return
	}
	w.Header().Set("Content-Type", kind)
	_, _ = w.Write(reply) // The reader has gone.
}
