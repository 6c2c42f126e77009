package server

import (
	"strconv"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/trust"
)

// markFenced tells the client to fetch the order. It is a header, which older clients pass over.
func (v *Served) markFenced(ctx *fasthttp.RequestCtx) {
	if v.Fence != nil {
		ctx.Response.Header.Set(api.HeaderFenced, strconv.FormatUint(v.Epoch, 10))
	}
}

func (s *Server) fence(ctx *fasthttp.RequestCtx) error {
	epoch, err := intArg(ctx, "epoch")
	if err != nil {
		return err
	}
	v, err := s.Current()
	if err != nil {
		return err
	}
	var order *trust.Fence
	if epoch == v.Epoch {
		order = v.Fence
	} else if epoch < v.Epoch {
		order = v.Chain.Epoch(epoch + 1).Record.Fence
	}
	if order == nil {
		return failure(api.CodeNotFound, "this replica knows of no order that closed epoch %d", epoch)
	}
	ctx.SetContentType(typeText)
	ctx.SetBody(order.Marshal())
	return nil
}
