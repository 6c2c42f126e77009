package peer

import (
	"crypto/tls"
	"time"

	"meridian.example/cadastre/internal/crypto/keyfile"
)

// A caller signs in the middle of the handshake, and an agent may ask a person first.
const (
	// slowSignerName is the server's name by which such a caller asks for time.
	slowSignerName = "slow-signer.invalid"
	// maxSlowSigners is how many get it at once. Anyone can ask, so the rest get no more than usual.
	maxSlowSigners = 256
	slowHandshake  = handshakeTimeout + keyfile.SignPatience
)

// allowSlowSigners has a server's config give them that time.
func allowSlowSigners(config *tls.Config) *tls.Config {
	places := make(chan struct{}, maxSlowSigners)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		if hello.ServerName == slowSignerName {
			select {
			case places <- struct{}{}:
				time.AfterFunc(slowHandshake, func() { <-places })
				err = hello.Conn.SetDeadline(time.Now().Add(slowHandshake)) // net/http lifts it after the handshake
			default:
			}
		}
		return unchanged, err
	}
	return config
}
