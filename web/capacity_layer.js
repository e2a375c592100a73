// The remaining capacity for minimums on the map, and a list of the fullest areas.

import {describeError, pollWhileVisible} from "./api.js";
import {drawDisc, getLoadColor} from "./canvas.js";
import {createElement, createRow, formatPosition, formatRate, getElement, setText} from "./dom.js";

/**
 * @typedef {{lat_deg: number, lon_deg: number, spare_rate_bps: number, used_share: number}} Area
 */

const POLL_PAUSE_MS = 2000;
const MAX_LISTED_AREA_COUNT = 6;
const MIN_RADIUS = 5;
const AREA_RADIUS_DEG = 1.5;

/** @param {Area} area */
function formatSpareRate(area) {
  return formatRate(Math.floor(area.spare_rate_bps / 1e5) * 1e5);
}

/** @param {Area} area */
function formatUsedShare(area) {
  return `${Math.round(100 * area.used_share)}%`;
}

export class CapacityLayer {
  /**
   * @param {import("./api.js").Api} api
   * @param {import("./projection.js").Projection} projection
   */
  constructor(api, projection) {
    this.projection = projection;
    /** @type {Area[]} */
    this.areas = [];
    const button = getElement("show-capacity");
    const panel = getElement("capacity");
    const updateAreas = async () => {
      if (panel.hidden) return;
      try {
        const {areas} = await api.getJson("capacity");
        this.showAreas(panel.hidden ? [] : areas, areas.length > 0 ? "" : "No minimum is sold");
      } catch (error) {
        this.showAreas([], `Unknown: ${describeError(error)}`);
      }
    };
    button.onclick = () => {
      panel.hidden = !panel.hidden;
      button.setAttribute("aria-pressed", String(!panel.hidden));
      this.showAreas([], "Loading");
      updateAreas();
    };
    pollWhileVisible(POLL_PAUSE_MS, updateAreas, () => {});
  }

  /** @param {Area[]} areas @param {string} note */
  showAreas(areas, note) {
    this.areas = areas;
    setText("capacity-note", note);
    const listedAreas = areas.slice(0, MAX_LISTED_AREA_COUNT);
    getElement("capacity-areas").replaceChildren(...listedAreas.map(area => {
      const swatch = createElement("i", "swatch");
      swatch.style.background = getLoadColor(area.used_share);
      return createRow([[swatch, formatPosition([area.lat_deg, area.lon_deg], 1)],
        formatUsedShare(area), formatSpareRate(area)]);
    }));
  }

  getPixels() {
    return this.areas.map(area => this.projection.toPixel([area.lat_deg, area.lon_deg]));
  }

  /** @param {number} index */
  describeArea(index) {
    const area = this.areas[index];
    if (!area) return "";
    const spareRate = `roughly ${formatSpareRate(area)} spare, before fade margins`;
    return `${formatUsedShare(area)} used\n${spareRate}`;
  }

  /** @param {CanvasRenderingContext2D} context */
  drawAreas(context) {
    const radius = Math.max(MIN_RADIUS, AREA_RADIUS_DEG * this.projection.getScale()[1]);
    const pixels = this.getPixels();
    context.globalAlpha = 0.45;
    // The fullest are drawn last.
    for (let index = pixels.length - 1; index >= 0; --index) {
      drawDisc(context, pixels[index], radius, getLoadColor(this.areas[index].used_share));
    }
    context.globalAlpha = 1;
  }
}
