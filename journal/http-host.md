# Which names the HTTP listener answers to
Area: operation

## The problem

With `Host: page.example.test:7180`, the paths `/`, `/status`, `/fleet` and `/debug/pprof/heap` all returned 200. The listener is on
by default, on laptops too, and the manual treats loopback as private. A web page whose DNS name is rebound to 127.0.0.1 is the
same origin as the listener. It could read the cluster ID, the keys and the topology, and start CPU profiles. No browser was tried.

## Options

| Option | Verdict |
|---|---|
| Check `Host` only on a loopback listener | Rejected. The same page reaches a listener on a private network through the operator's browser. |
| Check `Origin` | Rejected. A same-origin GET has none. |
| Exempt `/metrics`, so that no scraper breaks | Rejected. It would leave one path to be reviewed for every new label. |
| Accept IP addresses, names without a dot, the hosts of the node's own settings, and `http_hosts` | Chosen. An IP address cannot be rebound, and no public site has a name without a dot. My first version allowed only `localhost` among those, which would have broken the documented scrape targets such as `voter-1:7180`. A scraper that uses another name gets an error that names the setting. |

The `Host` check does not cover profiles. Any page can embed `http://127.0.0.1:7180/debug/pprof/profile` as an image, and any local
user can request one. So they need `http_profiles`, and a request that the browser marks as coming from another site is refused.
