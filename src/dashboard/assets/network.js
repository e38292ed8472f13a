// The page's model of the network, merged from the topology file and from what each router reports.

/** The ratios by which the map can color a link direction. */
export const MEASURES = {
  reserved: (direction) => direction.reserved_mbps / (direction.reservable_mbps || 1),
  load: (direction) => direction.load_mbps / direction.capacity_mbps,
  total: (direction) => (direction.reserved_mbps + direction.load_mbps) / direction.capacity_mbps,
};

function addToGroup(groups, key, value) {
  if (!groups.has(key)) {
    groups.set(key, []);
  }
  groups.get(key).push(value);
}

function getLinkState(directions) {
  if (directions.length === 0) {
    return "unknown";
  }
  if (directions.some((direction) => direction.state === "down")) {
    return "down";
  }
  return directions.some((direction) => direction.drained) ? "drained" : "up";
}

/** `knownLinks` supplies the links whose two routers do not answer. */
function mergeLinks(routers, knownLinks) {
  const links = new Map();
  for (const router of routers.values()) {
    const isDrained = router.status?.drains.some((drain) => drain.kind === "router");
    for (const view of router.links) {
      if (!links.has(view.name)) {
        links.set(view.name, { name: view.name, a: router.name, b: view.neighbor, srlgs: view.srlgs, directions: [] });
      }
      links.get(view.name).directions.push({ ...view, from: router.name, drained: view.drained || isDrained });
    }
  }
  const isUnanswered = (name) => routers.get(name)?.status === null;
  for (const { name, a, b, srlgs } of knownLinks) {
    if (isUnanswered(a) && isUnanswered(b)) {
      links.set(name, { name, a, b, srlgs, directions: [] });
    }
  }
  for (const link of links.values()) {
    link.state = getLinkState(link.directions);
  }
  return links;
}

/** Returns {routers, links, srlgs}, three maps by name. `snapshot` is the document of /api/network. */
export function buildNetwork(snapshot, knownLinks) {
  const routers = new Map();
  for (const { name, status = null, links, error } of snapshot.routers) {
    routers.set(name, { name, status, error, links: links?.links ?? [] });
  }
  const links = mergeLinks(routers, knownLinks);
  const srlgs = new Map();
  for (const link of links.values()) {
    link.srlgs.forEach((srlg) => addToGroup(srlgs, srlg, link));
  }
  return { routers, links, srlgs };
}

export function listAnsweringRouters(network) {
  return [...network.routers.values()].filter((router) => router.status);
}

/** Groups the answering routers by the status field `digestField`, the largest group first. */
export function groupByDigest(network, digestField) {
  const groups = new Map();
  listAnsweringRouters(network).forEach((router) => addToGroup(groups, router.status[digestField], router));
  return [...groups.values()].sort((first, second) => second.length - first.length);
}

/** Returns the SRLGs whose links are all down, largest first, and the down links outside them. */
export function findCuts(network) {
  const isDown = (link) => link.state === "down";
  const candidates = [...network.srlgs].filter(([, links]) => links.every(isDown));
  const covered = new Set();
  const srlgs = [];
  for (const [name, links] of candidates.sort((first, second) => second[1].length - first[1].length)) {
    if (links.some((link) => !covered.has(link))) {
      srlgs.push({ name, links });
      links.forEach((link) => covered.add(link));
    }
  }
  return { srlgs, links: [...network.links.values()].filter((link) => isDown(link) && !covered.has(link)) };
}
