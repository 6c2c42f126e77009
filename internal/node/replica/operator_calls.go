package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

const operatorTimeout = 20 * time.Second

// operatorCalls answers the calls of package operator.
type operatorCalls struct {
	*progress
	group      *peer.Group
	logKeys    *logKeys
	leader     *atomic.Pointer[leader]
	status     func() api.Status
	raftStatus func() consensus.Status
	// These bound the memory of requests, since an operator's key may be stolen.
	uploads *witness.Uploads
	parsing *witness.Turns
}

func (o *operatorCalls) serveReport(w http.ResponseWriter, _ *http.Request) {
	report := operator.Report{Status: o.status(), Rules: rules.Version, Lines: trust.Lines}
	if l := o.line.Load(); l != nil {
		report.Records = l.tip().chain.Records(1)
		for _, p := range *l {
			report.Line = append(report.Line, p.tree)
		}
	}
	for id := range uint64(o.group.Size()) {
		report.Peers = append(report.Peers, o.group.Client(id+1).Member)
	}
	for _, key := range o.logKeys.list() {
		report.LogKeys = append(report.LogKeys, key.Public())
	}
	writeJSON(w, report)
}

// allKnow asks the other replicas which version of something they know, on behalf of the operator, who may be unable to reach them.
func (o *operatorCalls) allKnow(known func(*operator.Report) int) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		ctx, cancel := context.WithTimeout(req.Context(), operatorTimeout)
		defer cancel()
		var version int
		if err := json.NewDecoder(io.LimitReader(req.Body, 32)).Decode(&version); err != nil {
			http.Error(w, "give a version, in decimal", http.StatusBadRequest)
			return
		}
		if err := o.checkAllKnow(ctx, version, known); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	}
}

func linesOf(report *operator.Report) int { return report.Lines }

func (o *operatorCalls) checkAllKnow(ctx context.Context, version int, known func(*operator.Report) int) error {
	all, ctx := errgroup.WithContext(ctx)
	for id := uint64(1); id <= uint64(o.group.Size()); id++ {
		all.Go(func() error {
			report, err := o.versionsOf(ctx, id)
			if err == nil && known(report) < version {
				err = fmt.Errorf("its release does not know version %d", version)
			}
			if err != nil {
				return fmt.Errorf("the replica at %s: %w", o.group.Client(id).Addr, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// versionsOf returns a report with at least a replica's Rules and Lines.
func (o *operatorCalls) versionsOf(ctx context.Context, id uint64) (*operator.Report, error) {
	if id == o.group.Self() {
		return &operator.Report{Rules: rules.Version, Lines: trust.Lines}, nil
	}
	other := operator.Client{Client: o.group.Client(id)}
	return other.Report(ctx)
}

// A leaderCall answers the body of an operator's request.
type leaderCall func(context.Context, *leader, []byte) ([]byte, error)

func inJSON[Request, Reply any](do func(*leader, context.Context, Request) (Reply, error)) leaderCall {
	return func(ctx context.Context, l *leader, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		reply, err := do(l, ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	}
}

// atLeader runs an operator's request, which must be safe to repeat, at whichever replica leads.
func (o *operatorCalls) atLeader(do leaderCall) http.HandlerFunc {
	return o.uploads.Charge(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		reply, err := o.runAtLeader(w, req, do)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		_, _ = w.Write(reply) // The operator has gone.
	})).ServeHTTP
}

func (o *operatorCalls) runAtLeader(w http.ResponseWriter, req *http.Request, do leaderCall) (reply []byte, _ error) {
	ctx, cancel := context.WithTimeout(req.Context(), operatorTimeout)
	defer cancel()
	body, err := witness.ReadBody(w, req, trust.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	done, err := o.parsing.TakeToParse(req, body)
	if err != nil {
		return nil, err
	}
	defer done()
	for again := true; again; {
		status := o.raftStatus()
		if l := o.leader.Load(); l != nil {
			reply, err = do(ctx, l, body)
		} else if status.Leader != 0 && status.Leader != o.group.Self() {
			reply, err = o.group.Client(status.Leader).Call(ctx, req.URL.Path, body)
		} else {
			err = errNotLeading
		}
		moved := errors.Is(err, errNotLeading) || errors.Is(err, holds.ErrEnded) || errors.Is(err, consensus.ErrNotProposed) || err != nil && status.Reign.Err() != nil
		again = moved && sleep.For(ctx, retryPause)
	}
	if errors.Is(err, errNotLeading) {
		err = errNoLeader
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w (%w)", operator.ErrUnfinished, err)
	}
	return reply, err
}
