package logindex

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"strconv"

	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/trust"
)

// Path is where a mirror searches its log for a replica. Package mirror has the format.
const Path = "/archive/history/v1"

// A question is a Request about one tree. A mirror on another branch must refuse
// it, since to find nothing there would pass for an answer.
type question struct {
	Request
	epoch uint64
	tree  checkpoint.Tree
}

func (q question) target() string {
	return fmt.Sprintf("%s?q=%s&before=%d&limit=%d&epoch=%d&size=%d&root=%s",
		Path, url.QueryEscape(q.Subject.String()), q.Before, q.Limit, q.epoch, q.tree.Size, entry.Hash(q.tree.Root))
}

func parseQuestion(args url.Values) (q question, err error) {
	q.Subject, err = history.ParseSubject(args.Get("q"))
	number := func(name string, most uint64) uint64 {
		n, bad := strconv.ParseUint(args.Get(name), 10, 64)
		if bad != nil || n == 0 || n > most {
			err = errors.Join(err, fmt.Errorf("%s must be 1 to %d", name, most))
		}
		return n
	}
	q.tree.Size = number("size", checkpoint.MaxSize)
	q.Before = number("before", q.tree.Size)
	q.Limit = int(number("limit", history.MaxLimit))
	q.epoch = number("epoch", checkpoint.MaxSize)
	root, bad := entry.ParseHash(args.Get("root"))
	q.tree.Root = merkle.Hash(root)
	return q, errors.Join(err, bad)
}

// Handler answers at Path, on at most half the cores. An answer may take one for most of a second, so it is not for the public.
func (x *Index) Handler(chain func() *trust.Chain) http.HandlerFunc {
	cores := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	return func(w http.ResponseWriter, r *http.Request) {
		q, err := parseQuestion(r.URL.Query())
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		var reply []byte
		if err = cores.Acquire(r.Context(), 1); err == nil {
			reply, err = x.answer(chain(), q)
			cores.Release(1)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(reply) // The client has gone.
	}
}

func (x *Index) answer(chain *trust.Chain, q question) ([]byte, error) {
	if err := x.checkTree(chain, q); err != nil {
		return nil, err
	}
	page, _, err := x.find(chain, checkpoint.Number{Epoch: q.epoch, Size: q.tree.Size}, q.Request)
	if err == nil {
		err = x.prove(nil, page) // the asker has the verdicts
	}
	if err == nil {
		err = x.checkTree(chain, q) // the mirror may have left that branch meanwhile
	}
	if err != nil {
		return nil, err
	}
	return page.Binary(), nil
}

func (x *Index) checkTree(chain *trust.Chain, q question) error {
	if !x.HasTree(q.tree.Size, entry.Hash(q.tree.Root)) || chain.Epoch(q.epoch) == nil {
		return fmt.Errorf("this log does not hold that tree of size %d in epoch %d", q.tree.Size, q.epoch)
	}
	return nil
}

// checkAnswer returns a mirror's page, if each entry is proven and is about the subject.
func (q question) checkAnswer(reply []byte) (*history.Page, error) {
	page, err := history.ParseBinary(reply)
	if err != nil {
		return nil, err
	}
	if page.Next >= q.Before || len(page.Entries) > q.Limit {
		return nil, fmt.Errorf("it gave %d entries down to %d, for a page of %d below %d", len(page.Entries), page.Next, q.Limit, q.Before)
	}
	var scanner history.Scanner
	for _, l := range page.Entries {
		if l.Index >= q.Before || q.tree.Includes(l.Index, l.Entry, l.Proof) != nil || !scanner.Concerns(l.Entry, q.Subject) {
			return nil, fmt.Errorf("what it gave as entry %d is not in that history", l.Index)
		}
	}
	return page, nil
}
