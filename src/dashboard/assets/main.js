// Connects the page's parts: it polls the network, and redraws on each answer and on each input.
import { fetchView } from "./api.js";
import { NO_HIGHLIGHT, createLoadingDetails, loadDetails } from "./details.js";
import { expandedTables, formatPercent } from "./elements.js";
import { formatSelectionUrl, getSelection } from "./location.js";
import { NetworkMap, SCALE_COLORS } from "./map.js";
import { MEASURES, buildNetwork } from "./network.js";
import { createOverview, createSummary } from "./overview.js";
import { updatePanel } from "./panels.js";
import { resolveQuery } from "./search.js";

const RETRY_INTERVAL_MS = 2000;
const AGE_UPDATE_INTERVAL_MS = 250;
const STALE_MARGIN_MS = 1000;
const TIMEOUT_MARGIN_MS = 10_000;
const TOOLTIP_OFFSET_PX = 14;
const DOUBLE_CLICK_TIME_MS = 250;

const getElement = (id) => document.getElementById(id);
const map = new NetworkMap(getElement("map"));
const scene = { topology: null, network: null, measure: MEASURES.reserved, highlight: NO_HIGHLIGHT };
const panel = document.querySelector("aside");
const loadTime = Date.now();
// `detailsTime` is when the data of the selection was last known to be current.
const polling = { intervalMs: 1000, detailsTime: null, error: null };
let detailsRequest = null; // The AbortController of the running load.
let pointer = null; // Its position while it hovers over the map.
let firstClick = null; // {timer, previousSelection} of the last single click on the map.

// A round of the server starts within one interval of a request, and ends within another.
const getMaxAnswerTimeMs = () => 2 * polling.intervalMs;
const createTimeout = () => AbortSignal.timeout(getMaxAnswerTimeMs() + TIMEOUT_MARGIN_MS);
const isStale = (time) => Date.now() - time > getMaxAnswerTimeMs() + STALE_MARGIN_MS;

function showAge() {
  const networkTime = scene.network?.time ?? loadTime;
  const ageText = `${Math.max(Math.floor((Date.now() - networkTime) / 1000), 0)} s`;
  const isNetworkStale = isStale(networkTime) || polling.error !== null;
  const warning = scene.network ? `This page is ${ageText} out of date.` : "This page has no data.";
  getElement("age").textContent = scene.network ? `updated ${ageText} ago` : "";
  document.body.classList.toggle("stale", isNetworkStale);
  const areDetailsStale = polling.detailsTime !== null && (isNetworkStale || isStale(polling.detailsTime));
  getElement("details").classList.toggle("stale", areDetailsStale);
  Object.assign(getElement("connection-error"), {
    hidden: !isNetworkStale,
    textContent: `${warning} ${polling.error ?? ""}`,
  });
}

function showNetwork() {
  if (scene.network) {
    updatePanel("summary", createSummary(scene.network));
    updatePanel("overview", createOverview(scene.network, scene.measure));
    map.showScene(scene);
    requestAnimationFrame(showTooltip); // After the map has been drawn.
  }
}

function showDetails({ elements, highlight, time = null }) {
  updatePanel("details", elements);
  polling.detailsTime = time;
  showAge();
  scene.highlight = highlight;
  map.showScene(scene);
}

/** Returns whether the panel shows the result. */
async function refreshDetails() {
  const selection = getSelection();
  if (!selection || detailsRequest) {
    return false;
  }
  const request = (detailsRequest = new AbortController());
  const isSearch = selection.kind === "search"; // It has a timeout for each router.
  const signal = isSearch ? request.signal : AbortSignal.any([request.signal, createTimeout()]);
  const details = await loadDetails(selection, scene, signal);
  if (request.signal.aborted) {
    return false;
  }
  detailsRequest = null;
  showDetails(details);
  return true;
}

async function showSelection() {
  detailsRequest?.abort();
  detailsRequest = null;
  if (scene.network) {
    const selection = getSelection();
    showDetails(selection ? createLoadingDetails(selection) : { elements: [], highlight: NO_HIGHLIGHT });
    panel.scrollTop = 0;
    // On a narrow screen the whole page scrolls.
    if (selection && getElement("details").getBoundingClientRect().top < 0) {
      getElement("search").scrollIntoView();
    }
    if (await refreshDetails()) {
      map.revealHighlight();
    }
  }
}

async function refreshNetwork() {
  const startTime = Date.now();
  const snapshot = await fetchView(createTimeout(), "network");
  polling.intervalMs = snapshot.interval_ms;
  const networkTime = Math.min(Date.now(), startTime + getMaxAnswerTimeMs());
  const previous = scene.network;
  const joinNames = (routers) => routers.filter((router) => !router.isUnlisted).map((router) => router.name).join();
  if (!previous || joinNames(snapshot.routers) !== joinNames([...previous.routers.values()])) {
    scene.topology = await fetchView(createTimeout(), "topology");
    getElement("network-name").textContent = scene.topology.name;
  }
  scene.network = buildNetwork(snapshot, networkTime, scene.topology, previous);
  showNetwork();
  if (!previous) {
    showSelection();
  } else {
    refreshDetails();
  }
}

// The server paces its answers. A hidden tab gets no animation frame, so it stops polling.
async function pollNetwork() {
  try {
    await refreshNetwork();
    polling.error = null;
    requestAnimationFrame(pollNetwork);
  } catch (error) {
    polling.error = error.message;
    setTimeout(() => requestAnimationFrame(pollNetwork), RETRY_INTERVAL_MS);
  }
  showAge();
}

// A double click only resets the view. Its first click selects late, and a slower second click undoes that.
function handleMapClick(event) {
  clearTimeout(firstClick?.timer);
  if (event.detail > 1 && firstClick) {
    location.replace(formatSelectionUrl(firstClick.previousSelection));
    return;
  }
  const element = map.viewport.wasDragged ? null : map.findElement({ x: event.offsetX, y: event.offsetY });
  const timer = element && setTimeout(() => location.assign(formatSelectionUrl(element)), DOUBLE_CLICK_TIME_MS);
  firstClick = { timer, previousSelection: getSelection() };
}

function showTooltip() {
  const element = pointer && map.findElement(pointer);
  const tooltip = Object.assign(getElement("tooltip"), { hidden: !element });
  if (element) {
    const { state = "up", directions = [] } = (element.kind === "link" && scene.network.links.get(element.name)) || {};
    const lines = directions.map((direction) => `from ${direction.from}: ${formatPercent(scene.measure(direction))}`);
    tooltip.textContent = [state === "up" ? element.name : `${element.name}: ${state}`, ...lines].join("\n");
    const maxLeft = getElement("map").clientWidth - tooltip.offsetWidth;
    tooltip.style.left = `${Math.min(pointer.x + TOOLTIP_OFFSET_PX, maxLeft)}px`;
    tooltip.style.top = `${pointer.y + TOOLTIP_OFFSET_PX}px`;
  }
}

function trackPointer(event) {
  pointer = event.buttons === 0 && event.type === "pointermove" ? { x: event.offsetX, y: event.offsetY } : null;
  showTooltip();
}

getElement("scale").style.background = `linear-gradient(to right, ${SCALE_COLORS.join(", ")})`;
getElement("legend").addEventListener("change", (event) => {
  scene.measure = MEASURES[event.target.value];
  showNetwork();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = event.target.elements.query.value.trim();
  location.hash = formatSelectionUrl(query ? resolveQuery(query, scene.network) : null);
});
getElement("map").addEventListener("click", handleMapClick);
getElement("zoom").addEventListener("click", (event) => map.viewport.zoomBy(Number(event.target.value ?? 1)));
panel.addEventListener("click", (event) => {
  if (event.target.matches("button")) {
    expandedTables.add(event.target.value);
    showNetwork();
    refreshDetails();
  }
});
getElement("map").addEventListener("pointermove", trackPointer);
getElement("map").addEventListener("pointerleave", trackPointer);
addEventListener("hashchange", showSelection);
setInterval(showAge, AGE_UPDATE_INTERVAL_MS);
pollNetwork();
