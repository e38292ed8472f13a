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
  return createText(["up", "down"].includes(state) ? state : "warning", state);
}

export function createSelectionLink(kind, name, text = name) {
  return createElement("a", { href: formatSelectionUrl({ kind, name }) }, text);
}

export function createMeter(ratio) {
  return createElement("span", {}, createElement("meter", { value: ratio }), formatPercent(ratio));
}

/** Shows the first `maxRowCount` of `items`, and counts the rest. `createCells` returns an item's cells. */
export function createTable(items, createCells = (cells) => cells, maxRowCount = 500) {
  const rows = items.slice(0, maxRowCount).map(createCells);
  if (items.length > maxRowCount) {
    rows.push([createText("muted", `and ${formatCount(items.length - maxRowCount)} more`)]);
  }
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  return createElement("table", {}, ...rows.map(createRow));
}

/** Returns the elements of a titled table, or none if there are no items. */
export function createSection(title, items, createCells, maxRowCount) {
  return items.length === 0 ? [] : [createElement("h3", {}, title), createTable(items, createCells, maxRowCount)];
}

/** Leaves unchanged children alone, so that a refresh keeps the focus and the selected text in them. */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) {
      parent.append(child);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  [...parent.children].slice(children.length).forEach((child) => child.remove());
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatPercent(ratio) {
  return `${Math.round(100 * ratio)}%`;
}

export function formatBandwidth(mbps) {
  const [divisor, unit] = mbps >= 1e6 ? [1e6, "T"] : mbps >= 1e3 ? [1e3, "G"] : [1, "M"];
  return `${Number((mbps / divisor).toFixed(2))}${unit}`;
}

export function formatTime(unixUs) {
  return new Date(unixUs / 1000).toISOString().replace("T", " ");
}
