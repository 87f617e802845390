// @ts-check
// This file draws how long one actor's wakes took, and what it has written.

import { $, clock, el, fill, millis, tierNames } from "./dom.js";

/**
 * @typedef {object} Wake
 * @property {string} at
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
 * @returns {HTMLElement}
 */
export function wakeTimes(wakes) {
  return el("div.wake-times", el("h3", "Latest wakes"), wakes.map((w) => el("p",
    el("b", took(w.queue_ms + w.lease_ms + w.restore_ms)), ` from ${tierNames[w.from]} `, el("time", clock(w.at)),
    el("span.note", `queue ${took(w.queue_ms)} · lease ${took(w.lease_ms)} · restore ${took(w.restore_ms)}`,
      ` · then the guest ${took(w.actor_ms)}`))));
}

/**
 * showOutput shows an actor's output, or else a note. With neither, it shows nothing.
 * @param {string} text
 * @param {string} note
 */
export function showOutput(text, note) {
  fill($("#output"), (text || note) && [el("h3", "Output"), text ? el("pre", text) : el("p.note", note)]);
}
