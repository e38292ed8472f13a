// Draws the network on a canvas. Each half of a link shows the direction that leaves the router at that end.
import { computeLayout } from "./layout.js";
import { computeDistance, computeLinkShape, computePolylineDistance } from "./link_shapes.js";
import { Viewport } from "./viewport.js";

/** From an empty to a full direction. Lightness rises throughout, so the order needs no color vision. */
export const SCALE_COLORS = [
  "#23395d", "#264a73", "#275c85", "#276f92", "#2a8399", "#35979a",
  "#4dab95", "#72bd8a", "#a2cc7b", "#d3d86c", "#ffe066",
];
const ROUTER_COLOR = "#a9bad3";
const UNKNOWN_COLOR = "#4a5568";
const HALO_ALPHA = "38";
const LABEL_SPACING_PX = 110;
const HIT_DISTANCE_PX = 6;
const LANE_SPACING_PX = 4.5;
const MIN_VISIBLE_LINK_PX = 14;
const RING_MARGINS_PX = { down: 7, congested: 11, drained: 15 }; // They differ, so that no ring hides another kind.

function getThemeColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/** Returns the name of the theme's color for a link that needs attention, or null. */
function getAlertColorName({ state, directions }) {
  if (state !== "down" && directions.some((direction) => direction.congested)) {
    return "congested";
  }
  return ["down", "drained"].includes(state) ? state : null;
}

function findNearest(items, getDistance) {
  let nearest = null;
  let smallestDistance = HIT_DISTANCE_PX;
  for (const item of items) {
    const distance = getDistance(item);
    if (distance < smallestDistance) {
      [nearest, smallestDistance] = [item, distance];
    }
  }
  return nearest;
}

export class NetworkMap {
  #context;
  #viewport;
  #positions = new Map();
  // In pixels, as last drawn.
  #points = new Map();
  #shapes = new Map();
  #rings = [];
  #scene = null;
  #isDrawScheduled = false;

  constructor(canvas) {
    this.#context = canvas.getContext("2d");
    this.#viewport = new Viewport(canvas, () => this.#scheduleDraw());
  }

  get viewport() {
    return this.#viewport;
  }

  revealHighlight() {
    const { network, highlight } = this.#scene;
    const links = [...highlight.links, ...(highlight.standbyLinks ?? [])];
    const ends = links.flatMap((name) => [network.links.get(name)?.a, network.links.get(name)?.b]);
    const positions = [...highlight.routers, ...ends].map((name) => this.#positions.get(name));
    this.#viewport.revealPositions(positions.filter(Boolean));
  }

  /** `scene` is {network, topology, measure, highlight: {routers, links, standbyLinks, isDashed}}. */
  showScene(scene) {
    const links = [...scene.network.links.values()];
    const names = [...new Set([...scene.network.routers.keys(), ...links.map((link) => link.b)])];
    if (names.length !== this.#positions.size || names.some((name) => !this.#positions.has(name))) {
      this.#positions = computeLayout(names, links, scene.topology.routers);
      this.#viewport.fitPositions([...this.#positions.values()]);
    }
    this.#scene = scene;
    this.#scheduleDraw();
  }

  /** Returns {kind, name} of the router or the link at `point`, or null. */
  findElement(point) {
    if (this.#points.size === 0) {
      return null;
    }
    const router = findNearest(this.#points, ([, center]) => computeDistance(center, point));
    const ring = findNearest(this.#rings, ({ center, radius }) => Math.abs(computeDistance(center, point) - radius));
    if (router || ring) {
      return router ? { kind: "router", name: router[0] } : { kind: "link", name: ring.name };
    }
    // A link that needs attention is wider than the others, and is drawn over them.
    const link = findNearest(this.#shapes, ([, { polyline, colorName }]) =>
      computePolylineDistance(point, polyline) - (colorName ? this.#getSymbolScale() : 0),
    );
    return link && { kind: "link", name: link[0] };
  }

  #scheduleDraw() {
    if (this.#scene && !this.#isDrawScheduled) {
      this.#isDrawScheduled = true;
      requestAnimationFrame(() => {
        this.#isDrawScheduled = false;
        this.#drawScene();
      });
    }
  }

  #drawScene() {
    const canvas = this.#context.canvas;
    canvas.width = canvas.clientWidth * devicePixelRatio; // This also clears the canvas.
    canvas.height = canvas.clientHeight * devicePixelRatio;
    this.#context.scale(devicePixelRatio, devicePixelRatio);
    const project = this.#viewport.createProjection();
    this.#points = new Map([...this.#positions].map(([name, position]) => [name, project(position)]));
    const { network, highlight } = this.#scene;
    const spacing = LANE_SPACING_PX * this.#getSymbolScale();
    const computeShape = (link) =>
      ({ ...computeLinkShape(link, this.#points, spacing), colorName: getAlertColorName(link) });
    this.#shapes = new Map([...network.links].map(([name, link]) => [name, computeShape(link)]));
    this.#drawLinks();
    const getPolylines = (links = []) => links.map((name) => this.#shapes.get(name)?.polyline).filter(Boolean);
    const [polylines, standbyPolylines] = [highlight.links, highlight.standbyLinks].map((links) => getPolylines(links));
    this.#strokePolylines([...polylines, ...standbyPolylines], getThemeColor("background"), 7);
    this.#strokePolylines(standbyPolylines, getThemeColor("standby"), 3, [10, 4]);
    this.#strokePolylines(polylines, getThemeColor("selected"), 3, highlight.isDashed ? [5, 5] : []);
    this.#drawRouters();
    this.#drawRings();
    this.#drawLabels();
  }

  // The fullest directions and the exceptional states are drawn last, so that nearby links do not hide them.
  #drawLinks() {
    const levels = SCALE_COLORS.map(() => []);
    const polylines = { unknown: [], drained: [], congested: [], down: [] };
    for (const link of this.#scene.network.links.values()) {
      const { polyline, halves } = this.#shapes.get(link.name);
      polylines[link.state]?.push(polyline);
      for (const direction of link.directions.filter(({ from }) => halves.has(from))) {
        if (direction.congested && link.state !== "down") {
          polylines.congested.push(halves.get(direction.from));
        } else if (link.state === "up") {
          const level = Math.round(Math.min(this.#scene.measure(direction), 1) * (levels.length - 1));
          levels[level].push(halves.get(direction.from));
        }
      }
    }
    const width = this.#getSymbolScale();
    this.#strokePolylines(polylines.down, getThemeColor("down") + HALO_ALPHA, 10 * width);
    this.#strokePolylines(polylines.unknown, UNKNOWN_COLOR, width, [2, 4]);
    levels.forEach((level, index) => this.#strokePolylines(level, SCALE_COLORS[index], width));
    this.#strokePolylines(polylines.drained, getThemeColor("drained"), 1.5 * width, [7, 4]);
    this.#strokePolylines(polylines.congested, getThemeColor("congested"), 2 * width);
    this.#strokePolylines(polylines.down, getThemeColor("down"), 2 * width, [3, 3]);
  }

  // The routers cover a short link, such as one inside a site, so a ring marks it if it needs attention.
  #drawRings() {
    const scale = this.#getSymbolScale();
    const context = Object.assign(this.#context, { lineWidth: 2.5 });
    context.setLineDash([]);
    this.#rings = [];
    for (const [name, { length, middle, colorName }] of this.#shapes) {
      if (colorName && length < MIN_VISIBLE_LINK_PX + 4 * scale) {
        const radius = length / 2 + 2 * scale + RING_MARGINS_PX[colorName];
        this.#rings.push({ name, center: middle, radius });
        context.strokeStyle = getThemeColor(colorName);
        context.beginPath();
        context.arc(middle.x, middle.y, radius, 0, 2 * Math.PI);
        context.stroke();
      }
    }
  }

  // Symbols are larger where the routers have more room.
  #getSymbolScale() {
    return Math.min(Math.max((20 * this.#viewport.zoom) / Math.sqrt(this.#points.size), 1), 2.5);
  }

  // One stroke for each polyline: a rasterizer is much slower on one path that crosses itself often.
  #strokePolylines(polylines, color, width, dashes = []) {
    const context = Object.assign(this.#context, { strokeStyle: color, lineWidth: width });
    context.setLineDash(dashes);
    for (const polyline of polylines) {
      context.beginPath();
      polyline.forEach(({ x, y }) => context.lineTo(x, y));
      context.stroke();
    }
  }

  #drawRouters() {
    const { network, highlight } = this.#scene;
    const radius = 2 * this.#getSymbolScale();
    const fillCircle = ({ x, y }, color, circleRadius) => {
      this.#context.fillStyle = color;
      this.#context.beginPath();
      this.#context.arc(x, y, circleRadius, 0, 2 * Math.PI);
      this.#context.fill();
    };
    for (const [name, point] of this.#points) {
      const router = network.routers.get(name);
      if (highlight.routers.includes(name)) {
        fillCircle(point, getThemeColor("selected"), radius + 4);
      }
      if (router && !router.status?.ready) {
        fillCircle(point, getThemeColor(router.status ? "warning" : "down"), radius + 2);
      } else {
        fillCircle(point, router ? ROUTER_COLOR : UNKNOWN_COLOR, radius);
      }
    }
  }

  // Labels appear once the routers have room for them, and a label that would overlap another is left out.
  #drawLabels() {
    const context = Object.assign(this.#context, {
      font: "12px system-ui, sans-serif",
      textAlign: "center",
      fillStyle: getThemeColor("text"),
      strokeStyle: getThemeColor("background"),
      lineWidth: 4,
      lineJoin: "round",
    });
    context.setLineDash([]);
    const { clientWidth, clientHeight } = context.canvas;
    const hasRoom = (clientWidth * this.#viewport.zoom) / Math.sqrt(this.#points.size) > LABEL_SPACING_PX;
    const boxes = [];
    for (const name of new Set([...this.#scene.highlight.routers, ...(hasRoom ? this.#points.keys() : [])])) {
      const point = this.#points.get(name);
      if (!(point?.x > 0 && point.x < clientWidth && point.y > 0 && point.y < clientHeight)) {
        continue;
      }
      // The label of a site's router points away from the site.
      const { offsetX, offsetY } = this.#positions.get(name);
      const width = context.measureText(name).width;
      const x = point.x + (Math.sign(offsetX) * width) / 2;
      const y = point.y + (offsetY > 0 ? 20 : -12);
      if (boxes.every((box) => Math.abs(box.x - x) > (box.width + width) / 2 + 4 || Math.abs(box.y - y) > 14)) {
        boxes.push({ x, y, width });
        context.strokeText(name, x, y);
        context.fillText(name, x, y);
      }
    }
  }
}
