// Package bridge is the table of the calls that the page's script can make, and the form of their errors.
package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"meridian.example/cadastre/client"
)

// A Table has each call by its name.
type Table map[string]Call

// A Call takes and gives JSON.
type Call struct {
	Request, Reply reflect.Type
	run            func(context.Context, []byte) (any, error)
}

// Of makes a Call of a method.
func Of[Request, Reply any](method func(context.Context, Request) (Reply, error)) Call {
	return Call{reflect.TypeFor[Request](), reflect.TypeFor[Reply](), func(ctx context.Context, text []byte) (any, error) {
		var request Request
		if err := json.Unmarshal(text, &request); err != nil {
			return nil, BadInput(err)
		}
		return method(ctx, request)
	}}
}

// Run makes a call, and returns its reply as JSON.
func (t Table) Run(ctx context.Context, name string, request []byte) ([]byte, error) {
	call, ok := t[name]
	if !ok {
		return nil, fmt.Errorf("this page's program has no call %q: reload the page", name)
	}
	reply, err := call.run(ctx, request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

// Nothing is an empty request or reply.
type Nothing struct{}

// An Attachment is a file to download, or one that was dropped on the page.
type Attachment struct {
	Name string `json:"name"`
	Data []byte `json:"data"`
}

// A Kind tells the page how to show a failure. ErrorKind in calls.d.ts describes each.
type Kind string

const (
	Input       Kind = "input"
	False       Kind = "false"
	Refused     Kind = "refused"
	Alarm       Kind = "alarm"
	Fenced      Kind = "fenced"
	Unknown     Kind = "unknown"
	Unreachable Kind = "unreachable"
	Cancelled   Kind = "cancelled"
	Failed      Kind = "failed"
)

type marked struct {
	error
	kind Kind
}

func (m marked) Unwrap() error { return m.error }

// Mark gives an error, which may be nil, a kind that its type does not show.
func Mark(kind Kind, err error) error {
	if err == nil {
		return nil
	}
	return marked{err, kind}
}

// BadInput marks an error as the fault of what was typed or dropped.
func BadInput(err error) error { return Mark(Input, err) }

// KindOf classifies an error. No mark hides that a change may have been saved, or a fork.
func KindOf(err error) Kind {
	m, isMarked := errors.AsType[marked](err)
	switch {
	case has[*client.UnknownError](err):
		return Unknown
	case has[*client.ForkError](err):
		return Alarm
	case isMarked:
		return m.kind
	case errors.Is(err, context.Canceled):
		return Cancelled
	case has[*client.RefusedError](err):
		return Refused
	case has[*client.UnavailableError](err), errors.Is(err, context.DeadlineExceeded):
		return Unreachable
	}
	return Failed
}

func has[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

// Progress is how far a long call has come.
type Progress struct {
	Says     string  `json:"says"`
	Fraction float64 `json:"fraction,omitempty"`
}

type progressKey struct{}

// WithProgress returns a context whose calls report to hear.
func WithProgress(ctx context.Context, hear func(Progress)) context.Context {
	return context.WithValue(ctx, progressKey{}, hear)
}

// Report tells the caller, if it listens.
func Report(ctx context.Context, p Progress) {
	if hear, ok := ctx.Value(progressKey{}).(func(Progress)); ok {
		hear(p)
	}
}
