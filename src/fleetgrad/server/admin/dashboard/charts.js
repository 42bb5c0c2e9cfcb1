// Line and bar charts in SVG.

import { createElement, updateChildren } from "./dom.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const CHART_HEIGHT = 220;
const MIN_CHART_WIDTH = 200;
const MARGIN = { top: 10, right: 10, bottom: 24, left: 44 };
const axisFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });
const getChartWidth = (container) => Math.max(container.clientWidth, MIN_CHART_WIDTH);

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Return evenly spaced round numbers that cover [low, high]. */
function computeTicks(low, high) {
  const roughStep = (high - low || Math.abs(high) || 4) / 5;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const first = Math.floor(low / step);
  const tickCount = Math.max(Math.ceil(high / step) - first, 1) + 1;
  return Array.from({ length: tickCount }, (_, index) => (first + index) * step);
}

/** Return an SVG element with the axes, and the scales from data to pixels. */
function createFrame(container, { description, xRange, yRange, formatX }) {
  const width = getChartWidth(container);
  const ticks = computeTicks(...yRange);
  const createScale = (low, high, start, end) => (value) => start + ((value - low) / (high - low || 1)) * (end - start);
  const scaleX = createScale(...xRange, MARGIN.left, width - MARGIN.right);
  const scaleY = createScale(ticks[0], ticks.at(-1), CHART_HEIGHT - MARGIN.bottom, MARGIN.top);
  const svg = createShape("svg", { width, height: CHART_HEIGHT, role: "img", "aria-label": description });
  for (const tick of ticks) {
    const y = scaleY(tick);
    svg.append(
      createShape("line", { class: "grid", x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, axisFormat.format(tick)),
    );
  }
  const intervalCount = xRange[0] === xRange[1] ? 0 : Math.max(Math.floor(width / 180), 1);
  for (let index = 0; index <= intervalCount; index++) {
    const x = xRange[0] + ((xRange[1] - xRange[0]) * index) / (intervalCount || 1);
    const anchor = index === 0 ? "start" : index === intervalCount ? "end" : "middle";
    svg.append(createShape("text", { x: scaleX(x), y: CHART_HEIGHT - 6, "text-anchor": anchor }, formatX(x)));
  }
  return { svg, scaleX, scaleY };
}

function createLegend(legend) {
  const keys = legend.map(({ name, color }) => createElement("span", "", createElement("i", color), name));
  return createElement("div", "legend", ...keys);
}

/**
 * `series` have {name, color, points: [x, y, tooltip][]}. `reference` is {name, color, value}, or absent.
 * `markers` are vertical lines, and have {name, color, x, tooltip}.
 */
export function drawLineChart(container, { description, series, reference, markers = [], includesZero, formatX }) {
  const points = series.flatMap((line) => line.points);
  const getRange = (values) => [Math.min(...values), Math.max(...values)];
  const xRange = getRange([...points.map(([x]) => x), ...markers.map(({ x }) => x)]);
  const extraValues = [...(reference ? [reference.value] : []), ...(includesZero ? [0] : [])];
  const yRange = getRange([...points.map(([, y]) => y), ...extraValues]);
  const legend = [...series, ...(reference ? [reference] : []), ...new Map(markers.map((marker) => [marker.name, marker])).values()];
  const { svg, scaleX, scaleY } = createFrame(container, { description, xRange, yRange, formatX });
  if (reference) {
    const y = scaleY(reference.value);
    const span = { x1: MARGIN.left, x2: getChartWidth(container) - MARGIN.right, y1: y, y2: y };
    svg.append(createShape("line", { class: `series reference ${reference.color}`, ...span }));
  }
  for (const { color, points } of series) {
    const pixels = points.map(([x, y]) => [scaleX(x), scaleY(y)]);
    svg.append(createShape("polyline", { class: `series ${color}`, points: pixels.join(" ") }));
    pixels.forEach(([cx, cy], index) => {
      const attributes = index === pixels.length - 1 ? { r: 3.5 } : { r: 6, opacity: 0 };
      const tooltip = createShape("title", {}, points[index][2]);
      svg.append(createShape("circle", { class: color, cx, cy, ...attributes }, tooltip));
    });
  }
  for (const { color, x, tooltip } of markers) {
    const span = { x1: scaleX(x), x2: scaleX(x), y1: MARGIN.top, y2: CHART_HEIGHT - MARGIN.bottom };
    svg.append(createShape("line", { class: `series marker ${color}`, ...span }, createShape("title", {}, tooltip)));
  }
  updateChildren(container, svg, createLegend(legend));
}

/** `bars` have {values, isShaded, tooltip}, with one value per entry of `legend`. */
export function drawStackedBars(container, { description, legend, bars, formatX }) {
  const highestTotal = Math.max(...bars.map((bar) => bar.values.reduce((total, value) => total + value)));
  const { svg, scaleX, scaleY } = createFrame(container, {
    description,
    xRange: [0, bars.length],
    yRange: [0, highestTotal],
    formatX: (x) => formatX(Math.min(Math.floor(x), bars.length - 1)),
  });
  const pitch = scaleX(1) - scaleX(0);
  bars.forEach(({ values, isShaded, tooltip }, index) => {
    const group = createShape("g", {}, createShape("title", {}, tooltip));
    const x = scaleX(index);
    if (isShaded) {
      const height = scaleY(0) - MARGIN.top;
      group.append(createShape("rect", { class: "shade grey", x, width: pitch, y: MARGIN.top, height }));
    }
    let total = 0;
    values.forEach((value, valueIndex) => {
      total += value;
      const box = { x: x + pitch * 0.12, width: pitch * 0.76, y: scaleY(total), height: scaleY(0) - scaleY(value) };
      if (value > 0) group.append(createShape("rect", { class: legend[valueIndex].color, ...box }));
    });
    svg.append(group);
  });
  updateChildren(container, svg, createLegend(legend));
}
