// Polls the controller and redraws the page. Text from the cluster is only ever inserted as text nodes.
// The URL fragment selects the view: the fields of the form #filters and `offset` for the volume list,
// `server_state` for the servers, or `volume` for a single volume.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const CHART_SAMPLE_COUNT = 60;
const MAX_SNAPSHOT_AGE_MS = 5000;
const MAX_SHOWN_MOVE_COUNT = 20;
const TYPING_DELAY_MS = 200;
const LATENCY_FIELDS = {
  median: "median_latency_microseconds",
  p99: "p99_latency_microseconds",
  max: "max_latency_microseconds",
  waiting: "oldest_wait_microseconds",
};
const REPLICA_FLAGS = ["unavailable", "unconfirmed", "retiring", "missing", "rolled_back", "lost"];
const filterForm = document.getElementById("filters");
const trafficHistory = [];
let shownStatus = null;
let snapshotTime = null;
let shownList = null;  // The query, the time and the content of the volume list.
const updateErrors = {snapshot: "", volumes: ""};
let filterError = "";
let isPointerDown = false;
let typingTimer;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(Infinity).filter((child) => child !== ""));
  return element;
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

function updateAttributes(current, next) {
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const {name, value} of next.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
}

// Gives `current` the content of `next` while reusing its nodes, which keeps the focus and the text selection.
// A node is reused for one with the same tag and the same property `key`, so rows can come and go around it.
function updateChildren(current, next) {
  const unusedNodes = [...current.childNodes];
  const nodes = [...next.childNodes].map((nextNode) => {
    const index = unusedNodes.findIndex((node) => node.nodeName === nextNode.nodeName && node.key === nextNode.key);
    if (index < 0) return nextNode;
    const [node] = unusedNodes.splice(index, 1);
    if (node.nodeType === Node.ELEMENT_NODE) {
      updateAttributes(node, nextNode);
      updateChildren(node, nextNode);
    } else if (node.data !== nextNode.data) {
      node.data = nextNode.data;
    }
    return node;
  });
  for (const node of unusedNodes) node.remove();
  // Moving a node drops its focus and selection, so the other nodes move around the one that has them.
  const isInUse = (node) => node.contains(document.activeElement) || isSelected(node);
  nodes.forEach((node, index) => {
    if (current.childNodes[index] === node) return;
    if (node.parentNode === current && isInUse(node)) {
      while (current.childNodes[index] !== node) current.append(current.childNodes[index]);
    } else {
      current.insertBefore(node, current.childNodes[index] ?? null);
    }
  });
}

function setContent(id, ...children) {
  updateChildren(document.getElementById(id), createElement("div", {}, ...children));
}

const getFilters = () => new URLSearchParams(location.hash.slice(1));
const formatCount = (count) => count.toLocaleString("en-US");
const createState = (state) => createElement("span", {className: `state ${state}`}, state.replace("_", " "));
const createNote = (text) => createElement("span", {className: "muted"}, text);
const createLink = (text, filters) => createElement("a", {key: text, href: `#${new URLSearchParams(filters)}`}, text);
const createResetLink = (isFiltered) => isFiltered ? createLink("Clear filter", {}) : "";

function formatSize(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent];
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${unit}`;
}

function formatDuration(microseconds) {
  if (!microseconds) return "–";
  const [divisor, unit] = microseconds < 1e6 ? [1e3, "ms"] : [1e6, "s"];
  return `${formatCount(Number((microseconds / divisor).toPrecision(3)))} ${unit}`;
}

const formatUpperBound = (microseconds) => `${microseconds ? "≤ " : ""}${formatDuration(microseconds)}`;

function createRow(label, value, href) {
  const cells = [createElement("span", {}, label), createElement("b", {}, value)];
  return createElement(href ? "a" : "div", {className: "row", href, key: cells[0].textContent}, cells);
}

// `getKey` and `createCells` take one of `items`.
function createTable(headings, items, getKey, createCells) {
  if (items.length === 0) return createNote("None");
  const createCell = (content, index) => {
    const cell = createElement("td", {}, content);
    cell.dataset.label = headings[index];
    return cell;
  };
  return createElement("table", {},
      createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading))),
      items.map((item) => createElement("tr", {key: getKey(item)}, createCells(item).map(createCell))));
}

function renderChecks(checks) {
  setContent("checks", checks.map((check) => createElement("li", {className: check.severity, key: check.code},
      createElement("b", {}, check.code), createElement("span", {}, check.message), createNote(check.action))));
}

// Also runs between updates, so that a controller that has stopped answering is noticed before the timeout.
function renderFreshness() {
  const isOld = snapshotTime !== null && Date.now() - snapshotTime > MAX_SNAPSHOT_AGE_MS;
  const updateError = updateErrors.snapshot || updateErrors.volumes;
  const isUnknown = !shownStatus || isOld || updateError !== "";
  const health = isUnknown ? "unknown" : shownStatus.health;
  document.title = `Sidewinder: ${health}`;
  setContent("health", createState(health));
  let message = updateError && `The update failed: ${updateError}. `;
  if (shownStatus) {
    const time = new Date(snapshotTime).toLocaleTimeString();
    setContent("update-time", `Leader ${shownStatus.leader || "unknown"} · updated ${time}`);
    if (isUnknown) {
      message += `This page is out of date: it shows the state at ${time}.`;
    } else if (!shownStatus.refreshed) {
      message = "etcd does not work, so this page may be out of date.";
    } else if (shownStatus.unconfirmed_node_count > 0) {
      message = "A controller has stopped or paused, so this page may be out of date.";
    }
  }
  setContent("error", message || filterError);
  document.getElementById("error").hidden = !message && !filterError;
  document.body.classList.toggle("out-of-date", message !== "");
}

function renderTotals(status) {
  const createCounts = (kind, filter, states) => states.map((state) =>
    createRow(createState(state), formatCount(status[`${state}_${kind}_count`]), `#${filter}=${state}`));
  const formatShare = (part, total) => `${formatCount(part)} of ${formatCount(total)}`;
  setContent("volume-totals", createCounts("volume", "state", ["healthy", "degraded", "resyncing", "stalled"]),
      createRow("attached", formatShare(status.attached_volume_count, status.volume_count)),
      status.snapshot_count ? createRow("snapshots", `${formatCount(status.snapshot_count)}, ${formatSize(status.snapshot_bytes)}`) : "");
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

function renderLatency() {
  setContent("latency", Object.entries(LATENCY_FIELDS).map(([series, field]) => {
    const samples = trafficHistory.map((sample) => sample[field]);
    document.getElementById(`${series}-line`).setAttribute("d", buildLatencyPath(samples));
    const format = series === "waiting" ? formatDuration : formatUpperBound;
    return createElement("div", {}, createState(series), createElement("b", {}, format(samples.at(-1))));
  }));
}

const getDiskFilters = (server, disk) => ({server, disk, state: "all", sort: "iops"});
const countUnhealthyDisks = (server) => server.disks.filter((disk) => disk.state !== "up").length;

function createServerCard(server) {
  const disks = server.disks.map((disk) => createElement("a", {
    className: `disk ${disk.state}`,
    href: `#${new URLSearchParams(getDiskFilters(server.name, disk.index))}`,
    title: `disk ${disk.index}: ${disk.state}, ${disk.replica_count} replicas`,
    tabIndex: -1,  // A fleet has thousands. The form has the same filter.
  }));
  const summary = countUnhealthyDisks(server) > 0 ?
      `${countUnhealthyDisks(server)} of ${disks.length} disks not up` :
      `${formatCount(server.replica_count)} replicas, ${formatSize(server.allocated_bytes)}`;
  const href = `#${new URLSearchParams({server: server.name, state: "all"})}`;
  return createElement("div", {className: `server ${server.state}`, key: server.name},
      createRow(server.name, createState(server.state), href), createElement("div", {className: "disks"}, disks),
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

const listReplicaFlags = (replica) => REPLICA_FLAGS.filter((flag) => replica[flag]);
const createDiskLink = (replica) =>
  createLink(`${replica.server}/${replica.disk}`, getDiskFilters(replica.server, replica.disk));
const createHostLink = ({attachment}) => attachment ? createLink(attachment.host, {host: attachment.host, state: "all"}) : "–";

function createActivityCells(activity) {
  if (!activity) return ["–", "–", "–", "–"];
  return [
    formatCount(activity.read_iops + activity.write_iops),
    `${formatSize(activity.read_bytes_per_second + activity.write_bytes_per_second)}/s`,
    formatDuration(activity.mean_latency_microseconds),
    formatDuration(activity.oldest_wait_microseconds),
  ];
}

// A list that asks every host of a large fleet is refreshed less often than the rest of the page.
function renderListFreshness() {
  const isLoading = shownList?.query !== String(getFilters());
  document.getElementById("volumes").classList.toggle("loading", isLoading);
  if (isLoading) return setContent("list-note", "Loading…");
  const unansweredCount = shownList.content.unanswered_count;
  setContent("list-note",
      Date.now() - shownList.time > MAX_SNAPSHOT_AGE_MS ? `This list is from ${new Date(shownList.time).toLocaleTimeString()}. ` : "",
      unansweredCount > 0 ? `Volumes without I/O figures, since their host did not answer: ${formatCount(unansweredCount)}` : "");
}

function renderPages({volumes, match_count: matchCount, page_size: pageSize}) {
  const offset = Number(getFilters().get("offset"));
  const createPageLink = (text, pageOffset) => createLink(text, {...Object.fromEntries(getFilters()), offset: pageOffset});
  setContent("pages",
      volumes.length > 0 ? createNote(`${formatCount(offset + 1)}–${formatCount(offset + volumes.length)} of ${formatCount(matchCount)}`) : "",
      offset > 0 ? createPageLink("Previous", Math.max(0, offset - pageSize)) : "",
      offset + pageSize < matchCount ? createPageLink("Next", offset + pageSize) : "");
}

function renderVolumes({volumes, match_count: matchCount}) {
  const [state, server] = [getFilters().get("state"), getFilters().get("server")];
  setContent("volumes-title", `Volumes${server ? ` on ${server}` : ""}: ${state || "not healthy"} (${formatCount(matchCount)})`,
      createResetLink([...filterForm.elements].some((field) => field.value)));
  const hasActivity = volumes.some((volume) => volume.activity);
  const activityHeadings = hasActivity ? ["IOPS", "Bandwidth", "Latency", "Waiting"] : [];
  const headings = ["Name", "State", "Size", "Host", ...activityHeadings, "Replicas", "Detail"];
  setContent("volumes", createTable(headings, volumes, (volume) => volume.name, (volume) => [
    createLink(volume.name, {volume: volume.name}),
    createState(volume.state),
    formatSize(volume.size_bytes),
    createHostLink(volume),
    ...(hasActivity ? createActivityCells(volume.activity) : []),
    volume.replicas.map((replica) => createElement("span", {className: "replica"},
        createDiskLink(replica), " ", [replica.state, ...listReplicaFlags(replica)].map(createState))),
    createVolumeProgress(volume),
  ]));
}

function createActivityRows(activity) {
  return [
    createRow("reads", `${formatCount(activity.read_iops)} IOPS, ${formatSize(activity.read_bytes_per_second)}/s`),
    createRow("writes", `${formatCount(activity.write_iops)} IOPS, ${formatSize(activity.write_bytes_per_second)}/s`),
    createRow("mean latency", formatDuration(activity.mean_latency_microseconds)),
    createRow("p99 latency", formatUpperBound(activity.p99_latency_microseconds)),
    createRow("queue time", formatDuration(activity.mean_queue_microseconds)),
    createRow("oldest request", formatDuration(activity.oldest_wait_microseconds)),
    activity.throttled_iops > 0 ? createRow("throttled", `${formatCount(activity.throttled_iops)} IOPS`) : "",
  ];
}

function createSnapshotTable(snapshots) {
  const headings = ["Snapshot", "State", "Size", "Allocated", "Created"];
  return createTable(headings, snapshots, (snapshot) => snapshot.snapshot_id, (snapshot) => [
    snapshot.name, createState(snapshot.state), formatSize(snapshot.size_bytes), formatSize(snapshot.allocated_bytes),
    new Date(snapshot.created_unix_milliseconds).toLocaleString(),
  ]);
}

function formatRanges({total_bytes: totalBytes, ranges}) {
  return `${formatSize(totalBytes)}, from byte ${formatCount(ranges[0]?.offset ?? 0)}`;
}

function createOptionalRows(volume) {
  const limits = [
    volume.iops_limit > 0 && `${formatCount(volume.iops_limit)} IOPS`,
    volume.bytes_per_second_limit > 0 && `${formatSize(volume.bytes_per_second_limit)}/s`,
  ].filter(Boolean);
  const rows = {
    "unreadable on every replica": volume.unreadable?.total_bytes > 0 && formatRanges(volume.unreadable),
    "different between replicas": volume.mismatched?.total_bytes > 0 && formatRanges(volume.mismatched),
    "standby": volume.standby && createHostLink({attachment: volume.standby}),
    "block device": volume.attachment?.device_error || volume.attachment?.device_path,
    "limits": limits.join(", "),
    "fencing": volume.fencing === volume.effective_fencing ? volume.fencing : `${volume.effective_fencing}, changing to ${volume.fencing}`,
    "unfinished revert": volume.revert_error || volume.revert_snapshot,
  };
  return Object.entries(rows).filter(([, value]) => value).map(([label, value]) => createRow(label, value));
}

function renderMoves({moves, automatic_moves_paused: isPaused}) {
  document.getElementById("moves-view").hidden ||= moves.length === 0 && !isPaused;
  setContent("moves-title", `Moves (${formatCount(moves.length)})${isPaused ? ": automatic moves are paused" : ""}`);
  const headings = ["Volume", "From", "To", "Remaining", "Reason"];
  const getKey = (move) => `${move.volume}/${move.to_server}`;
  setContent("moves", createTable(headings, moves.slice(0, MAX_SHOWN_MOVE_COUNT), getKey, (move) => [
    createLink(move.volume, {volume: move.volume}),
    move.from_server ? createDiskLink({server: move.from_server, disk: move.from_disk}) : "–",
    createDiskLink({server: move.to_server, disk: move.to_disk}),
    formatSize(move.remaining_bytes),
    move.reason,
  ]));
}

function renderVolume(name, volume) {
  setContent("volume-title", `Volume ${name}`, createLink("Back to the overview", {}));
  if (!volume) return setContent("volume", createNote("This volume does not exist."));
  const details = createElement("div", {className: "details"},
      createRow("state", [createState(volume.state), volume.refreshed ? "" : " (not refreshed)"]),
      volume.wait_reason ? createRow("cause", volume.wait_reason) : "",
      createRow("size", formatSize(volume.size_bytes)),
      createRow("replicas", formatCount(volume.replica_count)),
      createRow("host", createHostLink(volume)),
      createOptionalRows(volume),
      createRow("ejections", formatCount(volume.ejection_count)),
      volume.activity ? createActivityRows(volume.activity) : "");
  setContent("volume", details,
      createTable(["Replica", "State", "Resync"], volume.replicas, (replica) => replica.replica_id, (replica) => [
        createDiskLink(replica),
        [replica.state, ...listReplicaFlags(replica)].map(createState),
        createVolumeProgress({replicas: [replica]}),
      ]),
      volume.snapshots ? createSnapshotTable(volume.snapshots) : "");
}

function renderEvents(events) {
  if (!events) return setContent("events", createNote("Unavailable"));
  const headings = ["Time", "Kind", "Volume", "Server", "Host", "Detail"];
  setContent("events", createTable(headings, events.reverse(), (event) => event.id, (event) => [
    new Date(event.unix_microseconds / 1000).toLocaleString(),
    event.kind, event.volume && createLink(event.volume, {volume: event.volume}), event.server, event.host, event.detail,
  ]));
}

function renderSnapshot(snapshot) {
  const volumeName = getFilters().get("volume");
  document.getElementById("volume-view").hidden = !volumeName;
  for (const element of document.querySelectorAll(".overview")) element.hidden = Boolean(volumeName);
  renderChecks(snapshot.status.checks);
  renderEvents(snapshot.events);
  if (volumeName) return renderVolume(volumeName, snapshot.volume);
  renderTotals(snapshot.status);
  renderServers(snapshot.servers);
  renderMoves(snapshot.status);
}

// An invalid filter says nothing about the cluster, so the rest of the page stays current.
function renderFilterError(query, message) {
  if (query !== String(getFilters())) return;
  filterError = `The filter is invalid: ${message}`;
  updateErrors.volumes = "";
  shownList = {query, time: Date.now(), content: {}};
  setContent("volumes-title", "Volumes", createResetLink(true));
  setContent("volumes", createNote("The filter is invalid."));
  setContent("pages");
  renderListFreshness();
  renderFreshness();
}

// Calls `render` with the response and its time, unless the view has changed meanwhile.
async function fetchAndRender(path, render) {
  const query = String(getFilters());
  try {
    const url = `${location.origin}${location.pathname}${path}?${query}`;
    const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    if (response.status === 400 && path === "volumes") return renderFilterError(query, await response.text());
    if (!response.ok) throw new Error(await response.text() || response.statusText);
    const content = await response.json();
    // A redraw between the press and the release of a button could move the link away from the pointer.
    if (query !== String(getFilters()) || isPointerDown) return;
    render(content, Date.now() - 1000 * Number(response.headers.get("Age")));
    updateErrors[path] = "";
  } catch (error) {
    updateErrors[path] = error.message;
  }
  renderFreshness();
}

const refreshSnapshot = () => fetchAndRender("snapshot", (snapshot, time) => {
  renderSnapshot(snapshot);
  shownStatus = snapshot.status;
  snapshotTime = time;
});

function showLastPage({match_count: matchCount, page_size: pageSize}) {
  const filters = getFilters();
  filters.set("offset", Math.floor((matchCount - 1) / pageSize) * pageSize);
  location.replace(`#${filters}`);
}

async function refreshList() {
  if (getFilters().get("volume")) {
    updateErrors.volumes = filterError = "";
    return;
  }
  renderListFreshness();
  await fetchAndRender("volumes", (content, time) => {
    filterError = "";
    if (content.volumes.length === 0 && content.match_count > 0) return showLastPage(content);
    renderVolumes(content);
    renderPages(content);
    shownList = {query: String(getFilters()), time, content};
    renderListFreshness();
  });
}

async function pollWhileVisible(refresh) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

// A failed update leaves a gap in the chart.
function addTrafficSample() {
  trafficHistory.push(updateErrors.snapshot || !shownStatus ? {} : shownStatus.traffic);
  if (trafficHistory.length > CHART_SAMPLE_COUNT) trafficHistory.shift();
  renderLatency();
}

function copyFiltersToForm() {
  for (const field of filterForm.elements) field.value = getFilters().get(field.name) ?? "";
  filterForm.elements.disk.disabled = !filterForm.elements.server.value;
}

function handleFilterInput({target}) {
  const {state, server, disk} = filterForm.elements;
  // A search is meant to find healthy volumes too.
  if (target !== state && !state.value) state.value = "all";
  disk.disabled = !server.value;
  const fields = new FormData(filterForm);
  // The page names a disk SERVER/DISK.
  const diskName = server.value.match(/^(.+)\/(\d*)\s*$/);
  if (diskName) {
    fields.set("server", diskName[1]);
    fields.set("disk", diskName[2]);
  }
  const filters = [...fields].map(([name, value]) => [name, value.trim()]).filter(([, value]) => value);
  history.replaceState(null, "", `#${new URLSearchParams(filters)}`);
  clearTimeout(typingTimer);
  typingTimer = setTimeout(refreshList, TYPING_DELAY_MS);
}

filterForm.addEventListener("input", handleFilterInput);
filterForm.addEventListener("submit", (event) => event.preventDefault());
addEventListener("pointerdown", (event) => isPointerDown = event.button === 0 && event.target.closest("a") !== null);
for (const type of ["pointerup", "pointercancel", "contextmenu", "blur"]) addEventListener(type, () => isPointerDown = false);
addEventListener("hashchange", () => {
  copyFiltersToForm();
  refreshSnapshot();
  refreshList();
});
copyFiltersToForm();
setInterval(() => {
  renderFreshness();
  renderListFreshness();
}, POLL_INTERVAL_MS);
pollWhileVisible(() => refreshSnapshot().then(addTrafficSample));
pollWhileVisible(refreshList);
