// This file draws the summary, the tiers, the wakes and the queues.

import { $, actorHash, el, fill, millis, percent, plural, rounded, whole } from "./dom.js";
import { showNodes } from "./nodes.js";
import { showTrouble } from "./trouble.js";

// The routers keep no history, so the small charts show what this page has seen, of the last two minutes at most.
const chartSpan = 120_000;
const shortestSpan = 20_000;
// After chartGap milliseconds with no sample, the charts start afresh.
const chartGap = 15_000;
let samples = [];

export function showCluster(overview) {
  $("#cluster").hidden = false;
  showTrouble(overview);
  showFigures(overview);
  showNodes(overview.nodes);
  showTiers(overview.actors);
  showWakes(overview.wakes);
  showQueues(overview.queues);
}

function showFigures({ nodes, actors, wakes, queues }) {
  const workers = nodes.reduce((n, node) => n + (node.state === "gone" || node.draining ? node.running.length : node.workers), 0);
  const all = wakes.find((w) => w.from === "all");
  const now = performance.now();
  samples = now - samples.at(-1)?.now > chartGap ? [] : samples.filter((s) => now - s.now < chartSpan);
  samples.push({ now, running: actors.running, wakes: all.count, p99: all.p99_ms, held: queues.held });

  figure("#in-use", [whole(actors.running), `of ${whole(workers)}`], "running", workers);
  figure("#wake-rate", [whole(all.count), "in the last minute"], "wakes", 10);
  figure("#wake-p99", all.count ? millis(all.p99_ms) : ["–", "no wakes"], "p99", 100);
  figure("#held", [whole(queues.held), ""], "held", 5);
}

// figure shows a number, and the chart of one field of the samples. The chart's scale goes up to at least leastTop.
function figure(id, [number, unit], field, leastTop) {
  fill($(id + " p"), el("b", number), " ", unit);
  const top = Math.max(1, leastTop, ...samples.map((s) => s[field]));
  const last = samples.at(-1).now;
  const span = Math.max(shortestSpan, last - samples[0].now);
  const x = (s) => (100 - (100 * (last - s.now)) / span).toFixed(2);
  const line = "M" + samples.map((s) => `${x(s)},${(29 - (27 * s[field]) / top).toFixed(2)}`).join("L");
  const svg = $(id + " svg");
  svg.setAttribute("viewBox", "0 0 100 30");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.replaceChildren(...[`${line}V30H${x(samples[0])}Z`, line].map((d) => {
    const path = document.createElementNS(svg.namespaceURI, "path");
    path.setAttribute("d", d);
    return path;
  }));
}

const label = (tier, name) => el("th", { scope: "row" }, el(`i.dot.${tier}`), name);

function showTiers(census) {
  const count = (field) => (census.estimated.includes(field) ? "≈ " + rounded(census[field], 3) : whole(census[field]));
  fill($("#registered"), census.stale ? "waiting for the registry" : `${count("registered")} registered`);
  const tiers = [
    ["running", "Running"], ["waiting", "Waiting"], ["memory", "In memory"], ["disk", "On disk"], ["stored", "Stored or never run"],
  ];
  const most = Math.max(9, ...tiers.map(([field]) => census[field]));
  fill($("#tiers"),
    el("tr", el("td"), el("td.axis", "log scale"), el("td.number", "actors")),
    tiers.map(([field, name]) => el("tr", label(field, name),
      el("td.plot", el(`span.bar.${field}`, { style: { width: percent(Math.log1p(census[field]) / Math.log1p(most)) } })),
      el(`td.number.count-${field}`, { title: census.estimated.includes(field) ? "Estimated from a sample" : "" },
        field === "stored" && census.stale ? "–" : count(field)))));
}

function showWakes(wakes) {
  const names = { memory: "Memory", disk: "Disk", remote: "Store", template: "Template" };
  const along = (ms) => Math.min(1, Math.max(0, Math.log10(ms) / 4)); // The scale runs from 1 ms to 10 s.
  const ticks = [[10, "10 ms"], [1000, "1 s"]].map(([ms, text]) => el("span", text, { style: { left: percent(along(ms)) } }));
  fill($("#wakes"),
    el("tr", el("td"), el("td.axis", ticks), ["p50", "p99", "wakes"].map((name) => el("td.number", name))),
    wakes.filter((w) => names[w.from]).map((w) => el("tr", label(w.from, names[w.from]),
      el("td.plot.ruled", w.count > 0 && el(`span.range.${w.from}`,
        { style: { marginLeft: percent(along(w.p50_ms)), width: percent(along(w.p99_ms) - along(w.p50_ms)) } })),
      [w.p50_ms, w.p99_ms].map((ms) => el("td.number", w.count ? millis(ms).join(" ") : "–")),
      el(`td.number.soft.wakes-${w.from}`, whole(w.count)))));
}

function showQueues({ waiting, saving, longest }) {
  fill($("#queue-sums"), `${plural(waiting, "actor")} in line for a worker · ${whole(saving)} held up by a save`);
  fill($("#longest"), longest.length === 0 ? el("p.empty", "No request is waiting in any mailbox.") : longest.map((box) =>
    el("a.mailbox", { href: actorHash(box.id) },
      el("span.id", box.id),
      el("b", plural(box.requests, "request")),
      el("span.note", `${millis(box.oldest_ms).join(" ")} so far, on ${box.node}`))));
}
