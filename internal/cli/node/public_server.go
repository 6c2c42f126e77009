package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/rdap"
	"meridian.example/cadastre/internal/node/server/whois"
)

// publicFlags say how a replica or a follower serves readers.
type publicFlags struct {
	listen, rdap, rdapPath, whois string
	metrics                       string
	secure                        tlsFlags
	proxies                       []string
	limits                        map[string]string
	// irr is set by a follower.
	irr whois.Dialect
}

func (f *publicFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "", "`address` of the public API")
	flags.StringToStringVar(&f.limits, "limit", nil, "change one of the public API's limits, as `NAME=VALUE` (repeatable; see docs/api.md)")
	flags.StringVar(&f.rdap, "rdap", "", "`address` of the RDAP service")
	flags.StringVar(&f.rdapPath, "rdap-path", "", "the `path` under which RDAP is published, such as /registry")
	flags.StringVar(&f.whois, "whois", "", "`address` of the WHOIS service")
	// --metrics-listen lets Prometheus scrape without an operator's key. It is off because whoever
	// reaches it can read the metrics. Turn it on at an address that only the monitoring can reach.
	flags.StringVar(&f.metrics, "metrics-listen", "", "`address` at which to serve Prometheus metrics without authentication")
	f.secure.add(cmd)
	addProxyFlag(cmd, &f.proxies)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

func (f *publicFlags) config() (cfg server.Config, err error) {
	if f.rdapPath = strings.TrimSuffix(f.rdapPath, "/"); f.rdapPath != "" {
		if err := rdap.CheckRoot(f.rdapPath); err != nil {
			return cfg, fmt.Errorf("--rdap-path: %w", err)
		}
	}
	if cfg.Limits, err = parseLimits(f.limits); err != nil {
		return cfg, err
	}
	if cfg.Proxies, err = parseProxies(f.proxies); err != nil {
		return cfg, err
	}
	cfg.TLS, err = f.secure.config()
	return cfg, err
}

func (f *publicFlags) open(ports *listeners, log *slog.Logger) (api net.Listener, frontends []server.Frontend) {
	api = ports.listen("listen", f.listen)
	if ln := ports.listen("rdap", f.rdap); ln != nil {
		frontends = append(frontends, rdap.Frontend(ln, f.rdapPath))
	}
	if ln := ports.listen("whois", f.whois); ln != nil {
		frontends = append(frontends, whois.Frontend(ln, log, f.irr))
	}
	return api, frontends
}

// listeners opens a node's ports, and gathers the failures.
type listeners struct {
	patience time.Time
	faults   error
}

func newListeners() *listeners { return &listeners{patience: time.Now().Add(5 * time.Second)} }

func (p *listeners) listen(flag, address string) net.Listener {
	if address == "" {
		return nil
	}
	l, err := net.Listen("tcp", address)
	// A large process that was just killed keeps its ports until its memory is freed.
	for errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(p.patience) {
		time.Sleep(20 * time.Millisecond)
		l, err = net.Listen("tcp", address)
	}
	if err != nil {
		p.faults = errors.Join(p.faults, fmt.Errorf("--%s: %w", flag, err))
	}
	return l
}

func expectLargeState() {
	memory.Serving()
	memory.Expect(8 << 30)
	memory.Starting()
}
