// The panels that name the cause of slowness. Each takes the state of dashboard.js.
import { createElement, createHeadline, createParagraph, createTable } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatRate, sortDescending, sumBy } from "./format.js";

export const maxRowCount = 8;
// A partition is hot if it has this share of its node's requests, and more than a negligible rate.
const hotPartitionFraction = 0.2;
const minHotPartitionRate = 50;
const slowQuerySeconds = 1;

const getRequestRate = (row) => row.reads_per_second + row.writes_per_second;
const formatLatency = (seconds) => (seconds > 0 ? formatDuration(seconds) : "–");
const createCode = (text) => createElement("code", "", text);
const loadHeadings = ["Reads/s", "p99", "Writes/s", "p99"];
const listLoadCells = (row) => [formatRate(row.reads_per_second), formatLatency(row.read_p99_seconds),
  formatRate(row.writes_per_second), formatLatency(row.write_p99_seconds)];

function renderResponse(response, renderContent) {
  if (response.error) return [createParagraph(`Cannot refresh: ${response.error}`, "warning")];
  return response.unresponsive_nodes ? renderContent() : [createParagraph("Loading", "muted")];
}

export const renderSlowness = ({ overview, top, slowQueries }) => renderResponse(top, () => {
  const slowNodes = sortDescending(top.nodes.filter((node) => node.is_slow), (node) => node.response_seconds);
  const hotPartitions = top.partitions.filter((partition) => getRequestRate(partition) >= Math.max(minHotPartitionRate,
    hotPartitionFraction * sumBy(top.nodes.filter(({ node }) => node === partition.node), getRequestRate)));
  const queries = (slowQueries.queries ?? []).filter((query) => query.duration_seconds >= slowQuerySeconds);
  const causes = [
    ...slowNodes.slice(0, 3).map((node) => `${node.node} is slow: it responds in ${formatDuration(node.response_seconds)}`),
    ...hotPartitions.slice(0, 3).map((partition) =>
      `Partition ${partition.key} of ${partition.table} is hot: ${formatRate(getRequestRate(partition))} requests/s`),
    ...queries.slice(0, 1).map((query) =>
      `A query from ${query.client} took ${formatDuration(query.duration_seconds)}, ${formatDuration(overview.time - query.end_time)} ago`),
  ];
  if (causes.length === 0) return [createHeadline("No slow node, hot partition or slow query", "good")];
  return causes.map((text, index) => (index === 0 ? createHeadline : createParagraph)(text, "warning"));
});

export const renderNodeLoad = ({ top }) => renderResponse(top, () => [
  createTable(["Node", "Response", ...loadHeadings],
    sortDescending(top.nodes.filter((node) => node.is_up || node.is_slow), (node) => node.response_seconds).slice(0, maxRowCount).map((node) =>
      [node.node, createElement("span", node.is_slow ? "critical" : "", formatLatency(node.response_seconds)), ...listLoadCells(node)]))]);

export const renderTableLoad = ({ top }) => renderResponse(top, () => [
  createTable(["Table", ...loadHeadings], top.tables.map((table) => [table.table, ...listLoadCells(table)]))]);

export const renderTabletLoad = ({ top }) => renderResponse(top, () => [
  createTable(["Tablet", "Node", ...loadHeadings],
    top.tablets.map((tablet) => [`${tablet.table} ${tablet.range}`, tablet.node, ...listLoadCells(tablet)]))]);

export const renderHotPartitions = ({ top }) => renderResponse(top, () => [
  createTable(["Table", "Key", "Reads/s", "Writes/s"], top.partitions.map((partition) =>
    [partition.table, createCode(partition.key), formatRate(partition.reads_per_second), formatRate(partition.writes_per_second)]))]);

export const renderLargePartitions = ({ largePartitions }) => renderResponse(largePartitions, () => [
  createTable(["Table", "Key", "Size"], largePartitions.partitions.map((partition) =>
    [partition.table, createCode(partition.key), formatBytes(partition.size_bytes)])),
  ...(largePartitions.pending_file_count > 0
    ? [createParagraph(`${formatCount(largePartitions.pending_file_count, "file")} not examined yet`, "legend muted")] : [])]);

export const renderSlowQueries = ({ overview, slowQueries }) => renderResponse(slowQueries, () => [
  createTable(["Client", "Node", "Duration", "Age", "Statement"], slowQueries.queries.map((query) => [
    [query.client, query.role].filter(Boolean).join(" · "), query.node, formatDuration(query.duration_seconds),
    formatDuration(overview.time - query.end_time),
    createElement("p", "", createCode(query.statement), query.partition_key && createElement("span", "muted", ` key ${query.partition_key}`),
      query.error && createElement("span", "critical", ` ${query.error}`))]))]);

export const renderClients = ({ clients }) => renderResponse(clients, () => [
  createTable(["Client", "Connections", "Requests/s", "Queue wait", "Shed/s"], clients.clients.map((client) => [
    createElement("p", "", [client.host, client.role, client.application].filter(Boolean).join(" · "),
      createElement("span", "muted", ` ${client.driver}`)),
    String(client.connection_count), formatRate(client.requests_per_second), formatLatency(client.queue_wait_seconds),
    createElement("span", client.shed_per_second > 0 ? "critical" : "", formatRate(client.shed_per_second))])),
  ...(clients.client_count > clients.clients.length
    ? [createParagraph(`The busiest of ${formatCount(clients.client_count, "client")}`, "legend muted")] : [])]);
