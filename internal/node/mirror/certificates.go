package mirror

import (
	"context"
	"errors"
	"io"
	"net/http"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/certificates"
)

func (m *Mirror) serveAddCertificate(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	file, err := io.ReadAll(r.Body) // the guard has bounded it
	if err != nil {
		return nil, err
	}
	err = certificates.Put(m.config.Dir, m.store.Chain(), file)
	if errors.Is(err, certificates.ErrInvalid) {
		return nil, gate.Refuse(http.StatusBadRequest, "%v", err)
	}
	return nil, err
}

func (m *Mirror) keepCertificates(ctx context.Context) {
	certificates.Keep(ctx, m.config.Dir, m.store.Chain, m.currentPeers, m.config.Logger)
}
