package direct

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// ErrPlain means that a call was not made, or not answered, because it would
// have shown documents to the network.
var ErrPlain = errors.New("personal data and evidence may not cross a network in plain HTTP")

// ErrPlainCall is a server's refusal of such a call.
var ErrPlainCall = fmt.Errorf("%w: use an https:// URL. The server needs --tls-cert, or --tls-proxy if a proxy ends TLS for it", ErrPlain)

// CarriesDocuments reports whether a call to an archive or a mirror can carry
// documents or an incident's letters, in either direction. A node's URL may have a path of its own before it.
func CarriesDocuments(path string) bool {
	return strings.Contains(path, "/archive/documents") || strings.HasSuffix(path, "/add-documents") || strings.Contains(path, "/mailbox/")
}

// hostOf returns the IP address in host:port, or an invalid one.
func hostOf(address string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address)
	return parsed.Addr().Unmap().WithZone("")
}

// IsLoopbackHost reports whether a host, as written, can only mean this machine.
func IsLoopbackHost(host string) bool {
	ip, _ := netip.ParseAddr(host) // a name is no loopback address
	return host == "localhost" || ip.IsLoopback()
}

func exposed(address string) error {
	return fmt.Errorf("%w, and %s is not this machine: use an https:// URL", ErrPlain, address)
}

// DialLoopback returns the connection that dial makes to address, if it stays on
// this machine. A name can resolve to anything, so the connection decides.
func DialLoopback(address string, dial func() (net.Conn, error)) (net.Conn, error) {
	if host := hostOf(address); host.IsValid() && !host.IsLoopback() && !host.IsUnspecified() {
		return nil, exposed(address)
	}
	conn, err := dial()
	if err != nil {
		return nil, err
	}
	if !hostOf(conn.RemoteAddr().String()).IsLoopback() {
		_ = conn.Close() // nothing was written
		return nil, exposed(address)
	}
	return conn, nil
}

// CheckURL says in advance whether documents could go to a node's URL. It gives
// ErrPlain for an http URL whose host is not known to be this machine.
func CheckURL(ctx context.Context, location string) error {
	return checkURL(ctx, location, net.DefaultResolver.LookupNetIP)
}

func checkURL(ctx context.Context, location string, lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)) error {
	u, err := url.Parse(location)
	if err != nil || u.Scheme == "https" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, SlowestConnect)
	defer cancel()
	hosts, _ := lookUp(ctx, "ip", u.Hostname())
	elsewhere := func(host netip.Addr) bool { return !host.IsLoopback() && !host.Unmap().IsUnspecified() }
	if len(hosts) == 0 || slices.ContainsFunc(hosts, elsewhere) {
		return exposed(location)
	}
	return nil
}

// CheckURLs counts the URLs that fail [CheckURL], and says why.
func CheckURLs(ctx context.Context, locations []string) (exposed int, faults error) {
	for _, location := range locations {
		if err := CheckURL(ctx, location); err != nil {
			exposed++
			faults = errors.Join(faults, err)
		}
	}
	return exposed, faults
}

// Proxies are the addresses of the proxies that end TLS in front of a server.
type Proxies []netip.Prefix

// ParseProxies reads IP addresses and prefixes.
func ParseProxies(list []string) (proxies Proxies, err error) {
	for _, text := range list {
		prefix, err := netip.ParsePrefix(text)
		if host, notHost := netip.ParseAddr(text); notHost == nil {
			prefix, err = host.Unmap().Prefix(host.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%.80q is not an IP address or prefix: give the address from which the proxy connects", text)
		}
		proxies = append(proxies, prefix)
	}
	return proxies, nil
}

// Has reports whether a connection from host:port is from one of the proxies.
func (p Proxies) Has(remote string) bool {
	host := hostOf(remote)
	return slices.ContainsFunc(p, func(proxy netip.Prefix) bool { return proxy.Contains(host) })
}

// Allow reports whether documents may travel in a request from host:port. header returns all the values of one of its headers.
func (p Proxies) Allow(remote string, isTLS bool, header func(name string) []string) bool {
	return isTLS || p.isNear(hostOf(remote)) && !p.forwardedPlain(header)
}

func (p Proxies) isNear(host netip.Addr) bool {
	return host.IsLoopback() || slices.ContainsFunc(p, func(proxy netip.Prefix) bool { return proxy.Contains(host) })
}

// forwardedPlain reports whether a proxy says that the request came to it from afar, in plain HTTP. Anybody can
// send these headers, so they only ever deny. A proxy that sends none cannot be told from a caller on this machine.
func (p Proxies) forwardedPlain(header func(string) []string) bool {
	if !slices.Contains(listIn(header, "X-Forwarded-Proto"), "http") {
		return false
	}
	return !p.isNear(lastHop(header)) // what is no address is not near
}

// Caller is the address for which one of the proxies says that it sends a request, or else that of remote itself. A proxy that adds no
// X-Forwarded-For lets its callers claim any. So use it only to divide what one of them could otherwise take whole.
func (p Proxies) Caller(remote string, header func(name string) []string) netip.Addr {
	if hop := lastHop(header); hop.IsValid() && p.isNear(hostOf(remote)) {
		return hop
	}
	return hostOf(remote)
}

// lastHop is the one that the nearest proxy added. It is zero if there is none.
func lastHop(header func(string) []string) (hop netip.Addr) {
	if hops := listIn(header, "X-Forwarded-For"); len(hops) > 0 {
		hop, _ = netip.ParseAddr(hops[len(hops)-1])
	}
	return hop.Unmap().WithZone("")
}

func listIn(header func(string) []string, name string) []string {
	return strings.Fields(strings.ReplaceAll(strings.ToLower(strings.Join(header(name), " ")), ",", " "))
}

// Guard refuses the calls to next that would show documents to the network.
func (p Proxies) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if CarriesDocuments(r.URL.Path) && !p.Allow(r.RemoteAddr, r.TLS != nil, r.Header.Values) {
			http.Error(w, ErrPlainCall.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
