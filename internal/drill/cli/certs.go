package cli

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
)

func init() { register(certsCommand) }

const drillCertificateLife = 30 * 24 * time.Hour

func certsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "certs DIR HOST...", Short: "Make a TLS certificate for a drill on separate machines", Args: cobra.MinimumNArgs(2),
		Long: `Make one self-signed certificate for all the hosts, by name or IP address, in a new
directory. It lasts 30 days. Copy the directory to every machine, give nodes
--tls-cert DIR/cert.pem --tls-key DIR/key.pem, and set SSL_CERT_FILE=DIR/cert.pem
for every command. All machines share its key, so use it only for a drill.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := writeCertificate(args[0], args[1:]); err != nil {
				return fmt.Errorf("making a certificate in the new directory %s: %w", args[0], err)
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "Wrote cert.pem and key.pem in %s.\n", args[0])
			return err
		},
	}
}

func writeCertificate(dir string, hosts []string) error {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "cadastre drill"},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(drillCertificateLife),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "cert.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
