// The totals in the header, and the lists of what needs attention.
import { createElement, createMeter, createSection, createSelectionLink, createText, formatCount } from "./elements.js";
import { findCuts, groupByDigest, listAnsweringRouters } from "./network.js";

const MAX_ROW_COUNT = 20;
const FULLEST_DIRECTION_COUNT = 6;

function listDirections(network) {
  return [...network.links.values()].flatMap((link) => link.directions);
}

function createTotal(id, title, className, text) {
  return createElement("div", {}, createElement("dt", {}, title), createElement("dd", { id, className }, text));
}

function createRatioTotal(id, title, count, total) {
  return createTotal(id, title, count === total ? "up" : "down", `${formatCount(count)} / ${formatCount(total)}`);
}

export function createSummary(network) {
  const statuses = listAnsweringRouters(network).map((router) => router.status);
  const sumField = (field) => statuses.reduce((sum, status) => sum + status[field], 0);
  const upLinks = [...network.links.values()].filter((link) => ["up", "drained"].includes(link.state));
  const upTunnelCount = sumField("up_tunnel_count");
  const congestedCount = listDirections(network).filter((direction) => direction.congested).length;
  const countAgreeing = (field) => groupByDigest(network, field)[0]?.length ?? 0;
  // Bandwidth records differ for as long as reservations keep changing, which is no fault.
  const areDatabasesEqual = countAgreeing("database_digest") === statuses.length;
  return [
    createRatioTotal("routers", "Routers ready", sumField("ready"), network.routers.size),
    createRatioTotal("links", "Links up", upLinks.length, network.links.size),
    createRatioTotal("tunnels", "Tunnels up", upTunnelCount, upTunnelCount + sumField("down_tunnel_count")),
    createTotal("congested", "Congested", congestedCount > 0 ? "warning" : "up", formatCount(congestedCount)),
    createRatioTotal("agreement", "Same topology", countAgreeing("topology_digest"), statuses.length),
    createTotal("databases", "Databases", areDatabasesEqual ? "up" : "muted", areDatabasesEqual ? "equal" : "differ"),
  ];
}

export function createOverview(network, measure) {
  const createList = (title, kind, items, describeItem) =>
    createSection(title, items, (item) => [createSelectionLink(kind, item.name), describeItem(item)], MAX_ROW_COUNT);
  const routers = [...network.routers.values()];
  const failingHeadEnds = routers.filter((router) => router.status?.down_tunnel_count > 0);
  const drainedLinks = [...network.links.values()].filter((link) => link.state === "drained");
  const cuts = findCuts(network);
  const directions = listDirections(network).sort((first, second) => measure(second) - measure(first));
  return [
    ...createList("Routers not ready", "router", routers.filter((router) => !router.status?.ready), (router) =>
      router.status ? createText("warning", router.status.not_ready_reason) : createText("down", "no answer"),
    ),
    ...createList("Cut SRLGs", "srlg", cuts.srlgs, (srlg) => createText("down", `${srlg.links.length} down`)),
    ...createList("Down links", "link", cuts.links, () => createText("down", "down")),
    ...createList("Head-ends with down tunnels", "router", failingHeadEnds, (router) =>
      createText("down", `${formatCount(router.status.down_tunnel_count)} down`),
    ),
    ...createList("Different topology", "router", groupByDigest(network, "topology_digest").slice(1).flat(), (router) =>
      createText("warning", `reaches ${formatCount(router.status.reachable_router_count)}`),
    ),
    ...createList("Congested directions", "link", directions.filter((direction) => direction.congested), (direction) =>
      createText("warning", `from ${direction.from}`),
    ),
    ...createList("Drained links", "link", drainedLinks, () => ""),
    ...createList("Fullest directions", "link", directions.slice(0, FULLEST_DIRECTION_COUNT), (direction) =>
      createMeter(measure(direction)),
    ),
  ];
}
