// Everything from the servers goes in as textContent, so no name can become markup.
const POINTS = 120;
const history = { throughput: [], saves: [], lockWaits: [] };
const byId = (id) => document.getElementById(id);
const whole = (number) => Math.round(number).toLocaleString("en");
const millis = (ms) => `${ms.toLocaleString("en", { maximumSignificantDigits: 2 })} ms`;
const mebibytes = (bytes) => whole(bytes / 2 ** 20);

/** Replaces a table's rows. A cell is its text, or its text and its class. */
function fill(id, rows) {
  const body = byId(id);
  body.replaceChildren();
  for (const cells of rows) {
    const row = body.insertRow();
    for (const cell of cells) {
      const [textContent, className = ""] = [cell].flat();
      Object.assign(row.insertCell(), { textContent, className });
    }
  }
}

function serverRow({ stripe, address, status }) {
  if (!status) {
    return [stripe, address, ["down", "bad"], "", "", "", "", ""];
  }
  const { role, view, contents, log, warnings } = status;
  const store = `${mebibytes(contents.storeBytes)} of ${mebibytes(contents.capacityBytes)} MiB`;
  return [
    stripe,
    address,
    [role, { active: "good", mirror: "" }[role] ?? "bad"],
    ...[view, whole(contents.nodes), whole(contents.objects), store].map((text) => [text, "n"]),
    [...(log.catchUp ? [`Catching up: ${log.catchUp}.`] : []), ...warnings].join(" "),
  ];
}

/** Estimates a percentile in milliseconds, as Prometheus does, or gives null for no events. */
function percentile(counts, bounds, fraction) {
  let rank = fraction * counts.reduce((sum, count) => sum + count);
  for (const [i, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const low = bounds[i - 1] ?? 0;
      return 1000 * (low + ((bounds[i] ?? low) - low) * (rank / count));
    }
    rank -= count;
  }
  return null;
}

/** Adds a pair of values to a chart. A null leaves a gap. */
function plot(id, pair, format) {
  const points = (history[id] = [...history[id], pair].slice(-POINTS));
  const top = Math.max(0, ...points.flat());
  const chart = byId(id);
  pair.forEach((latest, line) => {
    chart.querySelectorAll("b")[line].textContent = latest === null ? "–" : format(latest);
    const steps = points.map((point, i) => {
      const pen = (points[i - 1]?.[line] ?? null) === null ? "M" : "L";
      const y = 39 - (38 * point[line]) / (top || 1);
      return point[line] === null ? "" : `${pen}${POINTS - points.length + i} ${y}h0`;
    });
    chart.querySelectorAll("path")[line].setAttribute("d", steps.join(""));
  });
  chart.querySelector("small").textContent = `The last two minutes, from 0 to ${format(top)}`;
}

function plotChanges(before, now) {
  // Totals belong to one process, so they can be compared only within a view.
  const pairs = now.actives
    .map((active, stripe) => [before?.actives[stripe], active])
    .filter(([then, active]) => active && then?.status.view === active.status.view);
  const growth = (total) => pairs.reduce((sum, [then, active]) => sum + total(active) - total(then), 0);
  const rate = (name) =>
    (1000 * growth((active) => active.status.counters[name])) / (now.atMillis - before.atMillis);
  plot("throughput", pairs.length ? [rate("batches"), rate("grants")] : [null, null], whole);
  for (const id of ["saves", "lockWaits"]) {
    const counts = pairs[0]?.[1][id].counts.map((n, i) => growth((active) => active[id].counts[i])) ?? [0];
    plot(id, [0.5, 0.99].map((fraction) => percentile(counts, now.bounds, fraction)), millis);
  }
}

function summarize(textContent, className) {
  Object.assign(byId("summary"), { textContent, className });
}

function show({ servers, actives, hotLocks }) {
  const stopped = [...actives.keys()].filter((stripe) => !actives[stripe]);
  if (stopped.length === actives.length) {
    summarize("No server is active, so the heap is not serving", "bad");
  } else if (stopped.length) {
    summarize(`No server of stripe ${stopped.join(", ")} is active, so calls that need it wait`, "bad");
  } else {
    const mirrors = actives.reduce((sum, active) => sum + active.mirrorsInStep, 0);
    const text = `Serving, with ${mirrors} ${mirrors === 1 ? "mirror" : "mirrors"} in step`;
    summarize(text, mirrors === servers.length - actives.length ? "good" : "bad");
  }
  fill("servers", servers.map(serverRow));
  const lockRow = ({ id, owner, handOffsPerSecond, meanWaitMillis }) =>
    [id, owner, [whole(handOffsPerSecond), "n"], [millis(meanWaitMillis), "n"]];
  fill("locks", hotLocks.slice(0, 10).map(lockRow));
  byId("locksNote").textContent = hotLocks.length
    ? "oneheap hot-locks names the sections that move them, and oneheap locks who holds them."
    : "No lock has lately moved between nodes.";
}

let before = null;
while (true) {
  const second = new Promise((resolve) => setTimeout(resolve, 1000));
  const now = await fetch("console.json", { signal: AbortSignal.timeout(5000) })
    .then((response) => response.json())
    .catch(() => null);
  document.querySelector("main").classList.toggle("stale", !now);
  if (now) {
    show(now);
    plotChanges(before, now);
  } else {
    summarize("This server does not answer. Trying again; the others have the same page", "bad");
  }
  before = now;
  await second;
}
