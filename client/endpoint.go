package client

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/internal/node/recipient"
)

// An endpoint is one node: the connections to it, and what the client has learnt of its health.
type endpoint struct {
	transport.Node
	pass recipient.Pass
	// usual is the smoothed time of a short lookup in nanoseconds, or 0 before the first.
	usual atomic.Int64
	// shunned is when a node that failed is next in turn, or 0.
	shunned sharedMoment
	// nextHangUp is the earliest time for hangUp.
	nextHangUp sharedMoment
	// heard is when it last answered a write or a probe.
	heard sharedMoment
	// stalled is set if it then said that checkpoints had stopped coming.
	stalled atomic.Bool
	load    writeLoad
	// statusTook is how long its last status for a comparison took, in nanoseconds, or 0.
	statusTook atomic.Int64
	// compared is the latest search for a stand-in.
	compared atomic.Pointer[comparison]
}

func newEndpoint(address string, config *tls.Config) (*endpoint, error) {
	e := new(endpoint)
	if err := e.Init(address, config); err != nil {
		return nil, err
	}
	return e, nil
}

// changedNothing reports whether a request that ended in err surely had no effect.
func changedNothing(err error) bool {
	if reply, ok := errors.AsType[*api.Error](err); ok {
		return reply.Code != api.CodeInternal
	}
	_, onlyAsked := errors.AsType[enquiryError](err)
	return onlyAsked || transport.IsUnsent(err)
}

// uploadTime is how long body takes on a link of a megabyte a second.
func uploadTime(body []byte) time.Duration { return time.Duration(len(body)) * time.Microsecond }
