// A tunnel's outages and changes.
import { fetchView } from "./api.js";
import {
  createElement, createIncompleteNotice, createSelectionLink, createTable, createText, formatBandwidth, formatDelay,
  formatDuration, formatTime,
} from "./elements.js";

const MAX_ROW_COUNT = 5;
const MAX_RECORD_COUNT = 100; // As many as the server reads.

function createEntry(unixUs, title, details) {
  return createElement("div", {},
    createElement("p", {}, ...title),
    ...details.map((detail) => createElement("p", { className: "muted" }, detail)),
    createElement("p", { className: "muted" }, formatTime(unixUs / 1000)));
}

/** `creationTime` and `customer` are the latest ones of the name, as far as its changes tell. */
function createOutageCells(outage, { creationTime, customer }) {
  const { start_unix_us: start, end_unix_us: end, cause, links, message } = outage;
  const linkElements = links.flatMap((link) => [" ", createSelectionLink("link", link)]);
  const details = [
    message,
    end !== null && end < creationTime && "Of an earlier tunnel with this name",
    outage.customer !== (customer ?? outage.customer) && `Customer: ${outage.customer || "none"}`,
    outage.ends_with_deletion && "Until the tunnel was deleted",
  ];
  return [
    createEntry(start, [cause, ...linkElements], details.filter(Boolean)),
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
  return key.endsWith("_mbps") ? formatBandwidth(value, 6) : key.endsWith("_us") ? formatDelay(value) : String(value);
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

function createOutageSection({ outages, unknown_periods: unknownPeriods, next_cursor: nextCursor }, changes) {
  const latest = {
    creationTime: changes.findLast(({ action }) => action === "create")?.time_unix_us ?? 0,
    customer: changes.findLast(({ after }) => after)?.after.customer,
  };
  const describePeriod = ({ start_unix_us: start, end_unix_us: end }) =>
    `no record ${start === 0 ? "before" : `from ${formatTime(start / 1000)} to`} ${formatTime(end / 1000)}`;
  return createRecordSection("Outages", outages, (outage) => createOutageCells(outage, latest),
    [...unknownPeriods.slice(-MAX_ROW_COUNT).map(describePeriod), ...(nextCursor ? ["the command pomona outages lists older ones"] : [])]);
}

function createChangeSection({ changes, complete_since_unix_us: completeSince }) {
  return createRecordSection("Changes", [...changes].reverse(), createChangeCells, [
    ...(completeSince === null ? [] : [`no record before ${formatTime(completeSince / 1000)}`]),
    ...(changes.length < MAX_RECORD_COUNT ? [] : ["the command pomona changes lists any older ones"]),
  ]);
}

/**
 * Returns {elements, hasExisted}. A record that cannot be read becomes a notice, so the tunnel is still shown.
 */
export async function loadTunnelRecords(headEnd, name, signal) {
  const [outages, changes] = await Promise.allSettled(
    ["outages", "changes"].map((resource) => fetchView(signal, "routers", headEnd, "tunnels", name, resource)));
  const createFailedSection = (title, { reason }) =>
    createElement("div", {}, createElement("h3", {}, title), ...createIncompleteNotice([reason.message]));
  return {
    hasExisted: Boolean(outages.value?.has_tunnel || changes.value?.changes.length),
    elements: [
      outages.value ? createOutageSection(outages.value, changes.value?.changes ?? []) : createFailedSection("Outages", outages),
      changes.value ? createChangeSection(changes.value) : createFailedSection("Changes", changes),
    ],
  };
}
