package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/node/witness/gate"
)

const (
	// firstPart fits nginx's default limit, and leastPart is where a sender gives up.
	firstPart = 1 << 20
	leastPart = 16 << 10
)

// errTakesNoParts is for a call that has no form in parts.
var errTakesNoParts = errors.New("the mirror takes no parts for this call")

// send posts a body whole, or in parts if a proxy may have found it too large. It remembers
// no limit, so an upload goes whole again as soon as the proxy lets it.
func (p *Pusher) send(ctx context.Context, path string, body []byte) ([]byte, error) {
	reply, err := p.sendWhole(ctx, path, body)
	for size := firstPart; mayBeTooLarge(err) && ctx.Err() == nil && size >= leastPart; size /= 2 {
		if size >= len(body) {
			continue
		}
		refused, before := err, p.inParts.Load()
		reply, err = p.sendParts(ctx, path, body, size)
		if errors.Is(err, errTakesNoParts) {
			err = refused // which tells an operator what to change
		}
		if p.inParts.Load() != before && !hasStatus(err, http.StatusRequestEntityTooLarge) {
			break // Parts of this size pass, so smaller ones would mend nothing.
		}
	}
	return reply, err
}

// mayBeTooLarge reports whether a call's failure can be a proxy's limit on bodies. Proxies and firewalls
// refuse with all kinds of status, or drop the connection. So only what has another meaning is ruled out.
func mayBeTooLarge(err error) bool {
	switch gate.StatusOf(refusal(err)) {
	case http.StatusAccepted, http.StatusConflict, http.StatusGone, http.StatusUnprocessableEntity, http.StatusTooManyRequests,
		statusNeedsDocument, statusNeedsPrevious, statusNeedsVerdicts, statusNeedsVotes:
		return false
	}
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
		return false
	}
	return err != nil && !errors.Is(err, recipient.ErrUnproven)
}

// sendParts returns the reply to the last part, which is that to the whole body.
func (p *Pusher) sendParts(ctx context.Context, path string, body []byte, size int) ([]byte, error) {
	joint := "?"
	if strings.Contains(path, "?") {
		joint = "&"
	}
	path = fmt.Sprintf("%s%s%s%s=%x&%s=%d", partsPrefix, path, joint, digestParameter, sha256.Sum256(body), lengthParameter, len(body))
	for at := 0; ; {
		end := min(at+size, len(body))
		reply, err := p.sendWhole(ctx, fmt.Sprintf("%s&%s=%d", path, offsetParameter, at), body[at:end])
		if at == 0 && (hasStatus(err, http.StatusNotFound) || hasStatus(err, http.StatusMethodNotAllowed)) {
			return nil, errTakesNoParts
		}
		if err != nil || end == len(body) {
			return reply, err
		}
		p.tookPart(end - at)
		// An earlier leader may have sent more, or all. Only a last part makes the call, so one is always left.
		held, _ := checkpoint.ParseSize(strings.TrimSpace(string(reply))) // without it, nothing is passed over
		at = max(end, int(min(held, uint64(len(body)-1))))
	}
}

// tookPart counts a part as progress, unless more have gone than could lead to the next entries or verdicts.
func (p *Pusher) tookPart(size int) {
	if p.inParts.Add(int64(size)) <= maxStep+2*maxAssembled {
		p.fed()
	}
}

func hasStatus(err error, status int) bool { return gate.StatusOf(refusal(err)) == status }
