package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
)

// Entry returns the log's entry at index, proven.
func (c *Client) Entry(ctx context.Context, index uint64) (*receipt.Receipt, error) {
	return read(ctx, c, func(ctx context.Context, e *endpoint, floor *Head) (*receipt.Receipt, *Head, error) {
		var reply api.Entry
		if err := e.GetJSON(ctx, fmt.Sprintf("%s?index=%d&%s", api.PathEntry, index, floor.floor()), &reply); err != nil {
			return nil, nil, err
		}
		head, err := c.heads.resolve(ctx, e, floor, reply.Checkpoint, 0)
		if err != nil {
			return nil, nil, err
		}
		return head.receipt(index, reply.Entry, reply.Proof), head, head.Tree.Includes(index, reply.Entry, reply.Proof)
	})
}

// Document fetches a document that the change at index brought. The key must
// be a contact of one of that change's parties, the registrar's or a trustee's.
func (c *Client) Document(ctx context.Context, index uint64, hash entry.Hash, key *sig.PrivateKey) (entry.Document, error) {
	head, err := c.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	document, err := c.documentAt(ctx, head, index, hash, key)
	if !hasCode(err, api.CodeForbidden) {
		return document, err
	}
	// The request is dated by the checkpoint, whose time leaps when an outage ends.
	if later, unrefreshed := c.Refresh(ctx); unrefreshed == nil && later.Time.Sub(head.Time) > api.DocumentWindow {
		return c.documentAt(ctx, later, index, hash, key)
	}
	return nil, err
}

func (c *Client) documentAt(ctx context.Context, head *Head, index uint64, hash entry.Hash, key *sig.PrivateKey) (entry.Document, error) {
	request := api.DocumentRequest{Index: index, Hash: hash, Time: head.Time.Unix(), Key: key.Public()}
	if err := key.Use(func(key *sig.PrivateKey) { request.Signature = key.Sign(request.Digest(c.heads.trusted.ID())) }); err != nil {
		return nil, err
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return read(ctx, c, func(ctx context.Context, e *endpoint, floor *Head) (document entry.Document, _ *Head, err error) {
		if err := c.admit(ctx, e); err != nil {
			return nil, nil, err
		}
		document, err = e.PostOn(ctx, e.Documents, api.PathDocument+"?"+floor.floor(), body)
		if err == nil && document.Hash() != hash {
			err = errors.New("it sent a document that does not match its hash")
		}
		return document, nil, err
	})
}
