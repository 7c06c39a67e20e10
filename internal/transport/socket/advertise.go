package socket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// ErrNoHost means that an address has a wildcard in place of its host.
var ErrNoHost = errors.New("other nodes cannot dial a wildcard")

// ResolveAdvertiseAddress returns the host:port that other nodes dial. A configured host alone
// takes the listener's port, and an empty value selects the listener's address.
func ResolveAdvertiseAddress(configured string, listener net.Addr) (string, error) {
	address := cmp.Or(configured, listener.String())
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
		_, port, _ = net.SplitHostPort(listener.String())
	}
	ip := net.ParseIP(host)
	if host == "" || ip != nil && ip.IsUnspecified() {
		return "", fmt.Errorf("invalid advertise address %q: %w; expected this machine's HOST:PORT", address, ErrNoHost)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || ip == nil && strings.ContainsAny(host, ":/ ") {
		return "", fmt.Errorf("invalid advertise address %q: expected HOST:PORT", address)
	}
	return net.JoinHostPort(host, port), nil
}

// GuessAdvertiseAddress returns the listener's port on the interface that leads to the first of the host:port peers
// that has a route. It sends no packet to them. isBehindNAT means that the result is private, and the peer is not.
func GuessAdvertiseAddress(ctx context.Context, listener net.Addr, peers []string) (address string, isBehindNAT bool, err error) {
	getIP := func(end net.Addr) netip.Addr { return end.(*net.UDPAddr).AddrPort().Addr().Unmap() }
	failures := []error{errors.New("no route to a scheduler")}
	for _, peer := range peers {
		connection, err := new(net.Dialer).DialContext(ctx, "udp", peer)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		_ = connection.Close()
		local, remote := getIP(connection.LocalAddr()), getIP(connection.RemoteAddr())
		address, err = ResolveAdvertiseAddress(local.String(), listener)
		return address, isPrivate(local) && !isPrivate(remote), err
	}
	return "", false, errors.Join(failures...)
}

// carrierNATPrefix is the shared address space of RFC 6598.
var carrierNATPrefix = netip.MustParsePrefix("100.64.0.0/10")

func isPrivate(ip netip.Addr) bool {
	return !ip.IsGlobalUnicast() || ip.IsPrivate() || carrierNATPrefix.Contains(ip)
}
