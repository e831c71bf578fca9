// Uses the HTTP API with no package: node http_api.mjs HOST:PORT
const baseUrl = `http://${process.argv[2]}/v1/`;

async function postJson(path, body) {
  const response = await fetch(baseUrl + path, { method: "POST", body: JSON.stringify(body) });
  if (response.status === 204) return null; // no job
  const result = await response.json();
  if (!response.ok) throw Object.assign(new Error(result.error), result);
  return result;
}

// Yields the events of a query. A browser has EventSource for this, which also reconnects.
async function* readEvents(query) {
  const response = await fetch(`${baseUrl}events?${new URLSearchParams(query)}`);
  if (!response.ok) throw new Error((await response.json()).error);
  let buffered = "";
  for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
    const lines = (buffered + text).split("\n");
    buffered = lines.pop();
    for (const line of lines.filter((line) => line.startsWith("data: "))) {
      const message = JSON.parse(line.slice("data: ".length));
      if (message.error) throw new Error(message.error);
      if (message.type !== "progress") yield message;
    }
  }
}

// A repeated request ID appends once.
for (const job of ["41", "41", "42"]) {
  const result = await postJson("append", { key: "truck/7/done", value: job, request_id: `done-${job}` });
  console.log(`appended ${job}: replay=${result.is_replay ?? false}`);
}

// Each connection reads one event, and the next continues from its cursor.
let start = { from_oldest: true };
for (let connection = 1; connection <= 2; connection++) {
  for await (const event of readEvents({ match: "truck/*/done", ...start })) {
    console.log(`event ${event.value}`);
    await postJson("put", { key: `jobs/${event.value}`, value: event.value, delay: `${connection}s` });
    start = { cursor: event.cursor };
    break;
  }
}

// Job 41 always fails, and becomes a dead letter.
const claim = { queue_prefix: "jobs/", claim_prefix: "running/", wait: "1m", max_attempts: 2, dead_letter: "dead/" };
const outcomes = [];
while (outcomes.length < 3) {
  const job = await postJson("claim", claim);
  outcomes.push(`job ${job.value}: attempt ${job.attempt}`);
  if (job.value === "41") {
    await postJson("retry", { guard: job.guard });
  } else {
    await postJson("complete", { guard: job.guard, then: [{ op: "append", key: "invoice", value: job.value }] });
  }
}
console.log(outcomes.sort().join("\n"));
console.log(`next job: ${await postJson("claim", { ...claim, wait: "0s" })}`);
for await (const event of readEvents({ prefix: "dead/", from_oldest: true })) {
  console.log(`dead letter: ${event.key}`);
  break;
}
