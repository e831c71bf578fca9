// Uses peerlog through the etcd3 package: node dispatch.js HOST:PORT
import { once } from "node:events";
import { InterceptingCall } from "@grpc/grpc-js";
import etcd3 from "etcd3";

const client = new etcd3.Etcd3({ hosts: process.argv[2] });

// Returns call options that add the request-id metadata.
function withRequestID(id) {
  const start = (metadata, listener, next) => {
    metadata.set("request-id", id);
    next(metadata, listener);
  };
  return { interceptors: [(options, nextCall) => new InterceptingCall(nextCall(options), { start })] };
}

// Follow a truck's prefix and assign it a route.
const watcher = await client.watch().prefix("truck/7/").create();
const nextPut = once(watcher, "put");
await client.put("truck/7/route").value("north");
const [change] = await nextPut;
console.log(`watched ${change.key} = ${change.value}`);
await watcher.cancel();

// Claim a job. A retry with the same request ID returns the first result.
for (const attempt of [1, 2]) {
  const claim = await client.kv.txn(
    {
      compare: [{ key: Buffer.from("job/17"), target: "Version", result: "Equal", version: 0 }],
      success: [{ request_put: { key: Buffer.from("job/17"), value: Buffer.from("truck/7") } }],
    },
    withRequestID("claim-job-17"),
  );
  console.log(`claim ${attempt}: succeeded=${claim.succeeded} revision=${claim.header.revision}`);
}

// Announce presence for as long as a lease lives.
const lease = client.lease(10);
await lease.put("presence/7").value("online");
console.log(`presence: ${await client.get("presence/7").string()}`);
await lease.revoke();
console.log(`presence: ${await client.get("presence/7").string()}`);

client.close();
