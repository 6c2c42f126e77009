package main

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
)

// inConfigFile moves a node's flags into a file for --config, with paths relative to it.
func (c *cluster) inConfigFile(n *node, flags []string) []string {
	text := bytes.NewBufferString("# written at each start")
	for _, word := range flags {
		if name, is := strings.CutPrefix(word, "--"); is {
			fmt.Fprint(text, "\n", name)
		} else {
			fmt.Fprint(text, " ", strings.Replace(word, c.dir, "..", 1))
		}
	}
	file := c.path("settings", n.name)
	must(os.WriteFile(file, text.Bytes(), 0o644))
	return []string{"--config", file}
}

// makeCertificates makes two that everybody believes. The nodes start with the first.
func (c *cluster) makeCertificates() {
	var both []byte
	for i := range 2 {
		name := c.path(fmt.Sprint("tls", i))
		sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", fmt.Sprint("/CN=trial", i), "-addext", "subjectAltName=IP:"+c.host, "-keyout", name+".key", "-out", name+".pem")
		text, err := os.ReadFile(name + ".pem")
		must(err)
		both = append(both, text...)
	}
	must(os.WriteFile(c.path("roots.pem"), both, 0o644))
	os.Setenv("SSL_CERT_FILE", c.path("roots.pem"))
	c.putCertificate(0, 0)
}

// putCertificate gives the nodes one of the certificates, and one of the keys. It returns the certificate.
func (c *cluster) putCertificate(certificate, key int) []byte {
	var text []byte
	for _, files := range [][2]string{{fmt.Sprint("tls", key, ".key"), "tls.key"}, {fmt.Sprint("tls", certificate, ".pem"), "tls.pem"}} {
		var err error
		text, err = os.ReadFile(c.path(files[0]))
		must(err)
		must(os.WriteFile(c.path(files[1]), text, 0o600))
	}
	block, _ := pem.Decode(text)
	return block.Bytes
}

// A handshake is the certificate that a port presented after a SIGHUP, and the last good one that it had been given.
type handshake struct {
	Name, Why   string
	Want, Shown []byte
}

// shakeHands gives each port 5 s to present the certificate.
func (l *load) shakeHands(want []byte) {
	each(l.c.every(), func(n *node) {
		for _, addr := range []string{n.addr, n.rdap} {
			if !n.tls || addr == "" {
				continue
			}
			h := &handshake{Name: n.name + " at " + addr, Want: want}
			for start := time.Now(); !bytes.Equal(h.Shown, want) && time.Since(start) < 5*time.Second; wait(.05) {
				conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", addr, nil)
				if h.Why = fmt.Sprint(err); err == nil {
					h.Shown = conn.ConnectionState().PeerCertificates[0].Raw
					conn.Close()
				}
			}
			add(l.record, &l.Handshakes, h)
		}
	})
}

func (c *checker) checkHandshake(h *handshake) {
	if !bytes.Equal(h.Shown, h.Want) {
		c.violate("SIGHUP", "wrong-certificate", "%s (%s)", h.Name, h.Why)
	}
}
