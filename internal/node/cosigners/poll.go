// Package cosigners puts one question to all of an epoch's witnesses and mirrors:
// which records they hold, where their histories end, or the trustees' fence.
//
// Any of them may lie or hang. So each tree that this package reports bears the
// log's signature, and nobody is waited for long once enough have replied.
package cosigners

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/trust"
)

// Grace is the least time that slow cosigners get once enough have replied.
// More answers can only shorten the head, so a little patience is worth it.
const Grace = 500 * time.Millisecond

// A Poll is one question put to many cosigners at once.
type Poll[T any] struct {
	// Replies and Errors hold what has arrived, by name.
	Replies map[string]T
	Errors  map[string]error

	start    time.Time
	pending  int
	asked    []trust.Cosigner
	silence  *silence
	arrivals chan arrival[T]
}

type arrival[T any] struct {
	name  string
	reply T
	err   error
}

// Ask starts a poll. Calls that are not waited for end with ctx, or time out.
func Ask[T any](ctx context.Context, whom []trust.Cosigner, ask func(context.Context, trust.Cosigner) (T, error)) *Poll[T] {
	p := &Poll[T]{Replies: map[string]T{}, Errors: map[string]error{}, start: time.Now(), silence: silenceOf(ctx), arrivals: make(chan arrival[T], len(whom))}
	for _, c := range whom {
		if c.Stock {
			continue // it knows none of these questions
		}
		p.pending, p.asked = p.pending+1, append(p.asked, c)
		go func() {
			reply, err := ask(ctx, c)
			if err == nil {
				p.silence.noteReply(c.Key)
			}
			p.arrivals <- arrival[T]{c.Name, reply, err}
		}()
	}
	return p
}

// Wait returns when all have replied or failed, or soon after enough holds, so
// that a cosigner that hangs costs little. With no grace it returns at once.
func (p *Poll[T]) Wait(enough func() bool, grace time.Duration) {
	p.WaitUnless(func() bool { return grace == 0 && enough() }, enough, grace)
}

// WaitUnless is Wait, but returns at once when decided holds.
func (p *Poll[T]) WaitUnless(decided, enough func() bool, grace time.Duration) {
	var deadline <-chan time.Time
	for ; p.pending > 0 && !decided(); p.pending-- {
		if deadline == nil && enough() {
			deadline = time.After(max(grace, time.Since(p.start)))
		}
		isAwaited := func(c trust.Cosigner) bool { return !p.HasEnded(c.Name) && !p.silence.hasMissed(c.Key, grace) }
		if deadline != nil && len(p.arrivals) == 0 && !slices.ContainsFunc(p.asked, isAwaited) {
			return
		}
		select {
		case a := <-p.arrivals:
			p.take(a)
		case <-deadline:
			for _, c := range p.asked {
				if !p.HasEnded(c.Name) {
					p.silence.noteMissed(c.Key, grace)
				}
			}
			return
		}
	}
}

// waitUntil returns when all have replied or failed, when decided holds, or at a deadline that several waits may share.
// What has arrived is taken even if that has passed.
func (p *Poll[T]) waitUntil(decided func() bool, deadline time.Time) {
	for timeout := time.After(time.Until(deadline)); p.pending > 0 && !decided(); p.pending-- {
		if len(p.arrivals) > 0 {
			p.take(<-p.arrivals)
			continue
		}
		select {
		case a := <-p.arrivals:
			p.take(a)
		case <-timeout:
			return
		}
	}
}

func (p *Poll[T]) take(a arrival[T]) {
	if a.err != nil {
		p.Errors[a.name] = a.err
	} else {
		p.Replies[a.name] = a.reply
	}
}

// HasEnded reports whether a cosigner's reply or failure has arrived.
func (p *Poll[T]) HasEnded(name string) bool {
	_, replied := p.Replies[name]
	return replied || p.Errors[name] != nil
}

// Quorum reports whether a quorum of e's witnesses is among the names.
func Quorum[T any](e *trust.Epoch, byName ...map[string]T) bool {
	n := 0
	for _, w := range e.Config.Witnesses.Members {
		for _, names := range byName {
			if _, ok := names[w.Name]; ok {
				n++
				break
			}
		}
	}
	return n >= e.Config.Witnesses.Quorum
}
