package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/web"
)

func webCommand() *cobra.Command {
	var trustFile, listen, out string
	cmd := &cobra.Command{
		Use:   "web --trust FILE (--listen ADDRESS | --out DIR)",
		Short: "Serve the members' page, or write it as static files",
		Long: `Serve the members' page, or write it as static files for any web server.

The page is this client, running in the browser, which asks the registry itself and
checks every proof. Whoever serves the page could steal the keys that are used in it,
so never serve it from a replica's machine, and give it a host name of its own.

Browsers run it only from localhost or over HTTPS. For other machines, put a proxy
with TLS before --listen, or use --out. The registry's nodes then need HTTPS too.`,
		Args:    cobra.NoArgs,
		PreRunE: flagset.RefuseEmpty,
		RunE: func(cmd *cobra.Command, _ []string) error {
			chain, err := input.ReadTrust(trustFile)
			if err != nil {
				return err
			}
			site, err := web.New(chain, command.Release())
			if err != nil {
				return err
			}
			if listen != "" {
				return serveSite(cmd, site, chain.Name(), listen)
			}
			if err := site.Write(out); err != nil {
				return err
			}
			return output.Print(cmd, map[string]any{"dir": out, "build": site.Build(), "worker_policy": site.WorkerPolicy}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote the page of %s to %s.\nBuild: %s\nHave its server send these headers, which no file can set:\n", chain.Name(), out, site.Build())
				fmt.Fprintf(w, "  with every file  Cache-Control: no-cache\n  with every file  X-Frame-Options: DENY\n  with worker.js   Content-Security-Policy: %s\n", site.WorkerPolicy)
			})
		},
	}
	flagset.AddTrust(cmd, &trustFile)
	cmd.Flags().StringVar(&listen, "listen", "", "serve it at this `host:port`, such as localhost:8080")
	cmd.Flags().StringVar(&out, "out", "", "write it to this `directory`")
	flagset.AddConfig(cmd)
	cmd.MarkFlagsOneRequired("listen", "out")
	cmd.MarkFlagsMutuallyExclusive("listen", "out")
	return cmd
}

func serveSite(cmd *cobra.Command, site *web.Site, registry, address string) error {
	ln, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", address)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer ln.Close()
	command.OnHangup(cmd.Context(), func() {})
	at := ln.Addr().(*net.TCPAddr)
	url := fmt.Sprintf("http://%s/", at)
	if at.IP.Equal(net.IPv4(127, 0, 0, 1)) || at.IP.Equal(net.IPv6loopback) || at.IP.IsUnspecified() { // A passkey belongs to a name.
		url = fmt.Sprintf("http://localhost:%d/", at.Port)
	}
	err = output.Print(cmd, map[string]any{"url": url, "build": site.Build()}, func(w io.Writer) {
		fmt.Fprintf(w, "The page of %s is at %s\nBuild: %s\n", registry, url, site.Build())
	})
	if err != nil {
		return err
	}
	server := &http.Server{Handler: site.Handler(), ReadTimeout: 30 * time.Second, WriteTimeout: 10 * time.Minute, MaxHeaderBytes: 16 << 10}
	defer context.AfterFunc(cmd.Context(), func() { _ = server.Close() })() // no request has any effect
	if err := server.Serve(ln); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
