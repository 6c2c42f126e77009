package faults

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

// A scriptedListener gives each of its errors in turn.
type scriptedListener struct {
	net.Listener
	errs []error
}

func (l *scriptedListener) Accept() (_ net.Conn, err error) {
	err, l.errs = l.errs[0], l.errs[1:]
	return nil, err
}

func TestLinkOutlivesAShortageOfDescriptors(t *testing.T) {
	listener := &scriptedListener{errs: []error{syscall.EMFILE, nil, net.ErrClosed}}
	if _, err := accept(listener); err != nil {
		t.Errorf("the link gave up: %v", err)
	}
	if _, err := accept(listener); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a closed link gave %v", err)
	}
}
