package transport

import (
	"context"
	"errors"
	"os"
)

// A dialError means that no byte of the request was sent.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// IsUnsent reports whether no byte of a request was sent.
func IsUnsent(err error) bool {
	_, undialled := errors.AsType[dialError](err)
	return undialled || errors.Is(err, errNoConnection)
}

// IsTimeout reports whether a request ran out of time, at any step.
func IsTimeout(err error) bool {
	return errors.Is(err, errTimeout) || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) || IsSlowStart(err)
}

// IsSlowStart reports whether a connection was not made in time.
func IsSlowStart(err error) bool {
	failed, ok := errors.AsType[dialError](err)
	return ok && os.IsTimeout(failed.error)
}
