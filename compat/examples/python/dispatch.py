"""Watches a prefix, claims a job and holds a lock with etcd3gw, which uses etcd's JSON API.

Usage: dispatch.py HOST:PORT
"""

import sys

from etcd3gw.client import Etcd3Client


def main(endpoint: str) -> None:
    host, port = endpoint.rsplit(":", 1)
    client = Etcd3Client(host=host, port=int(port), api_path="/v3/")

    client.put("truck/7/route", "north")
    revision = client.get("truck/7/route", metadata=True)[0][1]["mod_revision"]
    events, cancel = client.watch_prefix("truck/7/", start_revision=revision)
    changed = next(events)["kv"]
    print("watched", changed["key"].decode(), "=", changed["value"].decode())
    cancel()

    print("claimed:", client.create("claim/17", "truck-7"), client.create("claim/17", "truck-8"))

    with client.lock("dock/3", ttl=60) as lock:
        print("locked:", lock.is_acquired(), "renewed:", lock.refresh())


if __name__ == "__main__":
    main(sys.argv[1])
