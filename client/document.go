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
	var r *receipt.Receipt
	err := c.read(ctx, func(e *endpoint, floor *Head) (*Head, error) {
		var reply api.Entry
		if err := e.getJSON(ctx, fmt.Sprintf("%s?index=%d&%s", api.PathEntry, index, floor.floor()), &reply); err != nil {
			return nil, err
		}
		head, err := c.resolve(ctx, e, floor, reply.Checkpoint, 0)
		if err != nil {
			return nil, err
		}
		r = head.receipt(index, reply.Entry, reply.Proof)
		return head, head.Tree.Includes(index, reply.Entry, reply.Proof)
	})
	if err != nil {
		return nil, err
	}
	return r, nil
}

// Document fetches a document that the change at index brought. The key must
// be a contact of one of that change's parties, the registrar's or a trustee's.
func (c *Client) Document(ctx context.Context, index uint64, hash entry.Hash, key *sig.PrivateKey) (entry.Document, error) {
	head, err := c.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	request := api.DocumentRequest{Index: index, Hash: hash, Time: head.Time.Unix(), Key: key.Public()}
	request.Signature = key.Sign(request.Digest(c.trusted.ID()))
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	var document entry.Document
	err = c.read(ctx, func(e *endpoint, floor *Head) (_ *Head, err error) {
		document, err = e.postOn(ctx, e.documents, api.PathDocument+"?"+floor.floor(), body)
		if err == nil && document.Hash() != hash {
			err = errors.New("it sent a document that does not match its hash")
		}
		return nil, err
	})
	if err != nil {
		return nil, err
	}
	return document, nil
}
