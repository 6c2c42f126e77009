package holds

import (
	"errors"
	"math/rand/v2"
	"sync"

	"meridian.example/cadastre/internal/node/replica/operator"
)

// Editions order what leaders offer to the witnesses. Tickets order what operators ask of a leader:
// a request can be held up on any link until its command has failed, and a later one has been confirmed.

// maxSubjects bounds what Tickets remember, since an operator's key may be stolen.
const maxSubjects = 4096

var (
	// ErrExpired means that a ticket is not of these Tickets. Only a command that still runs can take another.
	ErrExpired = errors.New("the request was meant for an earlier leader")

	errNoTicket  = errors.New("nothing was changed, since a request with no ticket could undo a later command: upgrade the operator's program, and repeat it")
	errOvertaken = errors.New("a later command on the same pause or hold has overtaken this one, and stands: see cadastre status")
)

// Tickets put one keeper's requests in order. The zero value is ready.
type Tickets struct {
	mu     sync.Mutex
	last   operator.Ticket
	latest map[string]Request // that was carried out, by Subject
}

// A Request is what an operator asks for.
type Request struct {
	Ticket operator.Ticket
	// Subject names the pause or the hold, and Wish what is to become of it.
	Subject, Wish string
}

// Next returns a ticket that is later than all before it.
func (t *Tickets) Next() operator.Ticket {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		t.startAfresh()
	}
	t.last.Number++
	return t.last
}

// startAfresh makes every ticket expire. It needs t.mu.
func (t *Tickets) startAfresh() {
	t.last, t.latest = operator.Ticket{Issuer: rand.Uint64()}, map[string]Request{}
}

// InOrder returns an edit that fails if a request with a later ticket has had another wish carried out.
func (t *Tickets) InOrder(r Request, edit Edit) Edit {
	return func(l List) (List, error) {
		if r.Ticket.Number == 0 {
			return l, errNoTicket
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if len(t.latest) >= maxSubjects {
			t.startAfresh()
		}
		if r.Ticket.Issuer != t.last.Issuer || r.Ticket.Number > t.last.Number {
			return l, ErrExpired
		}
		latest := t.latest[r.Subject]
		overtaken := r.Ticket.Number < latest.Ticket.Number
		if overtaken && r.Wish != latest.Wish {
			return l, errOvertaken
		}
		l, err := edit(l)
		if err == nil && !overtaken {
			t.latest[r.Subject] = r
		}
		return l, err
	}
}
