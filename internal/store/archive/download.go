package archive

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/keyfile"
)

// download gives read a body of at most limit bytes, for as long as it comes at a fair rate.
// It returns how many bytes were read.
func (r *Remote) download(ctx context.Context, path string, limit int64, read func(io.Reader) error) (int64, error) {
	slack := getTimeout
	if r.challenge.Load() != nil || direct.CarriesDocuments(path) {
		slack += keyfile.TimeToSign(r.key)
	}
	ctx, arrived, cancel := fetch.AtFairRate(slack)(ctx)
	defer cancel()
	resp, err := r.Do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if err := fetch.Refusal(resp); err != nil {
		return 0, err
	}
	body := &io.LimitedReader{R: resp.Body, N: limit}
	if err := read(io.TeeReader(body, io.MultiWriter(arrived, fetch.Watcher(ctx)))); err != nil {
		return 0, fmt.Errorf("reading %s: %w", resp.Request.URL, err)
	}
	return limit - body.N, nil
}
