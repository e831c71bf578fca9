package node

import (
	"fmt"
	"net"
	"os"
)

// reportStart tells systemd, as sd_notify does, that the node has passed everything that can end its start.
// Until then "systemctl restart" waits, and fails if the process exits, and "systemctl reload" sends no SIGHUP.
// A node that waits for its storage or for peers has started, because a restart cannot help it.
func (p *process) reportStart() {
	address := os.Getenv("NOTIFY_SOCKET")
	if address == "" {
		return
	}
	conn, err := net.Dial("unixgram", address)
	if err == nil {
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "READY=1\nMAINPID=%d", os.Getpid())
	}
	if err != nil {
		p.logger.Warn("cannot report the start to NOTIFY_SOCKET", "error", err)
	}
}
