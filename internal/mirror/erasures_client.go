package mirror

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/fetch"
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
