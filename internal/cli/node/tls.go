package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/cli/command"
)

// tlsFlags name a server's certificate, and hold the one in use.
type tlsFlags struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
}

func (f *tlsFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.certFile, "tls-cert", "", "PEM certificate `file`, to serve HTTPS; SIGHUP has it read again")
	cmd.Flags().StringVar(&f.keyFile, "tls-key", "", "PEM key `file` for --tls-cert")
}

// load puts the files' certificate into use. One that clients would refuse replaces no other.
func (f *tlsFlags) load() error {
	chain, chainErr := os.ReadFile(f.certFile)
	key, keyErr := os.ReadFile(f.keyFile)
	cert, err := tls.X509KeyPair(chain, key)
	if err = cmp.Or(chainErr, keyErr, err); err == nil && f.current.Load() != nil {
		err = checkRenewal(chain, &cert)
	}
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	f.current.Store(&cert)
	return nil
}

// checkRenewal finds what crypto/tls lets pass: it skips a block that is cut short, and reads no date.
func checkRenewal(chain []byte, cert *tls.Certificate) error {
	if begun := bytes.Count(chain, []byte("-----BEGIN CERTIFICATE-----")); begun > len(cert.Certificate) {
		return fmt.Errorf("only %d of the file's %d certificates are whole", len(cert.Certificate), begun)
	}
	if end := cert.Leaf.NotAfter; time.Now().After(end) {
		return fmt.Errorf("the certificate expired at %s", end.Format(time.RFC3339))
	}
	return nil
}

// config returns nil if no certificate was given.
func (f *tlsFlags) config() (*tls.Config, error) {
	if f.certFile == "" && f.keyFile == "" {
		return nil, nil
	}
	if f.certFile == "" || f.keyFile == "" {
		return nil, errors.New("HTTPS needs both tls-cert and tls-key")
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.current.Load(), nil }
	return &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12}, f.load()
}

// reloadOnHangup reads the certificate again at each SIGHUP. Connections that are open stay so.
func (f *tlsFlags) reloadOnHangup(ctx context.Context, log *slog.Logger) {
	command.OnHangup(ctx, func() {
		if f.certFile == "" {
			log.Info("SIGHUP: there is no certificate to read again")
		} else if err := f.load(); err != nil {
			log.Error("SIGHUP: the old certificate stays in use", "cause", err)
		} else {
			log.Info("SIGHUP: the certificate was read again", "expires", f.current.Load().Leaf.NotAfter)
		}
	})
}

// listen listens on address, with TLS if a certificate is given.
func (f *tlsFlags) listen(address string) (net.Listener, error) {
	secure, err := f.config()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil || secure == nil {
		return listener, err
	}
	return tls.NewListener(listener, secure), nil
}

func addProxyFlag(cmd *cobra.Command, proxies *[]string) {
	cmd.Flags().StringArrayVar(proxies, "tls-proxy", nil, "the IP `address` or prefix of a proxy that ends TLS in front of this node (repeatable)")
}

func parseProxies(list []string) (direct.Proxies, error) {
	proxies, err := direct.ParseProxies(list)
	if err != nil {
		return nil, fmt.Errorf("--tls-proxy: %w", err)
	}
	return proxies, nil
}
