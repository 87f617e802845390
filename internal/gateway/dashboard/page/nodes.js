// This file draws the workers. Each node has a row. In a large cluster each has a tile, and only a few have rows.

import { $, actorHash, bytes, el, fill, percent, plural, whole } from "./dom.js";

const maxRows = 12;
const rowsUnderMap = 4;
const maxNamedSlots = 32;
const trouble = { pending: "Waiting for its answer", silent: "Not answering", gone: "Left, or lost its lease" };

// Elements are kept by node's name, so that an actor stays in its slot, and colours can fade.
const rows = new Map();
const tiles = new Map();
// picked names the node whose tile was clicked, and latest has the nodes as they were last shown.
let picked = "";
let latest = [];

export function showNodes(nodes) {
  latest = nodes;
  const ailing = nodes.filter((n) => n.state === "silent" || n.state === "gone" || n.draining);
  const counts = Object.keys(trouble).map((state) => [nodes.filter((n) => n.state === state).length, state]);
  fill($("#node-count"), plural(nodes.length, "node"),
    counts.map(([n, state]) => n > 0 && el(`span.${state}`, ` · ${whole(n)} ${state}`)));

  const many = nodes.length > maxRows;
  $("#map").hidden = $("#map-note").hidden = !many;
  $("#map").classList.toggle("dense", nodes.length > 200);
  $("#map-note").textContent = "Each tile is a node, and fills with its workers. Pick one to see them.";
  keep($("#map"), tiles, many ? nodes : [], newTile, showTile);
  const few = new Set([...nodes.filter((n) => n.name === picked), ...ailing.slice(0, rowsUnderMap / 2), ...nodes.slice(0, rowsUnderMap)]);
  keep($("#nodes"), rows, many ? [...few].slice(0, rowsUnderMap) : nodes, newRow, showRow);
}

// keep makes the children of parent match nodes. It reuses the elements in kept, and calls make for those that are missing.
function keep(parent, kept, nodes, make, show) {
  const names = new Set(nodes.map((n) => n.name));
  for (const [name, e] of kept) {
    if (!names.has(name)) {
      e.remove();
      kept.delete(name);
    }
  }
  let next = parent.firstChild;
  for (const node of nodes) {
    if (!kept.has(node.name)) kept.set(node.name, make(node));
    const e = kept.get(node.name);
    if (e === next) next = e.nextSibling;
    else parent.insertBefore(e, next);
    e.dataset.node = node.name;
    e.dataset.state = node.state;
    show(e, node);
  }
}

function newTile({ name }) {
  const pick = () => {
    picked = name;
    showNodes(latest);
  };
  return el("button.tile", { onclick: pick, tabIndex: tiles.size > 50 ? -1 : 0 });
}

function showTile(tile, node) {
  const load = `${node.running.length} of ${node.workers} in use, ${node.stopped} waiting, ${node.waiting} in line`;
  tile.title = `${node.name}: ${trouble[node.state] ?? load}`;
  tile.style.setProperty("--full", percent(node.running.length / (node.workers || 1)));
  tile.classList.toggle("picked", node.name === picked);
}

const newRow = ({ name }) =>
  el("div.node", el("div", el("div.title", el("b", name), el("span.in-line")), el("span.note")), el("div.slots"));

function showRow(row, node) {
  const waiting = node.stopped > 0 ? `${whole(node.stopped)} waiting · ` : "";
  fill($(".note", row), trouble[node.state] ?? `${waiting}${whole(node.frozen)} frozen · ${bytes(node.memory_bytes)}`);
  fill($(".in-line", row), node.draining ? "draining" : node.waiting > 0 && `${whole(node.waiting)} in line`);
  $(".note", row).title = node.state === "up" ? `Its actors may use ${bytes(node.memory_limit_bytes)} of RAM` : "";

  const box = $(".slots", row);
  box.classList.toggle("dense", node.workers > maxNamedSlots);
  if (box.children.length !== node.workers) box.replaceChildren(...Array.from({ length: node.workers }, () => el("a.slot")));
  const running = new Map(node.running.map((w) => [w.id, w]));
  const seated = new Set([...box.children].map((slot) => slot.textContent));
  const arrivals = node.running.filter((w) => !seated.has(w.id));
  for (const slot of box.children) {
    const worker = running.get(slot.textContent) ?? arrivals.shift();
    slot.className = worker ? (worker.idle ? "slot idle" : "slot busy") : "slot";
    if ((worker?.id ?? "") === slot.textContent) continue;
    slot.title = worker?.id ?? "";
    fill(slot, worker && el("bdi", worker.id));
    if (worker) slot.href = actorHash(worker.id);
    else slot.removeAttribute("href");
  }
}
