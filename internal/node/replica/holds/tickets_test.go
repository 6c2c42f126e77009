package holds

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
)

// Commands follow each other. Each is either confirmed, or fails and arrives at any later time, and again.
func TestNoLateRequestUndoesALaterConfirmedOne(t *testing.T) {
	for seed := range uint64(200) {
		random, tickets := rand.New(rand.NewPCG(seed, 2)), new(Tickets)
		inForce := map[string]string{}
		possible := map[string]map[string]bool{"a": {}, "b": {}} // the last confirmed wish, and those that failed since
		deliver := func(r Request) error {
			_, err := tickets.InOrder(r, func(l List) (List, error) { inForce[r.Subject] = r.Wish; return l, nil })(List{})
			return err
		}
		var late []Request
		for range 40 {
			if random.IntN(8) == 0 {
				tickets = new(Tickets) // an election
			}
			r := Request{tickets.Next(), []string{"a", "b"}[random.IntN(2)], fmt.Sprint(random.IntN(4))}
			if random.IntN(2) == 0 {
				late = append(late, r)
			} else if clear(possible[r.Subject]); deliver(r) != nil || inForce[r.Subject] != r.Wish {
				t.Fatalf("seed %d: the newest request %v was not carried out", seed, r)
			}
			possible[r.Subject][r.Wish] = true
			if len(late) == 0 {
				continue
			}
			if r := late[random.IntN(len(late))]; deliver(r) == nil && !possible[r.Subject][r.Wish] {
				t.Fatalf("seed %d: %v undid a later command", seed, r)
			}
		}
	}
}

func TestTicketsThatForgetASubjectLetNoOldRequestThrough(t *testing.T) {
	tickets := new(Tickets)
	late := Request{tickets.Next(), "0", "release"}
	for i := range maxSubjects + 2 {
		_, _ = tickets.InOrder(Request{tickets.Next(), fmt.Sprint(i), "hold"}, Unchanged)(List{}) // one expires
	}
	if _, err := tickets.InOrder(late, Unchanged)(List{}); !errors.Is(err, ErrExpired) || len(tickets.latest) > maxSubjects {
		t.Fatalf("the late request gave %v, and %d subjects are remembered", err, len(tickets.latest))
	}
}
