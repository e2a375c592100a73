import {BaseMap} from "./base_map.js";
import {COLORS, drawDisc, drawLine, drawText, getLoadColor, resetCanvas} from "./canvas.js";
import {CapacityLayer} from "./capacity_layer.js";
import {addTooltip, formatCount,
  formatRate, getElement, getTypedElement, removeRolePrefix} from "./dom.js";
import {Projection, wrapLongitude} from "./projection.js";
import {getLinkColor} from "./user_panel.js";

/** @typedef {CanvasRenderingContext2D} Context */
/** @typedef {import("./api.js").TerminalState} TerminalState */

const HIT_RADIUS = 10;
const SATELLITE_SPEED_DEG_PER_S = 0.06;
/** A frame is skipped if the satellites have moved less than this. */
const MIN_VISIBLE_PIXELS = 0.05;
/** Names are drawn when the view is at most this high. */
const MAX_LABEL_HEIGHT_DEG = 45;

/** @param {Context} context @param {number[]} point */
function drawCross(context, [x, y]) {
  drawLine(context, [[x - 4, y - 4], [x + 4, y + 4]], COLORS.bad, 2);
  drawLine(context, [[x - 4, y + 4], [x + 4, y - 4]], COLORS.bad, 2);
}

/** @param {Context} context @param {number[]} point */
function drawRing(context, [x, y]) {
  context.beginPath();
  context.arc(x, y, 7, 0, 2 * Math.PI);
  Object.assign(context, {strokeStyle: COLORS.bad, lineWidth: 1.5}).stroke();
}

/** @param {Context} context @param {number[]} point */
function drawIsolationMark(context, [x, y]) {
  context.beginPath();
  context.arc(x, y, 5, 0, 2 * Math.PI);
  Object.assign(context, {strokeStyle: COLORS.warning, lineWidth: 2}).stroke();
  drawLine(context, [[x - 6, y + 6], [x + 6, y - 6]], COLORS.warning, 2);
}

export class MapPanel {
  /**
   * @param {import("./api.js").Network} network @param {Path2D} land
   * @param {(node: number) => void} selectNode @param {import("./api.js").Api} api
   */
  constructor(network, land, selectNode, api) {
    this.network = network;
    this.land = land;
    this.canvas = getTypedElement("map", HTMLCanvasElement);
    this.baseMap = new BaseMap(getTypedElement("map-base", HTMLCanvasElement), land, network);
    this.projection = new Projection();
    this.capacity = new CapacityLayer(api, this.projection);
    this.frameKey = "";
    /** @type {import("./api.js").AccessNodeList} */
    this.nodes = {time_s: 0, next_time_s: 1, access_nodes: []};
    /** @type {string[]} */
    this.downNodes = [];
    /** @type {import("./api.js").GatewayLoad[]} */
    this.gatewayLoads = [];
    /** @type {import("./api.js").TileProblem[]} */
    this.worstTiles = [];
    /**
     * The pixel of each access node in the last frame.
     * @type {number[][]}
     */
    this.nodePixels = [];

    const scale = [0, 0.25, 0.5, 0.75, 1].map(getLoadColor);
    getElement("load-scale").style.background = `linear-gradient(to right, ${scale.join()})`;
    getElement("show-world").onclick = () => this.projection.fitWorld();
    getElement("show-users").onclick = () => this.fitUsers();
    addTooltip(this.canvas, (x, y) => this.describePoint(x, y));
    this.addPointerListeners(selectNode);
    this.readSize();
    this.fitUsers();
  }

  /** @param {(node: number) => void} selectNode */
  addPointerListeners(selectNode) {
    this.canvas.addEventListener("pointerdown", event => {
      this.canvas.setPointerCapture(event.pointerId);
      const node = findNearestPixel(this.nodePixels, event.offsetX, event.offsetY);
      if (node >= 0) selectNode(node);
    });
    this.canvas.addEventListener("pointermove", event => {
      if (event.buttons) this.projection.panView(event.movementX, event.movementY);
    });
    this.canvas.addEventListener("wheel", event => {
      event.preventDefault();
      this.projection.zoomView(Math.exp(-event.deltaY / 400), event.offsetX, event.offsetY);
    }, {passive: false});
  }

  fitUsers() {
    this.projection.fitPositions(this.network.regions.flatMap(region => region.tiles));
  }

  /** @param {number} x @param {number} y */
  describePoint(x, y) {
    const {gateways, access_nodes: names} = this.network;
    const gatewayPixels = gateways.map(({position}) => this.projection.toPixel(position));
    const index = findNearestPixel([...gatewayPixels, ...this.nodePixels], x, y);
    if (index < 0) {
      return this.capacity.describeArea(findNearestPixel(this.capacity.getPixels(), x, y));
    }
    const gateway = gateways[index];
    if (gateway) return `gateway:${gateway.name}\n${this.describeGateway(gateway)}`;
    const nodeIndex = index - gateways.length;
    const node = this.nodes.access_nodes[nodeIndex];
    const load = `fullest beam ${Math.round(100 * node.max_beam_load)}%`;
    const details = node.state === "up" ?
      `${formatCount(node.link_count)} links, ${load}` : node.state.replace("_", " ");
    const isolation = node.is_isolated ? "isolated: reaches no gateway\n" : "";
    return `${names[nodeIndex]}\n${isolation}${details}${this.describePayload(nodeIndex)}`;
  }

  /** @param {{name: string, zone: string}} gateway */
  describeGateway({name, zone}) {
    const load = this.gatewayLoads.find(each => each.name === name);
    if (!load) return `zone ${zone}`;
    return `zone ${zone}\n${formatRate(load.leased_bps)} of ${formatRate(load.capacity_bps)} ` +
      `leased, ${formatRate(load.floor_bps)} for minimums`;
  }

  /** @param {number} nodeIndex */
  describePayload(nodeIndex) {
    const payload = this.network.payloads.find(each => each.access_nodes.includes(nodeIndex));
    if (!payload) return "";
    const feeder = payload.feeder_bps ? `, feeder ${formatRate(payload.feeder_bps)}` : "";
    const kind = payload.inter_satellite_links ? "" : ", bent pipe";
    const beams = `${payload.beam_columns} by ${payload.beam_rows} beams`;
    return `\npayload ${payload.name}, ${beams} of ${payload.bandwidth_mhz} MHz${kind}${feeder}`;
  }

  readSize() {
    this.projection.width = this.canvas.clientWidth;
    this.projection.height = this.canvas.clientHeight;
  }

  /** @param {number} timeS @param {number} selectedNode @param {TerminalState=} terminal */
  drawFrame(timeS, selectedNode, terminal) {
    this.readSize();
    this.baseMap.showView(this.projection);
    const travelPixels = timeS * SATELLITE_SPEED_DEG_PER_S * this.projection.getScale()[1];
    const frameKey = JSON.stringify([this.baseMap.viewKey, this.nodes.time_s, selectedNode,
      this.worstTiles, this.capacity.areas, terminal && terminal.time_s,
      Math.floor(travelPixels / MIN_VISIBLE_PIXELS)]);
    if (frameKey === this.frameKey) return;
    this.frameKey = frameKey;

    const {context} = resetCanvas(this.canvas);
    this.capacity.drawAreas(context);
    this.locateNodes(timeS);
    const isZoomed = this.projection.heightDeg <= MAX_LABEL_HEIGHT_DEG;
    const selectedPixel = this.nodePixels[selectedNode];
    if (selectedPixel) drawDisc(context, selectedPixel, isZoomed ? 13 : 9, `${COLORS.text}40`);
    this.drawGateways(context, isZoomed);
    if (terminal) this.drawTerminal(context, terminal);
    this.nodePixels.forEach((pixel, index) => this.drawNode(context, index, pixel, isZoomed));
    for (const {position} of this.worstTiles) drawRing(context, this.projection.toPixel(position));
  }

  /** @param {number} timeS */
  locateNodes(timeS) {
    const {time_s: startS, next_time_s: endS, access_nodes: nodes} = this.nodes;
    const fraction = Math.min((timeS - startS) / (endS - startS), 1);
    this.nodePixels = nodes.map(({position: start, next_position: end}) => {
      if (!start || !end) return [NaN, NaN];
      return this.projection.toPixel([start[0] + fraction * (end[0] - start[0]),
        start[1] + fraction * wrapLongitude(end[1] - start[1])]);
    });
  }

  /**
   * @param {Context} context @param {number} index @param {number[]} pixel
   * @param {boolean} isZoomed
   */
  drawNode(context, index, [x, y], isZoomed) {
    if (!(x > 0 && x < this.projection.width && y > 0 && y < this.projection.height)) return;
    const node = this.nodes.access_nodes[index];
    const isIdle = node.link_count === 0;
    const radius = (isIdle ? 1.2 : 1.2 + 0.35 * Math.log10(node.link_count)) * (isZoomed ? 2.2 : 1);
    const color = isIdle ? `${COLORS.muted}90` : getLoadColor(node.max_beam_load);
    if (node.state === "down") {
      drawCross(context, [x, y]);
    } else if (node.is_isolated) {
      drawIsolationMark(context, [x, y]);
    } else if (this.network.access_nodes[index].startsWith("satellite:")) {
      drawDisc(context, [x, y], radius, color);
      if (!isZoomed || isIdle) return;
      const name = removeRolePrefix(this.network.access_nodes[index]);
      drawText(context, name, x, y - 15, "center", COLORS.text);
    } else {
      context.fillStyle = color;
      context.fillRect(x - radius / 2, y - radius / 2, radius, radius);
    }
  }

  /** @param {Context} context @param {boolean} isZoomed */
  drawGateways(context, isZoomed) {
    for (const {name, position} of this.network.gateways) {
      const [x, y] = this.projection.toPixel(position);
      const isFull = this.gatewayLoads.some(load => load.name === name && load.is_full);
      if (this.downNodes.includes(`gateway:${name}`)) drawCross(context, [x, y]);
      else drawText(context, "▲", x, y, "center", isFull ? COLORS.accent : COLORS.text);
      if (isZoomed) drawText(context, name, x - 9, y, "right");
    }
  }

  /** @param {Context} context @param {TerminalState} terminal */
  drawTerminal(context, terminal) {
    const pixel = this.projection.toPixel([terminal.lat_deg, terminal.lon_deg]);
    for (const link of terminal.links) {
      const nodePixel = this.nodePixels[link.access_node];
      // A longer line would cross the seam of the projection.
      if (nodePixel && Math.abs(nodePixel[0] - pixel[0]) < 180 * this.projection.getScale()[0]) {
        drawLine(context, [pixel, nodePixel], getLinkColor(link), 1.5);
      }
    }
    drawDisc(context, pixel, 5, COLORS.text);
    drawDisc(context, pixel, 3, COLORS.accent);
  }
}

/**
 * Returns -1 if no pixel is within HIT_RADIUS.
 * @param {number[][]} pixels @param {number} x @param {number} y
 */
function findNearestPixel(pixels, x, y) {
  let nearest = {index: -1, distance: HIT_RADIUS};
  pixels.forEach((pixel, index) => {
    const distance = Math.hypot(pixel[0] - x, pixel[1] - y);
    if (distance < nearest.distance) nearest = {index, distance};
  });
  return nearest.index;
}
