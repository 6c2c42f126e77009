package site

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/sig"
)

// AllDocuments is the path of an archive's first documents.
const AllDocuments = "/archive/documents?first=0&end=1000"

// SignedRequest sends a request that a key signs, and returns the answer's status and body.
func (s *Site) SignedRequest(base string, key *sig.PrivateKey, method, path string, body []byte) (int, []byte) {
	resp, err := archive.NewRemote(base, key, nil).Do(s.Context(), method, path, body)
	s.Check(err)
	defer resp.Body.Close()
	return resp.StatusCode, Must(io.ReadAll(resp.Body))
}

// Post returns the answer's status and body, or 0 if there is none.
func Post(url string, body []byte) (int, []byte) {
	resp, err := http.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return 0, nil
	}
	defer resp.Body.Close()
	return resp.StatusCode, Must(io.ReadAll(resp.Body))
}

// DocumentRequest returns a signed request for a document.
func (s *Site) DocumentRequest(doc document.Key, key *sig.PrivateKey, at time.Time) []byte {
	r := api.DocumentRequest{Index: doc.Index, Hash: doc.Hash, Time: at.Unix(), Key: key.Public()}
	r.Signature = key.Sign(r.Digest(s.Founding.ID()))
	return Must(json.Marshal(r))
}

// Get returns the body of the answer.
func Get(url string) []byte {
	resp, err := http.Get(url)
	if err != nil {
		panic(err)
	}
	defer resp.Body.Close()
	return Must(io.ReadAll(resp.Body))
}
