package server

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func (s *Server) document(ctx *fasthttp.RequestCtx) error {
	if !s.mayCarryDocuments(ctx) {
		return errPlain
	}
	return withBody(ctx, 1024, func(body []byte) error {
		var request api.DocumentRequest
		if err := json.Unmarshal(body, &request); err != nil {
			return failure(api.CodeBadRequest, "the body is not a document request: %v", err)
		}
		v, err := s.atLeastMin(ctx)
		if err != nil {
			return err
		}
		return onDisk(ctx, func() error {
			if err := s.authorize(v, &request); err != nil {
				return err
			}
			document, err := s.writer.Document(int64(request.Index), request.Hash)
			if err != nil {
				return err
			}
			ctx.SetContentType(typeBinary)
			ctx.Response.Header.Set(fasthttp.HeaderCacheControl, "no-store")
			ctx.SetBody(document)
			return nil
		})
	})
}

// authorize admits the present contacts of the change's parties, the
// registrar, and the trustees. A custodian reads only where it may still sign.
func (s *Server) authorize(v *Served, r *api.DocumentRequest) error {
	if !sig.Verify(r.Key, r.Digest(v.Chain.ID()), r.Signature) {
		return failure(api.CodeForbidden, "the request's signature is bad, or is for another registry")
	}
	// The client may have seen later cosignatures than this replica has, at any time up to now.
	signed := time.Unix(r.Time, 0)
	if v.Cosigned.Sub(signed) > api.DocumentWindow || min(signed.Sub(v.Cosigned), time.Until(signed)) > api.DocumentWindow {
		return failure(api.CodeForbidden, "the request has expired; sign it again with the time of the newest checkpoint")
	}
	newest := v.Chain.Current()
	if s.newestChain != nil {
		newest = s.newestChain().Current()
	}
	if newest.Context != v.Chain.Current().Context { // only the recovered state knows which contacts' keys were stolen
		return failure(api.CodeBehind, "this replica's state is from before the recovery of epoch %d; ask another", newest.Number)
	}
	logged, err := s.readEntry(v, r.Index)
	if err != nil {
		return err
	}
	change, err := entry.ParseChange(logged)
	if err != nil || !slices.ContainsFunc(change.Documents(), func(d entry.Attachment) bool { return d.Hash == r.Hash }) {
		return failure(api.CodeNotFound, "entry %d did not bring document %s", r.Index, r.Hash)
	}
	isContact := func(holder entry.HolderID) bool {
		c := v.State.Contact(holder, r.Key)
		if !c.Range.IsZero() { // a customer's key, to which the holder's deeds and staff are no concern
			return c.Details == rules.DocumentRef{Index: r.Index, Hash: r.Hash}
		}
		return c.Roles != 0 && rules.FormerCustodian(v.State, holder, r.Key) == ""
	}
	if slices.ContainsFunc(change.Parties(), isContact) || isContact(entry.Pool) || signers.Trustees(&newest.Config, r.Key) > 0 {
		return nil
	}
	return failure(api.CodeForbidden, "key %s is not a contact of any party to entry %d, or is limited to a range", r.Key, r.Index)
}
