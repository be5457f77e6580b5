// Strings from the cluster enter the document only as text nodes, never as markup.

const REFRESH_MILLISECONDS = 1000;
const SERIES = { write: "Client writes", read: "Client reads", migration: "Migration" };
const HEALTH_LABELS = { ok: "ok: all data has three copies", degraded: "degraded", unavailable: "unavailable" };
const MARGIN = { left: 84, right: 8, top: 12, bottom: 24 };
const GRID_STEP_COUNT = 4;

function createElement(tag, attributes, ...children) {
  const isSvg = ["line", "polyline", "text"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, ...[cell].flat())));
}

// Leaves unchanged contents in place, so that a selection in them survives the refresh.
function setChildren(id, ...children) {
  const element = document.getElementById(id);
  const updated = element.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function formatTime(unixSeconds) {
  const date = new Date(unixSeconds * 1000);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? date.toLocaleTimeString([], { hourCycle: "h23" }) : date.toLocaleString([], { hourCycle: "h23" });
}

function describeMigration(migration) {
  if (migration.is_complete) return migration.is_paused ? "none (paused)" : "none";
  const eta = migration.eta_seconds === null ? "unknown" : formatDuration(migration.eta_seconds);
  return `${formatBytes(migration.remaining_bytes)} left, ${migration.is_paused ? "paused" : `ETA ${eta}`}`;
}

function renderHealth(className, label) {
  document.getElementById("health").className = `badge ${className}`;
  setChildren("health", label);
}

function renderSummary(status) {
  renderHealth(status.health, HEALTH_LABELS[status.health]);
  setChildren("epoch", status.epoch);
  setChildren("capacity", `${formatBytes(status.capacity.available_bytes)} of ${formatBytes(status.capacity.total_bytes)}`);
  setChildren("clients", status.client_count ?? "unknown");
  setChildren("migration", describeMigration(status.migration));
  const createNotice = ({ message, remedy }) => createElement("p", { class: "notice" }, createElement("strong", {}, message), remedy);
  setChildren("diagnoses", ...status.diagnoses.map(createNotice));
}

function createServerRow(server) {
  const condition = !server.is_up ? "down" : server.exclusion_reason ? "excluded" : null;
  const state = createElement("span", { class: condition ?? server.state }, [server.state, condition].filter(Boolean).join(", "));
  const groups = [...new Set([server.member_group_count, server.target_group_count])].join(" → ");
  const fill = server.stored_bytes / Math.max(server.capacity_bytes, 1);
  const meter = createElement("meter", { value: fill, low: 0.8, high: 0.9, optimum: 0, "aria-label": "Fill" });
  const fillCell = [meter, `${(100 * fill).toFixed(1)}%`];
  return createRow(server.name, state, server.failure_domain, groups, formatBytes(server.stored_bytes), fillCell);
}

function renderChart(samples) {
  const latest = samples.at(-1);
  const createLegendItem = ([key, label]) => createElement("li", { class: key }, `${label}: ${formatBytes(latest?.[key] ?? 0)}/s`);
  setChildren("legend", ...Object.entries(SERIES).map(createLegendItem));
  if (samples.length < 2) return setChildren("chart");
  const { width, height } = document.getElementById("chart").getBoundingClientRect();
  const peak = Math.max(2 ** 20, ...samples.flatMap((sample) => Object.keys(SERIES).map((key) => sample[key])));
  const [maximum, duration] = [2 ** Math.ceil(Math.log2(peak)), latest.time - samples[0].time];
  const getX = (time) => MARGIN.left + ((time - samples[0].time) / duration) * (width - MARGIN.left - MARGIN.right);
  const getY = (rate) => height - MARGIN.bottom - (rate / maximum) * (height - MARGIN.top - MARGIN.bottom);
  const elements = [];
  for (let step = 0; step <= GRID_STEP_COUNT; step++) {
    const [rate, time] = [(maximum * step) / GRID_STEP_COUNT, samples[0].time + (duration * step) / GRID_STEP_COUNT];
    const y = getY(rate);
    elements.push(createElement("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }));
    elements.push(createElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, `${formatBytes(rate)}/s`));
    if (step % 2 === 0) {
      const anchor = ["start", "middle", "end"][step / 2];
      elements.push(createElement("text", { x: getX(time), y: height - 4, "text-anchor": anchor }, formatTime(time)));
    }
  }
  for (const key of Object.keys(SERIES)) {
    const points = samples.map((sample) => `${getX(sample.time).toFixed(1)},${getY(sample[key]).toFixed(1)}`);
    elements.push(createElement("polyline", { class: key, points: points.join(" ") }));
  }
  setChildren("chart", ...elements);
}

async function refreshPage() {
  let errorMessage = "";
  try {
    const response = await fetch("overview.json");
    if (!response.ok) throw new Error(await response.text());
    const { status, epochs, samples } = await response.json();
    renderSummary(status);
    setChildren("servers", ...status.servers.map(createServerRow));
    setChildren("epochs", ...epochs.reverse().map((record) => createRow(record.epoch, formatTime(record.time), record.description)));
    renderChart(samples);
  } catch (error) {
    errorMessage = `The figures below are out of date: ${error.message}`;
    renderHealth("unavailable", "unknown");
  }
  setChildren("error", errorMessage);
  document.getElementById("error").hidden = !errorMessage;
  document.querySelector("main").classList.toggle("stale", Boolean(errorMessage));
  setTimeout(refreshPage, REFRESH_MILLISECONDS);
}

refreshPage();
