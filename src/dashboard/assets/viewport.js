// Maps layout positions to the pixels of an element, and pans and zooms with the pointer.

const MAX_MARGIN_PX = 70;
const MIN_ZOOM = 0.5;
const MAX_ZOOM = 200;
const ZOOM_PER_WHEEL_PX = 0.002;
const SITE_RADIUS_PX = 4.5;
const MAX_CLICK_DISTANCE_PX = 4;

export class Viewport {
  #element;
  #bounds = { centerX: 0, centerY: 0, width: 1, height: 1 };
  #zoom = 1;
  #pan = { x: 0, y: 0 };
  #dragDistance = 0;
  #pointers = new Map(); // The last position of each pressed pointer.
  #handleChange;

  constructor(element, handleChange) {
    this.#element = element;
    this.#handleChange = handleChange;
    element.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.zoomBy(Math.exp(-event.deltaY * ZOOM_PER_WHEEL_PX), this.#getOffset(event));
    });
    element.addEventListener("dblclick", () => this.#resetView());
    element.addEventListener("pointerdown", (event) => {
      this.#dragDistance = 0;
      this.#pointers.set(event.pointerId, this.#getOffset(event));
      element.setPointerCapture(event.pointerId);
    });
    element.addEventListener("lostpointercapture", (event) => this.#pointers.delete(event.pointerId));
    element.addEventListener("pointermove", (event) => this.#followPointer(event));
    new ResizeObserver(handleChange).observe(element);
  }

  get zoom() {
    return this.#zoom;
  }

  /** Whether the last press of the pointer moved the map, and so was no click. */
  get wasDragged() {
    return this.#dragDistance > MAX_CLICK_DISTANCE_PX;
  }

  fitPositions(positions) {
    const [[left, right], [top, bottom]] = ["x", "y"].map((axis) => {
      const values = positions.map((position) => position[axis]);
      return [Math.min(...values), Math.max(...values)];
    });
    this.#bounds = {
      centerX: (left + right) / 2,
      centerY: (top + bottom) / 2,
      width: right - left || 1,
      height: bottom - top || 1,
    };
  }

  /** Returns a function from a layout position to {x, y} in CSS pixels. */
  createProjection() {
    const { clientWidth, clientHeight } = this.#element;
    const { centerX, centerY, width, height } = this.#bounds;
    const margin = Math.min(MAX_MARGIN_PX, clientWidth / 10);
    const scale = this.#zoom * Math.min((clientWidth - 2 * margin) / width, (clientHeight - 2 * margin) / height);
    const radius = SITE_RADIUS_PX * this.#zoom ** 0.75;
    return ({ x, y, offsetX, offsetY }) => ({
      x: clientWidth / 2 + this.#pan.x + (x - centerX) * scale + offsetX * radius,
      y: clientHeight / 2 + this.#pan.y + (y - centerY) * scale + offsetY * radius,
    });
  }

  /** The point at the offset {x, y} from the element's center stays where it is. */
  zoomBy(requestedFactor, { x, y } = { x: 0, y: 0 }) {
    const zoom = Math.min(Math.max(this.#zoom * requestedFactor, MIN_ZOOM), MAX_ZOOM);
    const factor = zoom / this.#zoom;
    this.#pan = { x: x + (this.#pan.x - x) * factor, y: y + (this.#pan.y - y) * factor };
    this.#zoom = zoom;
    this.#handleChange();
  }

  /** Centers the first of `positions`, unless one is visible. */
  revealPositions(positions) {
    const { clientWidth, clientHeight } = this.#element;
    const points = positions.map(this.createProjection());
    if (points.length > 0 && !points.some(({ x, y }) => x > 0 && x < clientWidth && y > 0 && y < clientHeight)) {
      this.#panBy(clientWidth / 2 - points[0].x, clientHeight / 2 - points[0].y);
    }
  }

  #getOffset(event) {
    return { x: event.offsetX - this.#element.clientWidth / 2, y: event.offsetY - this.#element.clientHeight / 2 };
  }

  #panBy(dx, dy) {
    this.#pan = { x: this.#pan.x + dx, y: this.#pan.y + dy };
    this.#handleChange();
  }

  // One pointer pans, and two pinch.
  #followPointer(event) {
    const previous = this.#pointers.get(event.pointerId);
    if (!previous) {
      return;
    }
    const current = this.#getOffset(event);
    const measureDistance = (first, second) => Math.hypot(first.x - second.x, first.y - second.y);
    const other = [...this.#pointers.values()].find((point) => point !== previous);
    this.#pointers.set(event.pointerId, current);
    this.#dragDistance += measureDistance(current, previous);
    if (other) {
      this.zoomBy(measureDistance(current, other) / (measureDistance(previous, other) || 1), other);
    } else {
      this.#panBy(current.x - previous.x, current.y - previous.y);
    }
  }

  #resetView() {
    this.#zoom = 1;
    this.#panBy(-this.#pan.x, -this.#pan.y);
  }
}
