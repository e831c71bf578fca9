package netcheck

import (
	"errors"
	"net"
	"net/http"
	"slices"
	"syscall"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/proxydial"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/network/wsconn"
)

const (
	adviceNoQuorum = "This machine's network works. Run `peerlog status` where the voters are."
	adviceSeeds    = "If the node has moved or was replaced, update [[seeds]] with `peerlog member update-seeds`."
	adviceOnly443  = "If only port 443 is open, give a relay a wss:// address and add it to [[seeds]]."
)

// ListAdvice returns each relevant advice once. While this machine reaches one node of the cluster, the failures of
// its paths to the others are not the problem.
func (r *Report) ListAdvice() (advice []string) {
	reachesNode := slices.ContainsFunc(r.Paths, func(path Path) bool {
		return path.IsUsable && path.Role != membership.RoleLeaf
	})
	for _, path := range r.Paths {
		isRelevant := path.IsLocal() || !reachesNode || !r.IsReachable && path.IsUsable
		if isRelevant && path.Advice != "" && !slices.Contains(advice, path.Advice) {
			advice = append(advice, path.Advice)
		}
	}
	return advice
}

func describeFailure(check transport.AddressCheck) string {
	stepNames := map[transport.CheckStep]string{
		transport.StepConnect:   "cannot connect",
		transport.StepHandshake: "no handshake",
		transport.StepAdmission: "not admitted",
	}
	return stepNames[check.FailedStep] + ": " + transport.DescribeCause(check.Err)
}

func (m Member) selectAdvice(path *Path, check transport.AddressCheck) string {
	switch err := check.Err; {
	case path.IsLocal() && check.FailedStep == transport.StepConnect:
		return "The leaf does not run on this machine, has relay_only, or has another key than [nodes] names."
	case check.FailedStep == transport.StepConnect:
		return m.selectConnectAdvice(err)
	case errors.Is(err, transport.ErrWrongKey):
		return adviceSeeds
	case errors.Is(err, transport.ErrWrongCluster):
		return "Check cluster_id. It changes at a restore, and after `peerlog recover` a running member adopts the new one."
	case errors.Is(err, transport.ErrRemoved):
		return "This key was removed or replaced. If a rotation was interrupted, repeat `peerlog key rotate`."
	case errors.Is(err, transport.ErrNotMember):
		return "Check key_file, or add the member with `peerlog join` or `peerlog member add`."
	case errors.Is(err, transport.ErrVersion):
		return "Upgrade the older of this program and that node."
	case errors.Is(err, transport.ErrBusy):
		return "The node is busy with handshakes. Try again."
	case membership.IsWebSocketAddress(path.Address) || path.IsLocal():
		return "The node is paused or overloaded, or the link is too slow for a handshake."
	default:
		return "Something else answers there, or the node is paused. Behind a load balancer that expects TLS, " +
			"it needs a wss:// address. On a network that intercepts connections, set dial_proxy."
	}
}

func (m Member) selectConnectAdvice(err error) string {
	proxyRefusal, isProxyRefusal := errors.AsType[*proxydial.StatusError](err)
	switch {
	case isProxyRefusal && (proxyRefusal.StatusCode == http.StatusProxyAuthRequired ||
		proxyRefusal.StatusCode == http.StatusUnauthorized):
		return "Put the proxy's user and password into dial_proxy, as in http://user:password@host:port."
	case isProxyRefusal && proxyRefusal.StatusCode == http.StatusForbidden:
		return "The proxy forbids this host or port. " + adviceOnly443
	case isProxyRefusal:
		return "The proxy cannot reach the node. " + adviceSeeds
	case errors.As(err, new(*proxydial.UnreachableError)):
		return "The proxy is unreachable. Check dial_proxy, or HTTPS_PROXY if that is not set."
	case errors.As(err, new(*wsconn.StatusError)):
		return "The load balancer must pass WebSocket upgrades of this path to the node's listen_address."
	case errors.As(err, new(*net.DNSError)):
		return "The name does not resolve. Check this machine's DNS, or set dial_proxy to a proxy that resolves it."
	case errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EHOSTUNREACH):
		return "This machine has no route there. Bring its link up, or set dial_proxy if only a proxy leads out."
	case errors.Is(err, syscall.ECONNREFUSED):
		return "The node is down, or a firewall rejects the port. " + adviceSeeds
	case m.config.DialProxy != "":
		return "Nothing answers through dial_proxy. " + adviceOnly443
	default:
		return "The link is down, or a firewall drops the packets. If the network has a proxy, set dial_proxy. " +
			adviceOnly443
	}
}
