"use strict";
// Draws the document of summary.py. Its strings become text nodes or title attributes, and never markup.

const POLL_MILLISECONDS = 1000;
const REQUEST_TIMEOUT_MILLISECONDS = 5000;
const PHASES = ["reading", "importing", "computing", "transfer"];
const MAX_NODE_TABLE_ROWS = 12;
const FULLEST_NODE_COUNT = 5;
const HIGH_MEMORY_FRACTION = 0.9;

// selector is "tag.class.class". A plain object among children holds attributes.
function createElement(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag || "div");
  if (classes.length) element.className = classes.join(" ");
  for (const child of children.flat(Infinity)) {
    if (child?.constructor === Object) {
      for (const [name, value] of Object.entries(child)) element.setAttribute(name, value);
    } else if (child || child === 0) element.append(child);
  }
  return element;
}

// Changes only what differs, which keeps the selection, scroll positions and open tracebacks.
function patchNode(node, target) {
  if (node.nodeName !== target.nodeName || node.id !== target.id) return node.replaceWith(target);
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== target.data) node.data = target.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (name !== "open" && !target.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of target.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  const children = [...node.childNodes];
  const targets = [...target.childNodes];
  children.slice(targets.length).forEach((child) => child.remove());
  targets.forEach((child, index) => (children[index] ? patchNode(children[index], child) : node.append(child)));
}

const formatCount = (count) => count.toLocaleString("en-US");
const formatNoun = (count, noun, plural = noun + "s") => `${formatCount(count)} ${count === 1 ? noun : plural}`;
const formatPercent = (fraction) => `${(100 * Math.min(1, fraction || 0)).toFixed(2)}%`;
const sumValues = (values) => values.reduce((total, value) => total + value, 0);

function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent && value < 100 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

function formatSeconds(seconds) {
  if (seconds < 0.9995) return `${Math.round(1000 * seconds)} ms`;
  if (seconds < 59.5) return `${seconds.toFixed(seconds < 9.95 ? 1 : 0)} s`;
  const [whole, minutes] = [Math.round(seconds), Math.round(seconds / 60)];
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return minutes < 6000 ? `${Math.floor(minutes / 60)} h ${minutes % 60} min` : `${formatCount(Math.round(minutes / 60))} h`;
}

function formatClock(summary, seconds) {
  return new Date(1000 * (summary.time - summary.elapsed_seconds + seconds)).toLocaleTimeString();
}

function renderBar(fraction, kind = "accent") {
  return createElement(".bar", createElement(`i.${kind}`, { style: `width:${formatPercent(fraction)}` }));
}

function renderMemoryBar(node) {
  const fraction = node.used_bytes / node.memory_bytes;
  return renderBar(fraction, fraction > HIGH_MEMORY_FRACTION ? "warning" : "accent");
}

function renderSource(row, fallback = "") {
  const title = `${row.path}\n${row.source}`;
  return createElement("code", { title }, createElement("span.location", row.label), row.source || fallback);
}

function renderCard(id, title, note, ...content) {
  const heading = createElement(".heading", createElement("h2", title), createElement(".muted.small", note));
  return createElement("section.card", { id }, heading, content);
}

// Each column is [heading, CSS width, renderCell, isNumber].
function renderTable(rows, columns) {
  const createCell = (tag, column, ...content) => createElement(tag + (column[3] ? ".number" : ""), content);
  return createElement(
    "table",
    createElement("tr", columns.map((column) => createCell("th", column, { style: `width:${column[1]}` }, column[0]))),
    rows.map((row) =>
      createElement(row.is_active ? "tr.active" : "tr", columns.map((column) => createCell("td", column, column[2](row)))),
    ),
  );
}

function renderOmitted(section, noun) {
  const count = section.count - section.rows.length;
  return count > 0 && createElement("p.empty.small", `and ${formatNoun(count, noun)}`);
}

function renderHeader(summary, mode) {
  const states = { running: "accent", committing: "accent", idle: "good", closed: "muted" };
  const time = new Date(1000 * summary.time);
  const notes = {
    live: `Live, ${time.toLocaleTimeString()}`,
    report: `Report of ${time.toLocaleString()}`,
    disconnected: `The client is closed or does not answer. Last update at ${time.toLocaleTimeString()}`,
  };
  const state = mode === "disconnected" ? mode : summary.state;
  return createElement(
    "header",
    createElement("h1", "reorder"),
    createElement(`span.badge.${states[state] ?? "error"}`, { id: "state" }, state),
    summary.repairing_shard_count > 0 &&
      createElement("span.badge.warning", `restoring the copies of ${formatNoun(summary.repairing_shard_count, "shard")}`),
    createElement("span.muted", notes[mode]),
  );
}

function renderTiles(summary) {
  const { totals, count, has_metrics: hasMetrics } = summary.nodes;
  const lostCount = sumValues(summary.events.map((event) => event.lost_count));
  const renderTile = (label, value, detail, bar) =>
    createElement(".card", createElement(".muted.small", label), createElement(".value.clip", value), createElement(".muted.small.clip", detail), bar);
  const remaining = summary.jobs.remaining_seconds;
  return createElement(
    ".tiles",
    renderTile("Connected for", formatSeconds(summary.elapsed_seconds), `${formatNoun(summary.launch_count, "launch", "launches")} finished`),
    renderTile("Busy executors", hasMetrics ? formatCount(totals.busy) : "–", `of ${formatCount(totals.executors)}`, renderBar(totals.busy / totals.executors)),
    renderTile("Memory, with copies", hasMetrics ? formatBytes(totals.used_bytes) : "–", `of ${formatBytes(totals.memory_bytes)}`, renderMemoryBar(totals)),
    renderTile("Read from files", formatBytes(summary.read_bytes), totals.disk_bytes ? `${formatBytes(totals.disk_bytes)} on node disks` : ""),
    renderTile("Nodes", formatCount(count), lostCount ? createElement("span.error", `${formatCount(lostCount)} lost`) : "none lost"),
    remaining != null &&
      renderTile("Wall time left", createElement(remaining < 600 ? "span.error" : "span", formatSeconds(Math.max(0, remaining))), "of the first job to end"),
  );
}

function renderWindow(summary) {
  const { rows } = summary.window;
  const note = summary.prediction_count ? `${formatNoun(summary.prediction_count, "later launch", "later launches")} predicted` : "";
  const describeOperation = (row) =>
    row.launch_count > 1 ? `${formatCount(row.launch_count)} × ${row.operation}` : row.operation;
  const describeRemaining = (row) =>
    row.remaining_seconds != null
      ? createElement("b", row.remaining_seconds < 1 ? "under 1 s" : formatSeconds(Math.round(row.remaining_seconds)).replace(".0", ""))
      : createElement(row.state === "replaying" ? "span.warning" : "span.muted", row.state);
  const table = renderTable(rows.map((row, index) => ({ ...row, is_active: !index })), [
    ["Line", "auto", (row) => renderSource(row)],
    ["Operation", "14%", (row) => createElement("span.muted", { title: describeOperation(row) }, describeOperation(row))],
    ["Progress", "20%", (row) => renderBar(row.finished / row.total, row.state === "replaying" ? "warning" : "accent")],
    ["", "180px", (row) => `${formatCount(row.finished)} / ${formatCount(row.total)} ${row.unit}`, true],
    ["Running for", "104px", (row) => row.seconds != null && formatSeconds(row.seconds), true],
    ["Time left", "94px", describeRemaining, true],
  ]);
  const content = rows.length ? table : createElement("p.empty", "No launch is running.");
  return renderCard("window", "Launches", note, content, renderOmitted(summary.window, "more line"));
}

function renderLines(summary) {
  const { rows } = summary.lines;
  const maximum = Math.max(1e-9, ...rows.map((row) => sumValues(row.times)));
  const formatOffset = (seconds) => `min(${formatPercent(seconds / summary.elapsed_seconds)}, 100% - 3px)`;
  const renderPhases = (row) =>
    createElement(
      ".bar",
      { title: PHASES.map((phase, index) => `${phase}: ${formatSeconds(row.times[index])}`).join("\n") },
      PHASES.map((phase, index) => createElement(`i.${phase}`, { style: `width:${formatPercent(row.times[index] / maximum)}` })),
    );
  const renderTimeline = (row) =>
    createElement(
      ".timeline",
      row.spans.map(([start, end]) =>
        createElement("i", { style: `left:${formatOffset(start)};width:${formatPercent((end - start) / summary.elapsed_seconds)}` }),
      ),
      summary.faults.rows
        .filter((fault) => fault.path === row.path && fault.time != null)
        .map((fault) => createElement("i.error", { style: `left:${formatOffset(fault.time)}`, title: fault.type })),
    );
  const legend = PHASES.map((phase, index) => [
    createElement(`i.swatch.${phase}`),
    `${phase} ${formatSeconds(sumValues(rows.map((row) => row.times[index])))}`,
  ]);
  const table = renderTable(rows, [
    ["Line", "auto", (row) => renderSource(row, row.operations.join(", "))],
    [`When, since ${formatClock(summary, 0)}`, "18%", renderTimeline],
    ["Wall time", "100px", (row) => formatSeconds(row.wall_seconds), true],
    ["Executor time", "20%", renderPhases],
    ["", "94px", (row) => formatSeconds(sumValues(row.times)), true],
  ]);
  const content = rows.length ? table : createElement("p.empty", "No launch has run yet.");
  return renderCard("lines", "Time by line", legend, content, renderOmitted(summary.lines, "shorter line"));
}

function renderVariables(summary) {
  const { rows } = summary.variables;
  const maximum = Math.max(1, ...rows.map((row) => row.bytes));
  const renderName = (row) =>
    row.name
      ? createElement("code", { title: `${row.name}\n${row.path}\n${row.source}` }, createElement("b", row.name), " ", createElement("span.location", row.label))
      : renderSource(row);
  const describeShape = (row) => {
    const shape = `${row.shape.join("×") || "scalar"} ${row.dtype}`;
    const text = row.array_count > 1 ? `${formatCount(row.array_count)} arrays: ${shape}` : shape;
    return createElement("span.muted.small", { title: text }, text);
  };
  const table = renderTable(rows, [
    ["Variable, or the line that made it", "auto", renderName],
    ["Shape", "27%", describeShape],
    ["", "13%", (row) => renderBar(row.bytes / maximum)],
    ["Stored", "84px", (row) => (row.bytes ? formatBytes(row.bytes) : createElement("span.muted", "expression")), true],
  ]);
  const content = rows.length ? table : createElement("p.empty", "No array exists.");
  const note = `${formatBytes(summary.stored_bytes)}, counting one copy`;
  return renderCard("variables", "Memory by variable", note, content, renderOmitted(summary.variables, "smaller variable"));
}

function renderNodes(summary) {
  const { rows, has_metrics: hasMetrics } = summary.nodes;
  const getFraction = (node) => node.used_bytes / node.memory_bytes || 0;
  const describeMemory = (node) => `${formatBytes(node.used_bytes)} of ${formatBytes(node.memory_bytes)}`;
  const renderNodeTable = (nodes, heading) =>
    renderTable(nodes, [
      [heading, "auto", (node) => [node.id, " ", createElement(node.problem ? "span.error.small" : "span.muted.small", node.problem || node.host)]],
      ["Busy", "74px", (node) => `${node.busy} / ${node.executors}`, true],
      ["Memory", "20%", renderMemoryBar],
      ["", "156px", describeMemory, true],
      ["Disk", "72px", (node) => (node.disk_bytes ? formatBytes(node.disk_bytes) : "–"), true],
    ]);
  if (!hasMetrics || !rows.length) {
    const text = summary.state === "closed" ? "The client is closed." : rows.length ? "No coordinator answers." : "The cluster has no nodes.";
    return renderCard("nodes", "Memory by node", "", createElement("p.empty", text));
  }
  if (rows.length <= MAX_NODE_TABLE_ROWS) return renderCard("nodes", "Memory by node", "", renderNodeTable(rows, "Node"));
  const renderCell = (node) => {
    const fraction = getFraction(node);
    const color = fraction > HIGH_MEMORY_FRACTION ? "transfer" : "accent";
    return createElement(node.problem ? "i.warning" : "i", {
      style: `background:color-mix(in srgb, var(--${color}) ${formatPercent(fraction)}, var(--track))`,
      title: `${node.id} on ${node.host}\n${describeMemory(node)}\n${node.busy} of ${node.executors} executors busy\n${node.problem}`,
    });
  };
  const fractions = rows.map(getFraction).sort((a, b) => a - b);
  const [least, median, most] = [0, rows.length >> 1, rows.length - 1].map((index) => Math.round(100 * fractions[index]));
  const ranked = [...rows].sort((a, b) => !!b.problem - !!a.problem || getFraction(b) - getFraction(a));
  return renderCard(
    "nodes",
    "Memory by node",
    `${least}% to ${most}% full, median ${median}%`,
    createElement(".grid", rows.map(renderCell)),
    renderOmitted(summary.nodes, "more node"),
    renderNodeTable(ranked.slice(0, FULLEST_NODE_COUNT), "Problems and fullest"),
  );
}

function renderFaults(summary) {
  const { rows, count } = summary.faults;
  const renderFault = (fault, index) =>
    createElement(
      ".item",
      { id: `fault-${count - index}` },
      fault.time != null && createElement("time", formatClock(summary, fault.time)),
      createElement("", createElement("b.error", fault.type), " ", fault.message),
      createElement(".clip", renderSource(fault)),
      createElement(".small", createElement("span.muted", fault.region ? `${fault.operation}, in ` : `rolled back from ${fault.operation}`), fault.region),
      fault.traceback && createElement("details", createElement("summary", "Traceback"), createElement("pre", fault.traceback)),
    );
  const content = rows.length ? createElement(".list", rows.map(renderFault)) : createElement("p.empty", "No task has failed.");
  return renderCard("faults", "Faults", count ? formatNoun(count, "fault") : "", content, renderOmitted(summary.faults, "earlier fault"));
}

function renderEvents(summary) {
  const renderEvent = (event) => {
    const changes = [[event.lost_count, "lost"], [event.drained_count, "drained"], [event.joined_count, "joined"]];
    const text = changes.filter(([count]) => count).map(([count, verb]) => `${formatNoun(count, "node")} ${verb}`).join(", ");
    return createElement(
      ".item",
      createElement("time", formatClock(summary, event.time)),
      createElement(event.lost_count ? "b.error" : "b", text || "New epoch"),
      " ",
      createElement("span.muted", event.reason),
    );
  };
  const content = summary.events.length
    ? createElement(".list", summary.events.map(renderEvent))
    : createElement("p.empty", "No node has left or joined.");
  return renderCard("events", "Node losses and joins", "", content);
}

function renderCheckpoint(summary) {
  if (!summary.checkpoint && !summary.checkpoint_error) return null;
  const error = summary.checkpoint_error && createElement(".item.error", summary.checkpoint_error);
  return renderCard("checkpoint", "Latest checkpoint", "", error, createElement(".item", summary.checkpoint || "none"));
}

function renderJobs(summary) {
  if (!summary.jobs.count && !summary.jobs.scheduler_error) return null;
  const table = renderTable(summary.jobs.rows, [
    ["Job", "24%", (job) => createElement("code", job.id)],
    ["State", "auto", (job) => [job.state, " ", createElement("span.muted.small", { title: job.reason }, job.reason)]],
    ["Nodes", "64px", (job) => formatCount(job.node_count), true],
    ["Wall time left", "104px", (job) => (job.remaining_seconds == null ? "–" : formatSeconds(Math.max(0, job.remaining_seconds))), true],
  ]);
  const note = Object.entries(summary.jobs.state_counts).map(([state, count]) => `${formatCount(count)} ${state}`).join(", ");
  const error = summary.jobs.scheduler_error && createElement(".item.error", summary.jobs.scheduler_error);
  return renderCard("jobs", "Batch jobs", note, error, table, renderOmitted(summary.jobs, "more job"));
}

function drawPage(summary, mode) {
  const page = createElement(
    `main.${mode}`,
    renderHeader(summary, mode),
    renderTiles(summary),
    renderWindow(summary),
    createElement(
      ".columns",
      renderVariables(summary),
      renderNodes(summary),
      renderFaults(summary),
      createElement(".stack", renderEvents(summary), renderCheckpoint(summary), renderJobs(summary)),
    ),
    renderLines(summary),
  );
  patchNode(document.querySelector("main"), page);
  const [row] = mode === "live" ? summary.window.rows : [];
  document.title = row ? `${Math.floor((100 * row.finished) / row.total || 0)}% ${row.label} · reorder` : "reorder";
}

async function pollSummaries() {
  let summary = null;
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, POLL_MILLISECONDS));
    let mode = "live";
    try {
      const response = await fetch("summary.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
      if (!response.ok) throw new Error(`status=${response.status}`);
      summary = await response.json();
    } catch {
      mode = "disconnected";
    }
    if (summary) drawPage(summary, mode);
    else document.querySelector("main").textContent = "The client is closed or does not answer.";
    await interval;
  }
}

const reportSummary = JSON.parse(document.getElementById("summary").textContent);
if (reportSummary) drawPage(reportSummary, "report");
else pollSummaries();
