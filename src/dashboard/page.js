// Polls the controller and redraws the page. Text from the cluster is only ever inserted as text nodes.
// The URL fragment holds the filters: `state` and `server` for volumes, `server_state` for servers.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const CHART_SAMPLE_COUNT = 60;
const LATENCY_SERIES = ["median", "p99", "max"];
const trafficHistory = [];

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(2));
  return element;
}

// Leaves unchanged content in place, which keeps the focus and the text selection.
function setContent(id, ...children) {
  const current = document.getElementById(id);
  const next = current.cloneNode(false);
  next.append(...children.flat());
  if (!next.isEqualNode(current)) current.replaceChildren(...next.childNodes);
}

const getFilters = () => new URLSearchParams(location.hash.slice(1));
const formatCount = (count) => count.toLocaleString("en-US");
const createState = (state) => createElement("span", {className: `state ${state}`}, state.replace("_", " "));
const createNote = (text) => createElement("span", {className: "muted"}, text);
const createResetLink = (isFiltered) => isFiltered ? createElement("a", {href: "#"}, "Clear filter") : "";

function formatSize(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent];
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${unit}`;
}

function formatLatency(microseconds) {
  return microseconds ? `≤ ${formatCount(Number((microseconds / 1000).toPrecision(3)))} ms` : "–";
}

function createRow(label, value, href) {
  const cells = [createElement("span", {}, label), createElement("b", {}, value)];
  return createElement(href ? "a" : "div", {className: "row", href}, cells);
}

function createTable(headings, rows) {
  if (rows.length === 0) return createNote("None");
  const createLine = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createLine("th", headings), rows.map((row) => createLine("td", row)));
}

function renderHealth(status) {
  document.title = `Sidewinder: ${status.health}`;
  setContent("health", createState(status.health));
  setContent("checks", status.checks.map((check) => createElement("li", {className: check.severity},
      createElement("b", {}, check.code), createElement("span", {}, check.message), createNote(check.action))));
  setContent("update-time", `Leader ${status.leader || "unknown"} · updated ${new Date().toLocaleTimeString()}`);
}

function renderTotals(status) {
  const createCounts = (kind, filter, states) => states.map((state) =>
    createRow(createState(state), formatCount(status[`${state}_${kind}_count`]), `#${filter}=${state}`));
  const formatShare = (part, total) => `${formatCount(part)} of ${formatCount(total)}`;
  setContent("volume-totals", createCounts("volume", "state", ["healthy", "degraded", "resyncing", "stalled"]),
      createRow("attached", formatShare(status.attached_volume_count, status.volume_count)));
  setContent("server-totals", createCounts("server", "server_state", ["up", "stalled", "down"]),
      createRow("disks up", formatShare(status.up_disk_count, status.disk_count)),
      createRow("hosts up", formatShare(status.up_host_count, status.host_count)));
  const traffic = status.traffic;
  const iops = formatCount(traffic.read_iops + traffic.write_iops);
  setContent("traffic",
      createRow("guests", `${iops} IOPS, ${formatSize(traffic.guest_bytes_per_second)}/s`),
      createRow("resync", `${formatSize(traffic.resync_bytes_per_second)}/s`),
      createRow("to resync", formatSize(status.resync_remaining_bytes)),
      createRow("allocated", `${formatSize(status.allocated_bytes)} of ${formatSize(status.capacity_bytes)}`),
      createRow("provisioned", formatSize(status.provisioned_bytes)));
}

// The chart spans x from 40 to 280, and y from 80 (100 µs) to 0 (10 s). An idle interval leaves a gap.
function buildLatencyPath(samples) {
  return samples.map((microseconds, index) => {
    if (!microseconds) return "";
    const x = 280 - (samples.length - 1 - index) * 240 / (CHART_SAMPLE_COUNT - 1);
    const y = Math.min(80, Math.max(0, (7 - Math.log10(microseconds)) * 16));
    return `${samples[index - 1] ? "L" : "M"}${x} ${y}h0`;
  }).join("");
}

function renderLatency(traffic) {
  trafficHistory.push(traffic);
  if (trafficHistory.length > CHART_SAMPLE_COUNT) trafficHistory.shift();
  setContent("latency", LATENCY_SERIES.map((series) => {
    const samples = trafficHistory.map((sample) => sample[`${series}_latency_microseconds`]);
    document.getElementById(`${series}-line`).setAttribute("d", buildLatencyPath(samples));
    return createElement("div", {}, createState(series), createElement("b", {}, formatLatency(samples.at(-1))));
  }));
}

const countUnhealthyDisks = (server) => server.disks.filter((disk) => disk.state !== "up").length;

function createServerCard(server) {
  const disks = server.disks.map((disk) => createElement("span", {
    className: `disk ${disk.state}`,
    title: `disk ${disk.index}: ${disk.state}, ${disk.replica_count} replicas`,
  }));
  const summary = countUnhealthyDisks(server) > 0 ?
      `${countUnhealthyDisks(server)} of ${disks.length} disks not up` :
      `${formatCount(server.replica_count)} replicas, ${formatSize(server.allocated_bytes)}`;
  const href = `#${new URLSearchParams({server: server.name, state: "all"})}`;
  return createElement("a", {className: `server ${server.state}`, href},
      createRow(server.name, createState(server.state)), createElement("div", {className: "disks"}, disks),
      createNote(summary + (server.draining ? ", draining" : "")));
}

function renderServers(servers) {
  const state = getFilters().get("server_state");
  const compareNames = new Intl.Collator("en", {numeric: true}).compare;
  setContent("servers-title", `Servers and disks${state ? `: ${state}` : ""}`, createResetLink(state));
  setContent("servers", servers
      .filter((server) => !state || server.state === state)
      .sort((a, b) => countUnhealthyDisks(b) - countUnhealthyDisks(a) || compareNames(a.name, b.name))
      .map(createServerCard));
}

function createVolumeProgress(volume) {
  if (volume.wait_reason) return volume.wait_reason;
  const sumField = (field) => volume.replicas.reduce((sum, replica) => sum + replica[field], 0);
  const remaining = sumField("resync_remaining_bytes");
  const copied = sumField("resync_copied_bytes");
  if (remaining === 0) return "";
  return [createElement("progress", {max: copied + remaining, value: copied}), `${formatSize(remaining)} remaining`];
}

function renderVolumes(volumes, matchCount) {
  const [state, server] = [getFilters().get("state"), getFilters().get("server")];
  const count = (matchCount > volumes.length ? `${volumes.length} of ` : "") + formatCount(matchCount);
  setContent("volumes-title", `Volumes${server ? ` on ${server}` : ""}: ${state || "not healthy"} (${count})`,
      createResetLink(state || server));
  setContent("volumes", createTable(["Name", "State", "Size", "Host", "Replicas", "Resync"], volumes.map((volume) => [
    volume.name,
    createState(volume.state),
    formatSize(volume.size_bytes),
    volume.attachment?.host ?? "–",
    volume.replicas.map((replica) => [`${replica.server}/${replica.disk} `, createState(replica.state)]),
    createVolumeProgress(volume),
  ])));
}

function renderEvents(events) {
  const rows = events?.reverse().map((event) => [
    new Date(event.unix_microseconds / 1000).toLocaleString(),
    event.kind, event.volume, event.server, event.host, event.detail,
  ]);
  const headings = ["Time", "Kind", "Volume", "Server", "Host", "Detail"];
  setContent("events", rows ? createTable(headings, rows) : createNote("Unavailable"));
}

function showError(message) {
  Object.assign(document.getElementById("error"), {textContent: message, hidden: !message});
}

async function refreshPage() {
  const query = String(getFilters());
  try {
    const url = `${location.origin}${location.pathname}snapshot?${query}`;
    const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    if (!response.ok) throw new Error(await response.text() || response.statusText);
    const snapshot = await response.json();
    if (query !== String(getFilters())) return;
    renderHealth(snapshot.status);
    renderTotals(snapshot.status);
    renderLatency(snapshot.status.traffic);
    renderServers(snapshot.servers);
    renderVolumes(snapshot.volumes, snapshot.match_count);
    renderEvents(snapshot.events);
    showError(snapshot.status.refreshed ? "" : "etcd does not answer. This is the last known state.");
  } catch (error) {
    showError(`The update failed: ${error.message}. This is the last known state.`);
  }
}

addEventListener("hashchange", refreshPage);
for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
