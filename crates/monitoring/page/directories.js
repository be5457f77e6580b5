// The recent checkpoints and the quotas.

import {
  MARGIN, createElement, createGrid, createMeter, createRow, describeError, fetchDocument, formatBytes, formatTime, getElement,
  setChildren,
} from "./elements.js";

/**
 * @typedef {{path: string, time: number, byte_count: number, file_count: number, duration_seconds: number,
 *   slowest_client: string?}} Checkpoint
 * @typedef {{path: string, user_id: number?, used_bytes: number, used_files: number, limit_bytes: number?,
 *   limit_files: number?, reserved_bytes: number}} Quota
 */

const REFRESH_MILLISECONDS = 5000;
const MAX_BAR_WIDTH = 48;

/** @param {number} seconds */
function formatSeconds(seconds) {
  return `${Number(seconds.toFixed(2))} s`;
}

/** @param {Checkpoint} checkpoint */
function createCheckpointRow({ path, time, byte_count, file_count, duration_seconds, slowest_client }) {
  return createRow(path, formatTime(time), formatBytes(byte_count), String(file_count), formatSeconds(duration_seconds), slowest_client ?? "");
}

/** Draws a bar for each checkpoint's duration. @param {Checkpoint[]} checkpoints */
function renderCheckpoints(checkpoints) {
  setChildren("checkpoints", ...checkpoints.map(createCheckpointRow).reverse());
  getElement("checkpoint-details").hidden = checkpoints.length === 0;
  if (checkpoints.length === 0) return;
  const { width, height } = getElement("checkpoint-chart").getBoundingClientRect();
  const maximum = 2 ** Math.ceil(Math.log2(Math.max(1, ...checkpoints.map((checkpoint) => checkpoint.duration_seconds))));
  /** @param {number} seconds */
  const getY = (seconds) => height - MARGIN.bottom - (seconds / maximum) * (height - MARGIN.top - MARGIN.bottom);
  const step = Math.min(MAX_BAR_WIDTH, (width - MARGIN.left - MARGIN.right) / checkpoints.length);
  const bars = checkpoints.map(({ path, duration_seconds }, index) => {
    const y = Math.min(getY(duration_seconds), getY(0) - 1);
    const title = createElement("title", {}, `${path}: ${formatSeconds(duration_seconds)}`);
    return createElement("rect", { x: MARGIN.left + (index + 0.1) * step, width: 0.8 * step, y, height: getY(0) - y }, title);
  });
  const label = createElement("text", { x: MARGIN.left, y: height - 4 }, `Since ${formatTime(checkpoints[0].time)}`);
  setChildren("checkpoint-chart", ...createGrid(width, maximum, getY, formatSeconds), ...bars, label);
}

/** @param {number} used @param {number?} limit @param {(value: number) => string} formatValue */
function createUsage(used, limit, formatValue) {
  if (limit === null) return formatValue(used);
  return [...createMeter(used / Math.max(limit, 1), "The used part of the limit."), `: ${formatValue(used)} of ${formatValue(limit)}`];
}

/** @param {Quota} quota */
function createQuotaRow({ path, user_id, used_bytes, used_files, limit_bytes, limit_files, reserved_bytes }) {
  const usages = [createUsage(used_bytes, limit_bytes, formatBytes), createUsage(used_files, limit_files, String)];
  return createRow(path, user_id === null ? "all" : String(user_id), ...usages, reserved_bytes ? formatBytes(reserved_bytes) : "");
}

async function refreshDirectories() {
  try {
    /** @type {{checkpoints: Checkpoint[], quotas: Quota[]}} */
    const { checkpoints, quotas } = await fetchDocument("directories.json");
    renderCheckpoints(checkpoints);
    setChildren("quotas", ...quotas.map(createQuotaRow));
    setChildren("checkpoint-note", checkpoints.length > 0 ? "The time from the first create to the last save." : "None was committed recently.");
    setChildren("quota-note", quotas.length > 0 ? "The fullest first." : "None is set.");
  } catch (error) {
    ["checkpoint-note", "quota-note"].forEach((id) => setChildren(id, `Not current: ${describeError(error)}`));
  }
  setTimeout(refreshDirectories, REFRESH_MILLISECONDS);
}

refreshDirectories();
