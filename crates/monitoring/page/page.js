// The cluster's health, servers, disks and load.

import {
  MARGIN, createElement, createGrid, createMeter, createRow, describeError, fetchDocument, formatBytes,
  formatDuration, formatTime, getElement, setChildren,
} from "./elements.js";

/**
 * The parts of overview.json that the page shows.
 * @typedef {"write" | "read" | "migration"} SeriesKey
 * @typedef {{time: number} & Record<SeriesKey, number>} Sample
 * @typedef {{epoch: number, time: number, description: string}} EpochRecord
 * @typedef {{kind: string, message: string, remedy: string}} Diagnosis
 * @typedef {{is_complete: boolean, is_paused: boolean, remaining_bytes: number, eta_seconds: number?}} Migration
 * @typedef {{name: string, state: string, is_up: boolean, exclusion_reason: string?, failure_domain: string,
 *   member_group_count: number, target_group_count: number, stored_bytes: number, capacity_bytes: number,
 *   coding: {fragment_bytes: number}, drain_percent: number?, removal_command: string?}} Server
 * @typedef {{is_enabled: boolean, code: string?, width_limit: string?, coded_bytes: number,
 *   replicate_after_seconds: number}} Coding
 * @typedef {{name: string, operations_per_second: number, written_bytes_per_second: number, read_bytes_per_second: number}} Load
 * @typedef {{server: string, rack: string, directory: string, state: string, stored_bytes: number, capacity_bytes: number,
 *   available_bytes: number, error: string?}} Disk
 * @typedef {{health: keyof typeof HEALTH_MEANINGS, epoch: number, capacity: {available_bytes: number, total_bytes: number},
 *   client_count: number?, load: Record<string, Load[]>, migration: Migration, coding: Coding,
 *   diagnoses: Diagnosis[], servers: Server[]}} Status
 */

const REFRESH_MILLISECONDS = 1000;
const DISK_REFRESH_MILLISECONDS = 10000;
const MAX_DISK_ROW_COUNT = 100;
const SERIES = { write: "Client writes", read: "Client reads", migration: "Migration" };
const SERIES_KEYS = /** @type {SeriesKey[]} */ (Object.keys(SERIES));
const HEALTH_MEANINGS = {
  ok: "All data survives the loss of two more servers.",
  degraded: "No data is known to be unreadable, but some survives fewer than two more losses, or a node needs attention.",
  unavailable: "Some reads or writes wait or fail.",
  unknown: "",
};
const POOL_FULL_MEANING = "The pool is full, and writes fail.";
const FILL_MEANING = "Includes the space that coded data reserves for its three copies.";
const COLLATOR = new Intl.Collator("en", { numeric: true });
/** @type {Map<string, (server: Server) => string | number>} Each column's sort key. */
const SERVER_COLUMNS = new Map();
SERVER_COLUMNS.set("Name", (server) => server.name)
  .set("State", getStateRank)
  .set("Rack", (server) => server.failure_domain)
  .set("Groups", (server) => server.member_group_count)
  .set("Stored", (server) => server.stored_bytes)
  .set("Fragments", (server) => server.coding.fragment_bytes)
  .set("Fill", getFill);

// The table's `filter`, `sort` and `order` are in the URL's fragment, so that a reload or a link keeps them.
const tableSettings = new URLSearchParams(location.hash.slice(1));
/** @type {Server[]} */
let servers = [];
/** @type {{disks: Disk[], errors: string[]}} */
let diskListing = { disks: [], errors: [] };

/** @param {Migration} migration */
function describeMigration(migration) {
  if (migration.is_complete) return migration.is_paused ? "none (paused)" : "none";
  const eta = migration.eta_seconds === null ? "unknown" : formatDuration(migration.eta_seconds);
  return `${formatBytes(migration.remaining_bytes)} left, ${migration.is_paused ? "paused" : `ETA ${eta}`}`;
}

/** @param {Status["health"]} health @param {Diagnosis[]} diagnoses */
function renderHealth(health, diagnoses) {
  const isPoolFull = health === "degraded" && diagnoses.some(({ kind }) => kind === "pool_full");
  getElement("health").className = `badge ${health}`;
  setChildren("health", health);
  setChildren("health-meaning", isPoolFull ? POOL_FULL_MEANING : HEALTH_MEANINGS[health]);
  setChildren("diagnoses", ...diagnoses.map(createNotice));
}

/** @param {Coding} coding */
function renderCoding(coding) {
  const state = coding.code ?? (coding.is_enabled ? "suspended" : "off");
  setChildren("coding", `${state}, ${formatBytes(coding.coded_bytes)} coded`);
  const age = `three copies after ${formatDuration(coding.replicate_after_seconds)}`;
  setChildren("coding-note", [coding.width_limit, (coding.code || coding.coded_bytes) && age].filter(Boolean).join("; "));
}

/** @param {Server} server */
function createDrainItem({ name, state, drain_percent, removal_command }) {
  const title = createElement("strong", {}, name);
  if (removal_command) {
    const verdict = createElement("span", { class: "ok" }, "Drained. Its disks may be destroyed.");
    return createElement("li", {}, title, verdict, " Stop it, and run ", createElement("code", {}, removal_command));
  }
  if (state === "drained") return createElement("li", {}, title, "Keep the disks that it had before: they are still draining.");
  const progress = createElement("progress", { max: 100, "aria-label": "Drain" });
  if (drain_percent !== null) progress.setAttribute("value", String(drain_percent));
  return createElement("li", {}, title, progress, `${drain_percent === null ? "Draining" : `${drain_percent}%`}. Keep its disks.`);
}

/** @param {Diagnosis} diagnosis */
function createNotice({ message, remedy }) {
  return createElement("p", { class: "notice" }, createElement("strong", {}, message), remedy);
}

/** @param {Status} status */
function renderSummary(status) {
  renderHealth(status.health, status.diagnoses);
  renderCoding(status.coding);
  setChildren("epoch", String(status.epoch));
  setChildren("capacity", `${formatBytes(status.capacity.available_bytes)} of ${formatBytes(status.capacity.total_bytes)}`);
  Object.entries(status.load).forEach(([id, loads]) => setChildren(id, ...loads.map(createLoadRow)));
  setChildren("clients", String(status.client_count ?? "unknown"));
  setChildren("migration", describeMigration(status.migration));
  const leavingServers = status.servers.filter((server) => ["draining", "drained"].includes(server.state));
  setChildren("drains", ...leavingServers.map(createDrainItem));
  getElement("drain-section").hidden = leavingServers.length === 0;
}

/** @param {Server} server */
function getCondition(server) {
  return !server.is_up ? "down" : server.exclusion_reason ? "excluded" : null;
}

/** @param {Server} server */
function describeState(server) {
  return [server.state, getCondition(server)].filter(Boolean).join(", ");
}

/** Orders the servers that need attention first. @param {Server} server */
function getStateRank(server) {
  return ["down", "lost", "excluded", "draining", "drained", "standby", "active"].indexOf(getCondition(server) ?? server.state);
}

/** @param {Server} server */
function getFill(server) {
  return (server.stored_bytes + server.coding.fragment_bytes) / Math.max(server.capacity_bytes, 1);
}

/** @param {Server} server */
function createServerRow(server) {
  const state = createElement("span", { class: getCondition(server) ?? server.state }, describeState(server));
  const groups = [...new Set([server.member_group_count, server.target_group_count])].join(" → ");
  const sizes = [server.stored_bytes, server.coding.fragment_bytes].map(formatBytes);
  return createRow(server.name, state, server.failure_domain, groups, ...sizes, createMeter(getFill(server), FILL_MEANING));
}

/** @param {Disk} disk */
function getDiskFill(disk) {
  return 1 - disk.available_bytes / Math.max(disk.capacity_bytes, 1);
}

/** @param {Disk} disk */
function createDiskRow(disk) {
  const state = createElement("span", { class: disk.state }, [disk.state, disk.error].filter(Boolean).join(": "));
  const fill = disk.state === "active" ? createMeter(getDiskFill(disk), "The part that new data cannot take.") : "";
  return createRow(createElement("span", {}, disk.server), disk.directory, state, formatBytes(disk.stored_bytes), fill);
}

/** @param {string} text */
function matchesFilter(text) {
  const words = (tableSettings.get("filter") ?? "").toLowerCase().split(" ");
  return words.every((word) => text.toLowerCase().includes(word));
}

function renderDisks() {
  const { disks, errors } = diskListing;
  const matches = disks.filter((disk) => matchesFilter(`${disk.server} ${disk.state} ${disk.rack}`));
  const getRank = (/** @type {Disk} */ disk) => ["failed", "retired", "draining", "drained", "active"].indexOf(disk.state);
  matches.sort((first, second) => getRank(first) - getRank(second) || getDiskFill(second) - getDiskFill(first));
  const rows = matches.slice(0, MAX_DISK_ROW_COUNT).map(createDiskRow);
  setChildren("disks", ...rows);
  const error = errors.length > 0 ? ` Some are missing: ${errors[0]}.` : "";
  setChildren("disk-note", `${rows.length} of ${disks.length}, the failed and the fullest first.${error}`);
}

/** @param {Load} load */
function createLoadRow({ name, operations_per_second, written_bytes_per_second, read_bytes_per_second }) {
  const rates = [written_bytes_per_second, read_bytes_per_second].map((rate) => `${formatBytes(rate)}/s`);
  return createRow(name, `${operations_per_second}/s`, ...rates);
}

function getSortOrder() {
  return { title: tableSettings.get("sort") ?? "State", isDescending: tableSettings.get("order") === "descending" };
}

function renderServers() {
  const matches = servers.filter((server) => matchesFilter(`${server.name} ${describeState(server)} ${server.failure_domain}`));
  const { title, isDescending } = getSortOrder();
  const getKey = SERVER_COLUMNS.get(title) ?? getStateRank;
  matches.sort((first, second) => {
    const [left, right] = (isDescending ? [second, first] : [first, second]).map(getKey);
    return typeof left === "number" ? left - Number(right) : COLLATOR.compare(left, String(right));
  });
  setChildren("servers", ...matches.map(createServerRow));
  setChildren("server-count", `${matches.length} of ${servers.length}`);
  for (const cell of getElement("server-columns").children) {
    cell.ariaSort = cell.textContent !== title ? null : isDescending ? "descending" : "ascending";
  }
}

/** @param {Record<string, string>} settings */
function updateTableSettings(settings) {
  Object.entries(settings).forEach(([name, value]) => tableSettings.set(name, value));
  renderServers();
  renderDisks();
  history.replaceState(null, "", `#${tableSettings}`);
}

function initializeServerTable() {
  const filter = /** @type {HTMLInputElement} */ (getElement("filter"));
  filter.value = tableSettings.get("filter") ?? "";
  filter.addEventListener("input", () => updateTableSettings({ filter: filter.value }));
  for (const title of SERVER_COLUMNS.keys()) {
    const button = createElement("button", { type: "button", title: `Sort by ${title.toLowerCase()}` }, title);
    button.addEventListener("click", () => {
      const current = getSortOrder();
      updateTableSettings({ sort: title, order: current.title === title && !current.isDescending ? "descending" : "ascending" });
    });
    getElement("server-columns").append(createElement("th", {}, button));
  }
}

/** @param {Sample[]} samples */
function renderChart(samples) {
  const latest = samples[samples.length - 1];
  const labels = SERIES_KEYS.map((key) => `${SERIES[key]}: ${formatBytes(latest?.[key] ?? 0)}/s`);
  setChildren("legend", ...SERIES_KEYS.map((key, index) => createElement("li", { class: key }, labels[index])));
  if (samples.length < 2) return setChildren("chart");
  const { width, height } = getElement("chart").getBoundingClientRect();
  const peak = Math.max(2 ** 20, ...samples.flatMap((sample) => SERIES_KEYS.map((key) => sample[key])));
  const [maximum, duration] = [2 ** Math.ceil(Math.log2(peak)), latest.time - samples[0].time];
  /** @param {number} time */
  const getX = (time) => MARGIN.left + ((time - samples[0].time) / duration) * (width - MARGIN.left - MARGIN.right);
  /** @param {number} rate */
  const getY = (rate) => height - MARGIN.bottom - (rate / maximum) * (height - MARGIN.top - MARGIN.bottom);
  const elements = createGrid(width, maximum, getY, (rate) => `${formatBytes(rate)}/s`);
  ["start", "middle", "end"].forEach((anchor, index) => {
    const time = samples[0].time + (duration * index) / 2;
    elements.push(createElement("text", { x: getX(time), y: height - 4, "text-anchor": anchor }, formatTime(time)));
  });
  for (const key of SERIES_KEYS) {
    const points = samples.map((sample) => `${getX(sample.time).toFixed(1)},${getY(sample[key]).toFixed(1)}`);
    elements.push(createElement("polyline", { class: key, points: points.join(" ") }));
  }
  setChildren("chart", ...elements);
}

async function refreshDisks() {
  diskListing = await fetchDocument("disks.json").catch((error) => ({ disks: [], errors: [describeError(error)] }));
  renderDisks();
  setTimeout(refreshDisks, DISK_REFRESH_MILLISECONDS);
}

async function refreshPage() {
  let errorMessage = "";
  /** @type {Status?} A status without figures, from members of the map service that have no leader. */
  let leaderlessStatus = null;
  try {
    /** @type {{status: Status, epochs?: EpochRecord[], samples: Sample[]}} */
    const { status, epochs, samples } = await fetchDocument("overview.json");
    if (!epochs) {
      leaderlessStatus = status;
      throw new Error("no leader of the map service answers");
    }
    renderSummary(status);
    servers = status.servers;
    renderServers();
    const events = epochs.filter(({ description }) => !/^activated \d+ groups$/.test(description));
    const epochRows = events.map(({ epoch, time, description }) => createRow(String(epoch), formatTime(time), description));
    setChildren("epochs", ...epochRows.reverse());
    renderChart(samples);
  } catch (error) {
    errorMessage = `The figures below are out of date: ${describeError(error)}`;
    renderHealth(leaderlessStatus?.health ?? "unknown", leaderlessStatus?.diagnoses ?? []);
  }
  setChildren("error", errorMessage);
  getElement("error").hidden = !errorMessage;
  getElement("main").classList.toggle("stale", Boolean(errorMessage));
  setTimeout(refreshPage, REFRESH_MILLISECONDS);
}

initializeServerTable();
refreshPage();
refreshDisks();
