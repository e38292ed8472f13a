// A tunnel's outages and changes.
import { fetchView } from "./api.js";
import {
  createElement, createIncompleteNotice, createSelectionLink, createTable, createText, formatBandwidth, formatDelay,
  formatDuration, formatTime,
} from "./elements.js";

const MAX_ROW_COUNT = 5;

function createEntry(unixUs, title, details) {
  return createElement("div", {},
    createElement("p", {}, ...title),
    ...details.map((detail) => createElement("p", { className: "muted" }, detail)),
    createElement("p", { className: "muted" }, formatTime(unixUs / 1000)));
}

function createOutageCells({ start_unix_us: start, end_unix_us: end, cause, links, message }) {
  const linkElements = links.flatMap((link) => [" ", createSelectionLink("link", link)]);
  return [
    createEntry(start, [cause, ...linkElements], message ? [message] : []),
    end === null ? createText("down", "ongoing") : formatDuration(end - start),
  ];
}

function formatValue(key, value) {
  if (value === null || value.length === 0) {
    return "none";
  }
  if (Array.isArray(value)) {
    return value.map((item) => (item.router ? `${item.router}${item.strict ? "" : ":loose"}` : item)).join(", ");
  }
  return key.endsWith("_mbps") ? formatBandwidth(value) : key.endsWith("_us") ? formatDelay(value) : String(value);
}

function createChangeCells({ time_unix_us: time, user, action, before, after, reason }) {
  const describeField = (key) => {
    const values = [before, after].filter(Boolean).map((body) => formatValue(key, body[key]));
    return `${key.replace(/_(mbps|us)$/, "")}: ${values.join(" → ")}`;
  };
  const isShown = (key) =>
    before && after ? JSON.stringify(before[key]) !== JSON.stringify(after[key]) : key === "bandwidth_mbps";
  const details = Object.keys(after ?? before ?? {}).filter(isShown).map(describeField);
  return [createEntry(time, [`${action} by ${user}`], [...details, ...(reason ? [reason] : [])])];
}

function createRecordSection(title, items, createCells, gaps) {
  const content = items.length > 0 ? createTable(items, createCells, MAX_ROW_COUNT, title)
    : createElement("p", { className: "muted" }, "None recorded.");
  return createElement("div", { id: title.toLowerCase(), className: "records" },
    createElement("h3", {}, title), ...createIncompleteNotice(gaps), content);
}

function createOutageSection({ outages, unknown_periods: unknownPeriods, next_cursor: nextCursor }) {
  const describePeriod = ({ start_unix_us: start, end_unix_us: end }) =>
    `no record ${start === 0 ? "before" : `from ${formatTime(start / 1000)} to`} ${formatTime(end / 1000)}`;
  return createRecordSection("Outages", outages, createOutageCells,
    [...unknownPeriods.slice(-MAX_ROW_COUNT).map(describePeriod), ...(nextCursor ? ["`pomona outages` lists older ones"] : [])]);
}

function createChangeSection({ changes, complete_since_unix_us: completeSince }) {
  return createRecordSection("Changes", changes.reverse(), createChangeCells,
    completeSince === null ? [] : [`no record before ${formatTime(completeSince / 1000)}`]);
}

/** Returns the elements. A record that cannot be read becomes a notice, so the tunnel is still shown. */
export function loadTunnelRecords(headEnd, name, signal) {
  const loadSection = (title, createSection) =>
    fetchView(signal, "routers", headEnd, "tunnels", name, title.toLowerCase()).then(createSection, (error) =>
      createElement("div", {}, createElement("h3", {}, title), ...createIncompleteNotice([error.message])));
  return Promise.all([loadSection("Outages", createOutageSection), loadSection("Changes", createChangeSection)]);
}
