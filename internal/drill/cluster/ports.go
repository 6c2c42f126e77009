package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// portRange lies outside the ports that the system hands to outgoing connections.
// One of those could otherwise take a node's port while the node is down.
func portRange() (lowest, highest int) {
	first, last := 32768, 65535
	if setting, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(setting), &first, &last)
	}
	lowest = 10000
	if 65535-last > max(first-lowest, 5000) {
		return last + 1, 65535
	}
	return lowest, max(first-1, lowest+5000)
}

type addresses []string

func (a *addresses) take() string {
	first := (*a)[0]
	*a = (*a)[1:]
	return first
}

// blockSize is how many ports are claimed together. This process listens on the
// first for as long as it lives, so that no other takes the rest before they are used.
const blockSize = 32

var claims sync.Map // keeps those listeners from being collected

// FreePorts returns n loopback addresses that nothing listens on.
func FreePorts(n int) ([]string, error) {
	lowest, highest := portRange()
	var free []string
	for _, block := range rand.Perm((highest - lowest + 1) / blockSize) {
		free = append(free, claimBlock(lowest+block*blockSize)...)
		if len(free) >= n {
			return free[:n], nil
		}
	}
	return nil, fmt.Errorf("found only %d of %d free loopback ports", len(free), n)
}

// claimBlock returns nil if any port is in use: its cluster may have other nodes down.
func claimBlock(first int) (addresses []string) {
	for port := first; port < first+blockSize; port++ {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", port))
	}
	claim, err := net.Listen("tcp", addresses[0])
	if err != nil {
		return nil
	}
	if slices.ContainsFunc(addresses[1:], func(address string) bool { return !portFree(address) }) {
		_ = claim.Close()
		return nil
	}
	claims.Store(first, claim)
	return addresses[1:]
}

func portFree(address string) bool {
	l, err := net.Listen("tcp", address)
	return err == nil && l.Close() == nil
}

func listening(address string) bool {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	return err == nil && conn.Close() == nil
}

// Address returns the host:port of the node's URL.
func (n *Node) Address() string { return hostPort(n.URL) }

func hostPort(url string) string {
	return strings.TrimPrefix(strings.TrimPrefix(url, "https://"), "http://")
}
