package intruder

import (
	"net/http"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
)

// InTerm puts a checkpoint to the cosigner with key to, in whatever term it demands.
func InTerm[T any](origin string, to sig.PublicKey, logKey *sig.PrivateKey, ask func(gate.Term) (T, error)) (T, error) {
	for term := (gate.Term{}); ; {
		reply, err := ask(term)
		latest, refused := gate.AtOf(err, http.StatusPreconditionFailed)
		if !refused || latest <= term.Number {
			return reply, err
		}
		term = gate.NewTerm(latest, origin, to, logKey)
	}
}
