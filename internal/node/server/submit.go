package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func (s *Server) submit(ctx *fasthttp.RequestCtx) error { return s.takeChanges(ctx, s.writer.Submit) }

func (s *Server) enquire(ctx *fasthttp.RequestCtx) error {
	return s.takeChanges(ctx, s.writer.Enquire)
}

// A decider is Backend.Submit or Backend.Enquire.
type decider func(context.Context, []Submission) []Result

func (s *Server) takeChanges(ctx *fasthttp.RequestCtx, decide decider) error {
	return withBody(ctx, api.MaxRequest, func(body []byte) error {
		arrived, err := writesTurnstile().admit(connOf(ctx.Conn()).Conn)
		if err != nil {
			return err
		}
		var request api.SubmitRequest
		// A body of millions of empty objects would decode to far more than
		// its size, so they are counted first. Base64 has no braces.
		if bytes.Count(body, []byte("{")) > api.MaxBulkChanges+1 || bytes.Count(body, []byte(",")) > 64*api.MaxBulkChanges {
			return failure(api.CodeTooLarge, "a request takes at most %d changes; send them in parts", api.MaxBulkChanges)
		}
		if err := json.Unmarshal(body, &request); err != nil {
			return failure(api.CodeBadRequest, "the body is not a list of changes: %v", err)
		}
		count := len(request.Changes)
		if count == 0 || count > api.MaxBulkChanges {
			return failure(api.CodeBadRequest, `"changes" must list 1 to %d changes`, api.MaxBulkChanges)
		}
		// A replica that is behind its client would judge by a stale state.
		if _, err := s.atLeastMin(ctx); err != nil {
			return err
		}
		c := connOf(ctx.Conn())
		if !c.spend(count*costChange + len(body)/256) {
			return errRate
		}
		if !c.pending.TryAcquire(int64(count)) {
			return failure(api.CodeBusy, "your address has too many changes waiting; let those finish first")
		}
		return s.save(ctx, arrived, request.Changes, decide, func() { c.pending.Release(int64(count)) })
	})
}

// save replies with results once a change may be on its way, since only its
// own result may say what became of it. It calls release when the work has ended.
func (s *Server) save(ctx *fasthttp.RequestCtx, arrived time.Time, changes []api.Submission, decide decider, release func()) error {
	reply := api.SubmitReply{Results: make([]api.Result, len(changes))}
	var batch []Submission
	var positions []int
	var groups api.GroupNumbers
	for i, sent := range changes {
		group := groups.Next(sent.Group)
		change, err := entry.ParseChange(sent.Entry)
		if len(sent.Documents) > 0 && !s.mayCarryDocuments(ctx) {
			err = direct.ErrPlainCall
		}
		if err != nil && sent.Group != 0 { // the rest of its group must not go on, and only a leader can tell that they are not saved
			release()
			return failure(api.CodeBadRequest, "no change was taken, since number %d is in a group, and: %v", i+1, err)
		}
		if err != nil {
			reply.Results[i] = api.Result{Outcome: api.Refused, Reason: err.Error()}
			continue
		}
		batch, positions = append(batch, Submission{change, sent.Documents, addressOf(ctx.RemoteAddr()), sent.AsSeen, sent.NoAssignments, group}), append(positions, i)
	}
	if len(batch) > 0 {
		if why := s.writer.Shed(batch); why != nil { // here, since a goroutine and its timers would double a refusal's cost
			for _, i := range positions {
				reply.Results[i] = api.Result{Outcome: api.Refused, Reason: why.Error(), Retry: true, Busy: true}
			}
			batch = nil
		}
	}
	if len(batch) == 0 {
		release()
		return s.sendResults(ctx, reply)
	}
	// A read from a disk that hangs heeds no context, so the work is left behind when time is up.
	settled, c, blank := make(chan api.SubmitReply, 1), connOf(ctx.Conn()), slices.Clone(reply.Results)
	limit := s.submitLimit()
	due := arrived.Add(limit - s.limits.Submit/20) // the rest is for the reply
	go func() {
		defer close(settled)
		defer func() {
			if cause := recover(); cause != nil { // as in finish
				s.log.Error("request panicked", "path", api.PathSubmit, "cause", cause, "stack", string(debug.Stack()))
			}
		}()
		settled <- func() api.SubmitReply {
			defer release()
			wait, cancel := context.WithDeadline(context.Background(), due.Add(-s.limits.Submit/10)) // the rest is for proofs
			defer cancel()
			return s.settle(wait, c, changes, batch, positions, blank, decide)
		}()
	}()
	late := time.NewTimer(time.Until(due))
	defer late.Stop()
	select {
	case outcome, ok := <-settled:
		if !ok {
			return errPanic
		}
		reply = outcome
	case <-late.C:
		for _, i := range positions {
			reply.Results[i] = api.Result{Outcome: api.Unknown, Reason: fmt.Sprintf("no outcome within %v; send the change again", limit)}
		}
	}
	return s.sendResults(ctx, reply)
}

// settle decides and proves a batch, which is the changes at these positions. It fills in their results.
func (s *Server) settle(wait context.Context, c *conn, changes []api.Submission, batch []Submission, positions []int, all []api.Result, decide decider) api.SubmitReply {
	reply := api.SubmitReply{Results: all}
	results := decide(wait, batch)
	if results == nil { // an enquiry, about changes that are to be submitted
		return api.SubmitReply{Results: []api.Result{}}
	}

	c.owe(extraCost(batch, results))

	var last int64 = -1
	for _, r := range results {
		if r.Outcome == api.Saved {
			last = max(last, r.Index)
		}
	}
	v, viewErr := s.await(func(n checkpoint.Number) bool { return int64(n.Size) > last })
	if viewErr == nil {
		reply.Checkpoint = v.Number
	}
	// A checkpoint wakes all of its round's requests at once, and Go reads no
	// socket while it has goroutines to run. So new receipts, which need no disk,
	// take turns on a few cores and leave the rest to lookups.
	if len(results) == 1 && results[0].Entry != nil {
		s.receipts <- struct{}{}
		defer func() { <-s.receipts }()
	}
	// Anyone can send a saved change again, and its entry and proof are read from the log.
	var unread error
	if viewErr == nil && slices.ContainsFunc(results, Result.savedBefore) {
		if unread = takeTurn(wait, c.disk); unread == nil {
			defer c.disk.Release(1)
			s.recogniseRecent(v, batch, results)
			c.owe(s.readSaved(results) / storedPerLookup)
		}
	}
	verdictBytes := 0
	for j, r := range results {
		i := positions[j]
		result := api.Result{Outcome: r.Outcome, Reason: r.Reason, Retry: r.Retry, Busy: r.Busy, Final: r.Final}
		var err error
		switch {
		case r.Outcome != api.Saved:
		case viewErr != nil:
			err = viewErr
		case unread != nil && r.savedBefore():
			result = api.Result{Outcome: api.Unknown, Reason: "your address has too many reads of the log waiting; send the change again"}
		case verdictBytes > batchVerdictBytes:
			result = api.Result{Outcome: api.Unknown, Reason: "the reply has no room for this change's proof; send the change again"}
		default:
			result, err = s.proveSaved(v, r, changes[i].Entry)
			verdictBytes += result.Quarantine.ListBytes()
		}
		if err != nil {
			s.log.Warn("a saved change could not be proven", "index", r.Index, "error", err)
			result = api.Result{
				Outcome: api.Unknown,
				Reason:  fmt.Sprintf("this replica cannot yet prove entry %d; send the change again", r.Index),
			}
		}
		reply.Results[i] = result
	}
	c.owe(verdictBytes / verdictBytesPerLookup)
	return reply
}

// batchVerdictBytes is the size of verdicts' lists past which a reply proves no further change.
// Each change from before a recovery carries its neighbouring verdicts, with all their ranges.
const batchVerdictBytes = 4 << 20

// extraCost is what a batch turned out to cost, beyond what was charged for it beforehand.
func extraCost(batch []Submission, results []Result) (cost int) {
	for i, r := range results {
		cost += costRead * max(0, r.Reads-includedReads)
		// Signatures are free only where they reach the log. Anyone can add others to a saved change, and send it again.
		extra := len(batch[i].Change.Signatures) - includedSignatures
		if extra > 0 && !r.Retry && (r.Outcome != api.Saved || !bytes.Equal(r.Entry, batch[i].Change.Bytes())) {
			cost += costSignature * extra
		}
	}
	return cost
}

func (r Result) savedBefore() bool { return r.Outcome == api.Saved && r.Entry == nil }

// recentEntries is how many of the last entries the log's cache has room to keep the hashes of. An older
// one's hash may cost a read of its tile, which nobody would be charged for.
const recentEntries = 512 * segment.TileSize

// recogniseRecent fills in the entries of changes that were lately saved just as they are sent, which their hashes show.
// After a stall every client sends its change again, and a tile's read for each would keep the replicas stalled.
func (s *Server) recogniseRecent(v *Served, batch []Submission, results []Result) {
	for i, r := range results {
		if !r.savedBefore() || r.Index+recentEntries < v.Tree.N {
			continue
		}
		sent := batch[i].Change.Bytes()
		if leaf, err := s.backend.ReadHashes([]int64{tlog.StoredHashIndex(0, r.Index)}); err == nil && leaf[0] == tlog.RecordHash(sent) {
			results[i].Entry = sent
		}
	}
}

// readSaved fills in the entries of changes that were saved before. Reading one entry
// costs as much as reading its tile, so it reads each tile once. It leaves failures to proveSaved.
func (s *Server) readSaved(results []Result) (bytesRead int) {
	tiles := map[int64][]*Result{}
	for i, r := range results {
		if r.savedBefore() {
			tiles[r.Index/segment.TileSize] = append(tiles[r.Index/segment.TileSize], &results[i])
		}
	}
	for _, wanted := range tiles {
		slices.SortFunc(wanted, func(a, b *Result) int { return cmp.Compare(a.Index, b.Index) })
		first, last := wanted[0].Index, wanted[len(wanted)-1].Index
		entries, err := s.backend.Entries(first, int(last-first+1))
		for _, e := range entries {
			bytesRead += len(e)
		}
		if err != nil || int64(len(entries)) <= last-first {
			continue
		}
		for _, r := range wanted {
			r.Entry = slices.Clone(entries[r.Index-first])
		}
	}
	return bytesRead
}

func (s *Server) sendResults(ctx *fasthttp.RequestCtx, reply api.SubmitReply) error {
	for _, result := range reply.Results {
		s.metrics.writes.WithLabelValues(string(result.Outcome)).Inc()
	}
	reply.Stalled = s.backend.Stalled()
	return writeJSON(ctx, reply)
}

func (s *Server) proveSaved(v *Served, r Result, sent []byte) (result api.Result, err error) {
	result = api.Result{Outcome: api.Saved, Index: uint64(r.Index), Entry: r.Entry}
	if result.Entry == nil {
		if result.Entry, err = s.readEntry(v, result.Index); err != nil {
			return result, err
		}
	}
	if bytes.Equal(result.Entry, sent) {
		result.Entry = nil
	}
	if result.Proof, err = s.proveEntry(v, result.Index); err != nil {
		return result, err
	}
	return result, s.proveStanding(v, &result)
}

// proveStanding adds what a later recovery made of a logged change.
func (s *Server) proveStanding(v *Served, result *api.Result) error {
	recovery := history.LatestRecovery(v.Chain, v.Epoch)
	if recovery == nil || result.Index >= recovery.Head.Size {
		return nil
	}
	q := history.NewQuarantine(nil)
	if q.Root() != recovery.QuarantineRoot {
		if s.index != nil {
			q = s.index.Verdicts(recovery)
		}
		if s.index == nil || q == nil {
			return fmt.Errorf("the verdicts of the recovery of epoch %d: %w", recovery.Epoch, ErrNotHeld)
		}
	}
	result.Quarantine = q.Around(result.Index)
	if verdict := q.Find(result.Index); verdict != nil {
		result.SetAside = true
		result.Reason = history.SetAsideReason(verdict)
	}
	return nil
}
