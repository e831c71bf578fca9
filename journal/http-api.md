# An HTTP API beside the etcd gateway
Area: clients

## The problem

In a trial from Node.js, an etcd watch delivered 0 of 20,000 appended events. Twenty workers that claimed by compare-and-swap had 1,063 conflicts for 100 jobs. A browser got 403, and the bridge for a dashboard had no authentication.

## Options

| Option | Result |
|---|---|
| New gRPC methods behind the gateway | They get its limits with no code, but bodies are base64, and its streams are not server-sent events. |
| WebSocket | Each program writes its own resumption. An `EventSource` sends the last ID by itself. |
| A bridge process on the Go client | All logic is shared, but callers lose their own grants and writer names. |
| **Handlers on the gateway's connections, which call the service** | Chosen. The packages `jobqueue`, `cursor` and `jsonform` hold what they share with the Go client and the command line. |

## What an `EventSource` needs

- It gives up at any status but 200, and reconnects after any end of a stream. So a temporary error is a stream with one `failure` event, and a permanent one is a status.
- A node confirms a watch before it asks the voters for a range that it lacks. With the headers sent then, an expired cursor would reconnect for ever. A resumed stream therefore sends them with its first event, or after 500 ms.
- A new stream starts with a `progress` event. Otherwise a break before the first event would resume at a later "now".

## Origins

CORS headers alone protect nothing on a loopback listener, because a browser sends a simple `POST` before it checks them. The node refuses the request itself.
The test in Chromium sends such a request from a page that is not listed, and checks that it has no effect. Wildcards are refused, and the check of the host name still stops a rebound name.

Browsers with client certificates were not tested. The manual sends remote browsers through a proxy. Tokens that expire and are limited to prefixes were not built.
