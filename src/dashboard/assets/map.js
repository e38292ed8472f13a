// Draws the network on a canvas. Each half of a link shows the direction that leaves the router at that end.
import { computeLayout } from "./layout.js";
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

function getThemeColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

function computeSegmentDistance(point, start, end) {
  const dx = end.x - start.x;
  const dy = end.y - start.y;
  const projection = ((point.x - start.x) * dx + (point.y - start.y) * dy) / (dx * dx + dy * dy || 1);
  const fraction = Math.min(Math.max(projection, 0), 1);
  return Math.hypot(start.x + fraction * dx - point.x, start.y + fraction * dy - point.y);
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
  #points = new Map(); // In pixels, as last drawn.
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
    const ends = highlight.links.flatMap((name) => [network.links.get(name)?.a, network.links.get(name)?.b]);
    const positions = [...highlight.routers, ...ends].map((name) => this.#positions.get(name));
    this.#viewport.revealPositions(positions.filter(Boolean));
  }

  /** `scene` is {network, topology, measure, highlight: {routers, links, isDashed}}. */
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
    const router = findNearest(this.#points, ([, { x, y }]) => Math.hypot(x - point.x, y - point.y));
    if (router) {
      return { kind: "router", name: router[0] };
    }
    const link = findNearest(this.#scene.network.links.values(), (candidate) =>
      computeSegmentDistance(point, ...this.#getEnds(candidate)),
    );
    return link && { kind: "link", name: link.name };
  }

  #getEnds(link) {
    return [this.#points.get(link.a), this.#points.get(link.b)];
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
    this.#drawLinks();
    const highlightedLinks = highlight.links.map((name) => network.links.get(name)).filter(Boolean);
    const segments = highlightedLinks.map((link) => this.#getEnds(link));
    this.#strokeSegments(segments, getThemeColor("background"), 7);
    this.#strokeSegments(segments, getThemeColor("selected"), 3, highlight.isDashed ? [5, 5] : []);
    this.#drawRouters();
    this.#drawLabels();
  }

  // The fullest directions and the exceptional states are drawn last, so that parallel links do not hide them.
  #drawLinks() {
    const levels = SCALE_COLORS.map(() => []);
    const segments = { unknown: [], drained: [], congested: [], down: [] };
    for (const link of this.#scene.network.links.values()) {
      const [start, end] = this.#getEnds(link);
      if (link.state !== "up") {
        segments[link.state].push([start, end]);
        continue;
      }
      const middle = { x: (start.x + end.x) / 2, y: (start.y + end.y) / 2 };
      for (const direction of link.directions) {
        const level = Math.round(Math.min(this.#scene.measure(direction), 1) * (levels.length - 1));
        (direction.congested ? segments.congested : levels[level]).push([this.#points.get(direction.from), middle]);
      }
    }
    const width = this.#getSymbolScale();
    this.#strokeSegments(segments.unknown, UNKNOWN_COLOR, width, [2, 4]);
    levels.forEach((level, index) => this.#strokeSegments(level, SCALE_COLORS[index], width));
    this.#strokeSegments(segments.drained, getThemeColor("drained"), 1.5 * width, [7, 4]);
    this.#strokeSegments(segments.congested, getThemeColor("congested"), 2 * width);
    this.#strokeSegments(segments.down, getThemeColor("down") + HALO_ALPHA, 10 * width);
    this.#strokeSegments(segments.down, getThemeColor("down"), 2 * width, [3, 3]);
  }

  // Symbols are larger where the routers have more room.
  #getSymbolScale() {
    return Math.min(Math.max((20 * this.#viewport.zoom) / Math.sqrt(this.#points.size), 1), 2.5);
  }

  // One stroke for each segment: a rasterizer is much slower on one path that crosses itself often.
  #strokeSegments(segments, color, width, dashes = []) {
    const context = Object.assign(this.#context, { strokeStyle: color, lineWidth: width });
    context.setLineDash(dashes);
    for (const [start, end] of segments) {
      context.beginPath();
      context.moveTo(start.x, start.y);
      context.lineTo(end.x, end.y);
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
