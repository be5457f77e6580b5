// Strings from the cluster enter the document only as text nodes, never as markup.

/** @typedef {Node | string} Content */

// Exceeds the 8 s after which the server reports that a service does not answer.
const REQUEST_TIMEOUT_SECONDS = 9;
export const MARGIN = { left: 84, right: 8, top: 12, bottom: 24 };
const GRID_STEP_COUNT = 4;

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Content[]} children */
export function createElement(tag, attributes, ...children) {
  const isSvg = ["line", "polyline", "rect", "text", "title"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children);
  return element;
}

/** @param {(Content | Content[])[]} cells */
export function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, ...[cell].flat())));
}

/**
 * Leaves unchanged contents in place, so that a selection in them survives the refresh.
 * @param {string} id @param {Content[]} children
 */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const updated = /** @type {Element} */ (element.cloneNode());
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

/** @param {number} fill @param {string} title */
export function createMeter(fill, title) {
  const meter = createElement("meter", { value: fill, low: 0.8, high: 0.9, optimum: 0, "aria-label": "Fill", title });
  return [meter, `${(100 * fill).toFixed(1)}%`];
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number} unixSeconds */
export function formatTime(unixSeconds) {
  const date = new Date(unixSeconds * 1000);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? date.toLocaleTimeString([], { hourCycle: "h23" }) : date.toLocaleString([], { hourCycle: "h23" });
}

/** @param {unknown} error */
export function describeError(error) {
  if (!(error instanceof Error)) return String(error);
  return error.name === "TimeoutError" ? `no answer within ${REQUEST_TIMEOUT_SECONDS} s` : error.message;
}

/** @param {string} path */
export async function fetchDocument(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_SECONDS * 1000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/**
 * Returns the horizontal lines of a chart from 0 to `maximum`, with their labels.
 * @param {number} width @param {number} maximum @param {(value: number) => number} getY @param {(value: number) => string} formatValue
 */
export function createGrid(width, maximum, getY, formatValue) {
  const values = Array.from({ length: GRID_STEP_COUNT + 1 }, (_, step) => (maximum * step) / GRID_STEP_COUNT);
  return values.flatMap((value) => [
    createElement("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: getY(value), y2: getY(value) }),
    createElement("text", { x: MARGIN.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
}
