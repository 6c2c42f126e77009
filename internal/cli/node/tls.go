package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/direct"
)

// publicTLS reads --tls-cert and --tls-key. It returns nil if they were not given.
func publicTLS(certFile, keyFile string) (*tls.Config, error) {
	if certFile == "" && keyFile == "" {
		return nil, nil
	}
	if certFile == "" || keyFile == "" {
		return nil, errors.New("HTTPS needs both tls-cert and tls-key")
	}
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12}, nil
}

// listenPublic listens on address, with TLS if a certificate is given.
func listenPublic(address, certFile, keyFile string) (net.Listener, error) {
	secure, err := publicTLS(certFile, keyFile)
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
