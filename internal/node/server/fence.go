package server

import (
	"strconv"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/trust"
)

// markDoubts tells the client of a fence or an alarm. They are headers, which older clients pass over.
func (v *Served) markDoubts(ctx *fasthttp.RequestCtx) {
	if v.Alarm != nil {
		mark(ctx, api.HeaderAlarm, strconv.FormatUint(v.Alarm.Index, 10))
	}
	if v.Fence != nil {
		mark(ctx, api.HeaderFenced, strconv.FormatUint(v.Epoch, 10))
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
