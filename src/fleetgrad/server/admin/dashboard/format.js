// Numbers and times as text.

export const formatCount = (count) => count.toLocaleString("en");
export const formatPercent = (share) => `${(100 * share).toFixed(1)}%`;
export const formatName = (identifier) => identifier.replaceAll("_", " ");
export const formatTime = (unixTime) => new Date(unixTime * 1000).toLocaleTimeString("en-GB");
export const formatDate = (unixTime) => new Date(unixTime * 1000).toLocaleDateString("en-GB", { dateStyle: "medium" });

export function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** List the first of `totalCount` devices. */
export function formatDevices(devices, totalCount) {
  const names = devices.slice(0, 3).map(({ name }) => name);
  return names.join(", ") + (totalCount > names.length ? ` and ${formatCount(totalCount - names.length)} more` : "");
}
