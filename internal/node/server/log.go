package server

import (
	"fmt"

	"github.com/valyala/fasthttp"
	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

func (s *Server) head(ctx *fasthttp.RequestCtx) error {
	at, err := numberArg(ctx, "at")
	if err != nil {
		return err
	}
	v, err := s.atLeastMin(ctx)
	if err != nil {
		return err
	}
	if at == (checkpoint.Number{}) {
		at = v.Number
	}
	// Behind a load balancer, another server may have named the checkpoint a moment before this one has it.
	if v, err = s.await(func(n checkpoint.Number) bool { return !n.Less(at) }); err != nil {
		return err
	}
	encoded := s.heads.find(at)
	if encoded == nil {
		return failure(api.CodeNotFound, "checkpoint %s is not among this replica's recent ones; its newest is %s", at, v.Number)
	}
	ctx.SetContentType(typeJSON)
	ctx.SetBody(encoded)
	return nil
}

func (s *Server) consistency(ctx *fasthttp.RequestCtx) error {
	from, err := intArg(ctx, "from")
	if err != nil {
		return err
	}
	to, err := intArg(ctx, "to")
	if err != nil {
		return err
	}
	if from == 0 || from > to {
		return failure(api.CodeBadRequest, "from=%d must be between 1 and to=%d", from, to)
	}
	if _, err := s.await(func(n checkpoint.Number) bool { return n.Size >= to }); err != nil {
		return err
	}
	// Every lookup at a new checkpoint waits for this call, so it must not queue
	// behind its address's bulk work. It has turns of its own, since an old hash costs a tile's read.
	c := connOf(ctx.Conn())
	return c.slowly(c.hashes, func() error {
		var reply api.Consistency
		if reply.Root, err = tlog.TreeHash(int64(from), s.backend); err != nil {
			return err
		}
		if reply.Proof, err = tlog.ProveTree(int64(to), int64(from), s.backend); err != nil {
			return err
		}
		return writeJSON(ctx, reply)
	})
}

func (s *Server) epochs(ctx *fasthttp.RequestCtx) error {
	after, err := intArg(ctx, "after")
	if err != nil {
		return err
	}
	v, err := s.Current()
	if err != nil {
		return err
	}
	return onDisk(ctx, func() error {
		ctx.SetContentType(typeText)
		ctx.SetBody(trust.Bundle{Records: v.Chain.Records(after)}.Marshal())
		return nil
	})
}

func (s *Server) entry(ctx *fasthttp.RequestCtx) error {
	index, err := intArg(ctx, "index")
	if err != nil {
		return err
	}
	v, err := s.atLeastMin(ctx)
	if err != nil {
		return err
	}
	return onDisk(ctx, func() error {
		reply := api.Entry{Checkpoint: v.Number}
		if reply.Entry, err = s.readEntry(v, index); err != nil {
			return err
		}
		if reply.Proof, err = s.proveEntry(v, index); err != nil {
			return err
		}
		return writeJSON(ctx, reply)
	})
}

func (s *Server) readEntry(v *Served, index uint64) ([]byte, error) {
	if index >= v.Number.Size {
		return nil, failure(api.CodeNotFound, "there is no entry %d: the log has %d", index, v.Number.Size)
	}
	entries, err := s.backend.Entries(int64(index), 1)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 || entries[0] == nil {
		return nil, ErrNotHeld
	}
	return entries[0], nil
}

func (s *Server) proveEntry(v *Served, index uint64) ([]checkpoint.Hash, error) {
	return tlog.ProveRecord(int64(v.Number.Size), int64(index), s.backend)
}

func (s *Server) status(ctx *fasthttp.RequestCtx) error {
	if !Spend(ctx.Conn(), costSlow) {
		return errRate
	}
	describe := s.backend.Status
	if s.brief != nil && ctx.QueryArgs().Has(api.StatusBrief) {
		describe = s.brief
	}
	status := describe()
	if v, err := s.Current(); err == nil {
		status.Serving = true
		status.Checkpoint = v.Number
		status.Cosigned = v.Cosigned.UTC()
	}
	return writeJSON(ctx, status)
}

// nextEpoch lets the mirrors lead a restored replica to them. Every cosigner that it knows of may be gone.
func (s *Server) nextEpoch(ctx *fasthttp.RequestCtx) (err error) {
	if s.hearOf == nil {
		return failure(api.CodeNotFound, "this node takes no records")
	}
	// A replica that gets checkpoints lacks no record, and reads no stranger's.
	if ctx.Request.Header.ContentLength() != 0 && s.backend.Stalled() {
		err = withBody(ctx, api.MaxRequest, func(body []byte) error { return onDisk(ctx, func() error { return s.takeRecord(body) }) })
	}
	if err == nil {
		ctx.SetContentType(typeText)
		ctx.SetBodyString(fmt.Sprintln(s.newestChain().Current().Number))
	}
	return err
}

func (s *Server) takeRecord(file []byte) error {
	chain := s.newestChain()
	bundle, err := chain.ParseBundle(file)
	if err == nil {
		chain, err = chain.Extend(bundle.Records...)
	}
	if err != nil {
		return failure(api.CodeBadRequest, "the body is not the trustees' record of the next epoch: %v", err)
	}
	s.hearOf(chain)
	return nil
}

// health tells a load balancer whether this replica answers reads.
func (s *Server) health(ctx *fasthttp.RequestCtx) error {
	v, err := s.Current()
	if err != nil {
		return err
	}
	ctx.SetContentType(typeText)
	// A failure would have load balancers leave readers with only the replicas, which serve the forgery.
	if v.Alarm != nil {
		ctx.SetBodyString(api.HealthAlarm)
		return nil
	}
	ctx.SetBodyString("ok\n")
	if ctx.QueryArgs().Has(api.HealthWrites) && s.backend.Stalled() {
		ctx.SetBodyString(api.HealthStalled)
	}
	return nil
}
