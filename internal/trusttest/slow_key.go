package trusttest

import (
	"crypto"
	"io"
	"time"

	"meridian.example/cadastre/sig"
)

// InAgent returns key as an agent holds it, whose keeper takes as long as pause says to confirm each signature.
func InAgent(key *sig.PrivateKey, pause func() time.Duration) *sig.PrivateKey {
	external, _ := sig.External(slowSigner{key.Signer(), pause}) // It is an Ed25519 key.
	return external
}

type slowSigner struct {
	crypto.Signer
	pause func() time.Duration
}

func (s slowSigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	time.Sleep(s.pause())
	return s.Signer.Sign(random, message, opts)
}
