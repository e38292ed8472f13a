// Connects the page's parts: it polls the network, and redraws on each answer and on each input.
import { fetchView } from "./api.js";
import { NO_HIGHLIGHT, loadDetails } from "./details.js";
import { formatPercent, updateChildren } from "./elements.js";
import { formatSelectionUrl, getSelection } from "./location.js";
import { NetworkMap, SCALE_COLORS } from "./map.js";
import { MEASURES, buildNetwork } from "./network.js";
import { createOverview, createSummary } from "./overview.js";

const RETRY_INTERVAL_MS = 2000;
const TOOLTIP_OFFSET_PX = 14;

const getElement = (id) => document.getElementById(id);
const map = new NetworkMap(getElement("map"));
const scene = { topology: null, network: null, measure: MEASURES.reserved, highlight: NO_HIGHLIGHT };

function showNetwork() {
  if (scene.network) {
    updateChildren(getElement("summary"), createSummary(scene.network));
    updateChildren(getElement("overview"), createOverview(scene.network, scene.measure));
    map.showScene(scene);
  }
}

async function refreshDetails() {
  if (!scene.network) {
    return;
  }
  const fragment = location.hash;
  const selection = getSelection();
  const details = selection ? await loadDetails(selection, scene.network) : { elements: [], highlight: NO_HIGHLIGHT };
  if (location.hash === fragment) {
    updateChildren(getElement("details"), details.elements);
    scene.highlight = details.highlight;
    map.showScene(scene);
  }
}

async function refreshNetwork() {
  if (!scene.topology) {
    scene.topology = await fetchView("topology");
    getElement("network-name").textContent = scene.topology.name;
  }
  const snapshot = await fetchView("network");
  scene.network = buildNetwork(snapshot, scene.network?.links.values() ?? scene.topology.links);
  showNetwork();
  refreshDetails();
}

// The server paces its answers. A hidden tab gets no animation frame, so it stops polling.
async function pollNetwork() {
  const errorElement = getElement("connection-error");
  try {
    await refreshNetwork();
    errorElement.hidden = true;
    requestAnimationFrame(pollNetwork);
  } catch (error) {
    Object.assign(errorElement, { hidden: false, textContent: error.message });
    setTimeout(() => requestAnimationFrame(pollNetwork), RETRY_INTERVAL_MS);
  }
}

function resolveQuery(name) {
  if (name.includes("/")) {
    return { kind: "tunnel", name };
  }
  const { links, srlgs } = scene.network ?? {};
  return { kind: links?.has(name) ? "link" : srlgs?.has(name) ? "srlg" : "router", name };
}

function findElementAtPointer(event) {
  return map.findElement({ x: event.offsetX, y: event.offsetY });
}

function showTooltip(event) {
  const element = event.buttons === 0 && event.type === "pointermove" ? findElementAtPointer(event) : null;
  const tooltip = Object.assign(getElement("tooltip"), { hidden: !element });
  if (element) {
    const directions = element.kind === "link" ? scene.network.links.get(element.name).directions : [];
    const lines = directions.map((direction) => `from ${direction.from}: ${formatPercent(scene.measure(direction))}`);
    tooltip.textContent = [element.name, ...lines].join("\n");
    const maxLeft = event.target.clientWidth - tooltip.offsetWidth;
    tooltip.style.left = `${Math.min(event.offsetX + TOOLTIP_OFFSET_PX, maxLeft)}px`;
    tooltip.style.top = `${event.offsetY + TOOLTIP_OFFSET_PX}px`;
  }
}

getElement("scale").style.background = `linear-gradient(to right, ${SCALE_COLORS.join(", ")})`;
getElement("legend").addEventListener("change", (event) => {
  scene.measure = MEASURES[event.target.value];
  showNetwork();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = event.target.elements.query.value.trim();
  location.hash = formatSelectionUrl(query ? resolveQuery(query) : null);
});
getElement("map").addEventListener("click", (event) => {
  if (!map.wasDragged) {
    location.hash = formatSelectionUrl(findElementAtPointer(event));
  }
});
getElement("map").addEventListener("pointermove", showTooltip);
getElement("map").addEventListener("pointerleave", showTooltip);
addEventListener("hashchange", refreshDetails);
pollNetwork();
