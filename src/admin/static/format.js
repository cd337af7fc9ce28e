// Formats and aggregates numbers.

export const sumBy = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
export const findMax = (items, getValue) => items.reduce((max, item) => Math.max(max, getValue(item)), 0);
export const sortDescending = (items, getValue) => items.toSorted((a, b) => getValue(b) - getValue(a));

export const formatPercent = (fraction, digitCount = 0) => `${(fraction * 100).toFixed(digitCount)}%`;
export const formatRate = (rate) => rate.toLocaleString("en", { maximumFractionDigits: rate < 10 ? 1 : 0 });
export const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

export function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${units[exponent]}`;
}

export function formatDuration(seconds) {
  const units = [[172800, 86400, "days"], [7200, 3600, "h"], [120, 60, "min"], [1, 1, "s"], [-Infinity, 0.001, "ms"]];
  const [, unitSeconds, unit] = units.find(([minSeconds]) => seconds >= minSeconds);
  const value = Math.max(seconds, 0) / unitSeconds;
  return `${Number(value.toFixed(value < 10 ? 1 : 0))} ${unit}`;
}

export function formatNames(nodes) {
  const names = nodes.slice(0, 3).map((node) => node.name).join(", ");
  return nodes.length > 3 ? `${names} and ${nodes.length - 3} more` : names;
}
