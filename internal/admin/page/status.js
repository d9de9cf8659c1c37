// The status page. It reads the server API, and inserts every value as text.

/** Each refresh reads every room's header from the store. */
const REFRESH_INTERVAL_MS = 5000;
const MAX_LISTED_ROOMS = 50;

/**
 * @typedef {string | number | Node} Content
 * @typedef {{participantCount: number, inheritedCount: number, capacity: number, draining: boolean, stalling: boolean}} Load
 * @typedef {{name: string, address: string, zone: string, up: boolean, load: Load}} ForwardingNode
 * @typedef {{name: string, memberCount: number, ownerAddress: string, standbyAddress: string}} Room
 * @typedef {{id: number, identity: string, name?: string, publishing: Record<string, boolean>}} Member
 * @typedef {{time: string, room: string, from: string, to: string, planned: boolean}} Takeover
 * @typedef {{memberId: number, source: string, paused?: string, requestedHeight: number, forwardedHeight: number}} Tile
 */

const state = {
  /** @type {ForwardingNode[]} */ nodes: [],
  /** @type {Room[]} */ rooms: [],
  selectedRoom: '',
  selectedIdentity: '',
};

/** @param {string} selector */
const findElement = (selector) => /** @type {HTMLInputElement} */ (document.querySelector(selector));

/** @param {string} tag @param {...Content} children */
function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => (typeof child === 'number' ? child.toLocaleString() : child)));
  return element;
}

/** @param {string} text */
const createWarning = (text) => createElement('strong', text);

/** @param {string} label @param {() => void} select */
function createSelector(label, select) {
  const button = createElement('button', label);
  button.addEventListener('click', () => {
    select();
    void showErrors(refreshSelection);
  });
  return button;
}

/** Leaves an unchanged table alone, so that it keeps the keyboard focus.
 * @param {string} selector @param {string[]} headings @param {Content[][]} rows */
function renderTable(selector, headings, rows) {
  const table = findElement(selector);
  const updated = /** @type {HTMLElement} */ (table.cloneNode());
  if (rows.length === 0) updated.append(createElement('tr', createElement('td', 'None')));
  else updated.append(createElement('tr', ...headings.map((heading) => createElement('th', heading))));
  updated.append(...rows.map((row) => createElement('tr', ...row.map((cell) => createElement('td', cell)))));
  if (!table.isEqualNode(updated)) table.replaceWith(updated);
}

/** @param {string} selector @param {Record<string, Content>} figures */
function renderFigures(selector, figures) {
  findElement(selector).replaceChildren(
    ...Object.entries(figures).map(([name, value]) => createElement('div', createElement('dt', name), createElement('dd', value))),
  );
}

/** Returns the reply, or null if the room or member does not exist.
 * @param {string} operation @param {Record<string, string>} [parameters] @returns {Promise<any>} */
async function callApi(operation, parameters) {
  const response = await fetch(`../v1/admin/${operation}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}` },
  });
  if (response.status === 401) setToken('');
  if (response.status === 404) return null;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

/** @param {string} address */
function describeNode(address) {
  const node = state.nodes.find((candidate) => candidate.address === address);
  if (node?.up) return node.name;
  return createWarning(address ? `${node?.name ?? address} (down)` : 'none');
}

function renderNodes() {
  const upAddresses = new Set(state.nodes.filter((node) => node.up).map((node) => node.address));
  /** @param {Room[]} rooms */
  const countMembers = (rooms) => rooms.reduce((total, room) => total + room.memberCount, 0);
  const memberCount = countMembers(state.rooms);
  const coveredCount = countMembers(state.rooms.filter((room) => upAddresses.has(room.standbyAddress)));
  renderFigures('#summary', {
    'Nodes up': `${upAddresses.size} of ${state.nodes.length}`,
    Rooms: state.rooms.length,
    Members: memberCount,
    'Members with a standby': memberCount === 0 ? '–' : `${Math.floor((100 * coveredCount) / memberCount)}%`,
  });
  const ownedRooms = Map.groupBy(state.rooms, (room) => room.ownerAddress);
  const standbyRooms = Map.groupBy(state.rooms, (room) => room.standbyAddress);
  renderTable('#nodes', ['Node', 'Zone', 'State', 'Members', 'Standby reserve', 'Capacity', 'Owned rooms', 'Standby rooms'],
    state.nodes.map(({ name, address, zone, up, load }) => {
      const problem = (!up && 'down') || (load.draining && 'draining') || (load.stalling && 'stalling');
      return [name, zone, problem ? createWarning(problem) : 'up', load.participantCount, load.inheritedCount, load.capacity,
        ownedRooms.get(address)?.length ?? 0, standbyRooms.get(address)?.length ?? 0];
    }));
}

function renderRooms() {
  const filter = findElement('#filter').value.toLowerCase();
  const rooms = state.rooms.filter((room) => room.name.toLowerCase().includes(filter)).sort((a, b) => b.memberCount - a.memberCount);
  findElement('#room-count').textContent = rooms.length > MAX_LISTED_ROOMS ? `The largest ${MAX_LISTED_ROOMS} of ${rooms.length}` : '';
  renderTable('#rooms', ['Room', 'Members', 'Owner', 'Standby'], rooms.slice(0, MAX_LISTED_ROOMS).map((room) => [
    createSelector(room.name, () => Object.assign(state, { selectedRoom: room.name, selectedIdentity: '' })),
    room.memberCount, describeNode(room.ownerAddress), describeNode(room.standbyAddress),
  ]));
}

async function refreshSelection() {
  const { selectedRoom: room, selectedIdentity: identity } = state;
  /** @type {Member[]} */
  const members = (room && (await callApi('members', { room }))?.members) || [];
  const quality = identity && (await callApi('quality', { room, identity }));
  if (room !== state.selectedRoom || identity !== state.selectedIdentity) return;
  findElement('#members-section').hidden = !room;
  findElement('#members-title').textContent = `Members of ${room}`;
  renderTable('#members', ['Identity', 'Name', 'Publishing'], members.map((member) => [
    createSelector(member.identity, () => (state.selectedIdentity = member.identity)),
    member.name ?? '', Object.keys(member.publishing).filter((source) => member.publishing[source]).join(', '),
  ]));
  findElement('#quality-section').hidden = !quality;
  if (!quality) return;
  findElement('#quality-title').textContent = `Quality of ${identity}`;
  findElement('#findings').replaceChildren(...quality.findings.map((/** @type {string} */ finding) => createElement('li', finding)));
  renderFigures('#figures', {
    'Downlink estimate': `${Math.round(quality.downlinkEstimate / 1000)} kbps`,
    'Downlink loss': `${(100 * quality.downlinkLossRate).toFixed(1)}%`,
    Uplink: `${Math.round(quality.uplinkBitrate / 1000)} kbps`,
    'Uplink loss': `${(100 * quality.uplinkLossRate).toFixed(1)}%`,
    'Round trip': `${quality.rttMs} ms`,
  });
  renderTable('#tiles', ['Sender', 'Source', 'Requested', 'Forwarded'], quality.tiles.map((/** @type {Tile} */ tile) => [
    members.find((member) => member.id === tile.memberId)?.identity ?? tile.memberId, tile.source, `${tile.requestedHeight}p`,
    tile.paused ? createWarning(`paused (${tile.paused})`) : `${tile.forwardedHeight}p`,
  ]));
}

async function refreshTakeovers() {
  renderTable('#takeovers', ['Time', 'Room', 'From', 'To', 'Cause'], (await callApi('takeovers')).map((/** @type {Takeover} */ takeover) => [
    new Date(takeover.time).toLocaleString(), takeover.room, takeover.from, takeover.to, takeover.planned ? 'planned move' : 'failure',
  ]));
}

/** The nodes are shown first, because they need no store. */
async function refreshCluster() {
  state.nodes = await callApi('nodes');
  try {
    state.rooms = await callApi('rooms');
  } finally {
    renderNodes();
    renderRooms();
  }
}

/** @param {() => Promise<unknown>} action */
async function showErrors(action) {
  const message = await action().then(() => '', (error) => error.message);
  Object.assign(findElement('#error'), { textContent: message, hidden: !message });
}

function refreshPage() {
  if (document.hidden || !sessionStorage.getItem('token')) return;
  void showErrors(() => Promise.all([refreshCluster(), refreshTakeovers(), refreshSelection()]));
}

/** @param {string} token Empty to sign out. */
function setToken(token) {
  sessionStorage.setItem('token', token);
  findElement('#sign-in').hidden = token !== '';
  findElement('main').hidden = token === '';
  refreshPage();
}

findElement('#sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  setToken(findElement('#token').value.trim());
});
findElement('#filter').addEventListener('input', renderRooms);
document.addEventListener('visibilitychange', refreshPage);
setInterval(refreshPage, REFRESH_INTERVAL_MS);
setToken(new URLSearchParams(location.hash.slice(1)).get('token') ?? sessionStorage.getItem('token') ?? '');
history.replaceState(null, '', location.pathname);
