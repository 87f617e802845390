// @ts-check
// This file draws how long one actor's wakes took, and what it has written.

import { $, clock, el, fill, millis, tierNames } from "./dom.js";

/**
 * @typedef {object} Wake
 * @property {string} at
 * @property {string} node
 * @property {keyof typeof tierNames} from
 * @property {number} queue_ms
 * @property {number} lease_ms
 * @property {number} restore_ms
 * @property {number} actor_ms
 */

/** @type {(ms: number) => string} */
const took = (ms) => millis(ms).join(" ");

/**
 * @param {Wake[]} wakes
 * @param {string[]} untimedOn
 * @param {{node: string, began: string}} lastStay
 * @returns {HTMLElement}
 */
export function wakeTimes(wakes, untimedOn, lastStay) {
  // A stay's times are in whole seconds, so they alone cannot tell whose a wake is.
  const hasLatest = wakes.length > 0 && wakes[0].node === lastStay.node && new Date(wakes[0].at) >= new Date(lastStay.began);
  const gap = `wakes on ${untimedOn.join(", ")} are not known`;
  return el("div.wake-times", el("h3", "Latest wakes"),
    untimedOn.length > 0 && !hasLatest &&
      el("div.warning", `The times of its ${gap}${wakes.length > 0 ? ", so these may not be the latest" : ""}.`),
    wakes.map((w) => el("p",
      el("b", took(w.queue_ms + w.lease_ms + w.restore_ms)), ` from ${tierNames[w.from]} `, el("time", clock(w.at)),
      el("span.note", `queue ${took(w.queue_ms)} · lease ${took(w.lease_ms)} · restore ${took(w.restore_ms)}`,
        w.actor_ms > 0 && ` · then the guest began its answer in ${took(w.actor_ms)}`))),
    untimedOn.length > 0 && hasLatest && el("div.soft", `The times of its earlier ${gap}.`));
}

// escapes matches a terminal's sequences for colours, the cursor and titles.
// eslint-disable-next-line no-control-regex
const escapes = /\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*(\x07|\x1b\\)?|[ -/]*[0-~])/g;

/**
 * showOutput shows an actor's output, or else a note. With neither, it shows nothing.
 * @param {string} text
 * @param {string} note
 */
export function showOutput(text, note) {
  const old = $("#output pre");
  const scrolledUp = old && old.scrollHeight - old.scrollTop - old.clientHeight > 2;
  const top = old?.scrollTop;
  fill($("#output"), (text || note) && [el("h3", "Output"), text ? el("pre", text.replace(escapes, "")) : el("p.note", note)]);
  const pre = $("#output pre");
  if (pre && pre !== old) pre.scrollTop = scrolledUp ? top : pre.scrollHeight;
}
