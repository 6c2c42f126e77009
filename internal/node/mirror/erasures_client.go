package mirror

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// AskErasures returns the members' erasures that the mirror at url has yet to carry out. If
// signed is not nil, the mirror is first sent that, and carries it out.
func AskErasures(ctx context.Context, url string, signed *trust.Erasures) (*trust.Erasures, error) {
	method, body := http.MethodGet, []byte(nil)
	if signed != nil {
		method, body = http.MethodPost, signed.Marshal()
	}
	resp, err := archive.NewRemote(url, nil, patientClient).Do(ctx, method, erasuresPath, body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxErasuresBytes))
	switch {
	case err != nil:
		return nil, err
	case resp.StatusCode == http.StatusNotFound:
		return nil, fmt.Errorf("%s knows no %s: upgrade it", url, erasuresPath)
	case resp.StatusCode != http.StatusOK:
		return nil, &fetch.StatusError{URL: url, Code: resp.StatusCode, Body: reply}
	}
	return trust.ParseErasures(reply)
}

// EachStatement visits, once each, the statements of erasures that the mirror at url keeps. Each has been
// signed by the trustees of its own epoch, who may since have retired.
func EachStatement(ctx context.Context, url string, chain *trust.Chain, visit func(*trust.Erasures)) error {
	remote := archive.NewRemote(url, nil, nil)
	list, err := remote.Get(ctx, statementsPath, maxStatementList)
	if err != nil {
		return err
	}
	var unusable error
	seen := map[trust.Hash]bool{}
	for text := range strings.FieldsSeq(string(list)) {
		digest, err := entry.ParseHash(text)
		if err != nil || seen[digest] {
			continue
		}
		seen[digest] = true
		body, err := remote.Get(ctx, statementsPath+"/"+digest.String(), maxErasuresBytes)
		if err != nil {
			return err
		}
		if s, err := trust.ParseErasures(body); err == nil && s.Digest() == digest && checkErasures(chain, s) == nil {
			visit(s)
		} else {
			unusable = fmt.Errorf("its statement %s is damaged, or not the trustees'", digest)
		}
	}
	return unusable
}

// catchUpPatience is many times the round by which a healthy mirror trails another.
const catchUpPatience = 5 * time.Second

// AwaitSaved fails unless the mirror at url soon shows a checkpoint of size entries. It knows of no erasure beyond its own.
func AwaitSaved(ctx context.Context, url string, size uint64) error {
	remote := archive.NewRemote(url, nil, patientClient)
	for began := time.Now(); size > 0; sleep.For(ctx, 100*time.Millisecond) {
		note, err := remote.Get(ctx, "/archive/checkpoint", checkpoint.MaxNoteBytes)
		if err != nil && !fetch.IsAbsent(err) {
			return err
		}
		var saved uint64
		if s, err := checkpoint.Parse(note); err == nil {
			saved = s.Size
		}
		if saved >= size {
			break
		}
		if time.Since(began) > catchUpPatience {
			return fmt.Errorf("it has only %d of the %d saved entries, and knows of no erasure in the rest", saved, size)
		}
	}
	return nil
}
