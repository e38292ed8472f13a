// Builds the panels' elements. A string always becomes a text node, so users' text is never parsed as HTML.
import { formatSelectionUrl } from "./location.js";

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createText(className, text) {
  return createElement("span", { className }, text);
}

/** `state` is "up", "down", or another word, which is shown as a warning. */
export function createStateText(state) {
  return createText(["up", "down"].includes(state) ? `${state} nowrap` : "warning", state);
}

export function createSelectionLink(kind, name, text = name) {
  return createElement("a", { href: formatSelectionUrl({ kind, name }) }, text);
}

/** Returns the paragraph that leads a partial result, or none if `causes` is empty. */
export function createIncompleteNotice(causes) {
  return causes.length === 0 ? [] : [createElement("p", { className: "warning" }, `Incomplete: ${causes.join("; ")}.`)];
}

export function createMeter(ratio) {
  return createElement("span", {}, createElement("meter", { value: ratio }), formatPercent(ratio));
}

/** The keys of the tables whose button for more rows has been pressed. */
export const expandedTables = new Set();

/** Shows the first `maxRowCount` of `items`, and a button for the rest. `createCells` returns an item's cells. */
export function createTable(items, createCells = (cells) => cells, maxRowCount = 500, key = "") {
  const rows = (expandedTables.has(key) ? items : items.slice(0, maxRowCount)).map(createCells);
  if (items.length > rows.length) {
    rows.push([createElement("button", { value: key }, `and ${formatCount(items.length - rows.length)} more`)]);
  }
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  return createElement("table", {}, ...rows.map(createRow));
}

/** Returns the elements of a titled table, or none if there are no items. */
export function createSection(title, items, createCells, maxRowCount) {
  const table = createTable(items, createCells, maxRowCount, title);
  return items.length === 0 ? [] : [createElement("h3", {}, title), table];
}

/** Replaces only the nodes that differ, so that a refresh keeps the focus and the selected text. */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else {
      current.replaceWith(child);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((child) => child.remove());
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatPercent(ratio) {
  return `${Math.round(100 * ratio)}%`;
}

export function formatBandwidth(mbps, decimalCount = 2) {
  const [divisor, unit] = mbps >= 1e6 ? [1e6, "T"] : mbps >= 1e3 ? [1e3, "G"] : [1, "M"];
  return `${Number((mbps / divisor).toFixed(decimalCount))}${unit}`;
}

export function formatDelay(microseconds) {
  return `${Number((microseconds / 1000).toFixed(3))} ms`;
}

export function formatDuration(microseconds) {
  const units = [[86_400e6, "d"], [3600e6, "h"], [60e6, "min"], [1e6, "s"]];
  const [divisor, unit] = units.find(([size]) => microseconds >= size) ?? [1e3, "ms"];
  return `${Number((microseconds / divisor).toPrecision(3))} ${unit}`;
}

/** Every time is in UTC, as in the routers' logs and in the commands' output. */
export function formatTime(unixMs) {
  return new Date(unixMs).toISOString().replace("T", " ");
}
