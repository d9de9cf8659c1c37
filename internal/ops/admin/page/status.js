// The status page. It reads the server API, and inserts every value as text.
/** @import { CallList } from './calls.js' */
/** @import { Content } from './dom.js' */
import { Actions } from './actions.js';
import { renderCalls } from './calls.js';
import {
  createButton,
  createElement,
  createUnknown,
  createWarning,
  findElement,
  formatBitrate,
  formatShare,
  renderContent,
  renderFigures,
  renderTable,
} from './dom.js';

/** Each refresh reads every room's header from the store. */
const REFRESH_INTERVAL_MS = 5000;
/** A figure becomes unknown if its request takes STALE_TIMEOUT_MS. The request goes on, since the gateway names the cause of a failure later. */
const STALE_TIMEOUT_MS = 3000;
const REQUEST_TIMEOUT_MS = 15_000;
/** Each search asks every node, so it waits for a pause in the typing. */
const SEARCH_DELAY_MS = 150;
const MAX_LISTED_ROOMS = 50;
/** The limit of GET takeovers. */
const MAX_LISTED_TAKEOVERS = 200;
const INVALID_TOKEN_MESSAGE = 'This is not a valid admin token for this cluster. Check that you pasted all of it.';

/**
 * @typedef {{participantCount: number, inheritedCount: number, capacity: number, draining: boolean, stalling: boolean, mediaSilent: boolean, mediaFault: boolean, storeUnreachable: boolean}} Load
 * @typedef {{mediaCount: number, protectedCount: number}} Coverage
 * @typedef {{name: string, address: string, zone: string, region?: string, up: boolean, full: boolean, registered: boolean, retired: boolean, load: Load, coverage: Coverage | null}} ForwardingNode
 * @typedef {{memberCount: number, ownerAddress: string, standbyAddress: string, droppedAddresses?: string[]}} Section
 * @typedef {Section & {name: string, sections?: Section[]}} Room
 * @typedef {{id: number, identity: string, name?: string, host?: boolean, waiting?: boolean, publishing: Record<string, boolean>}} Member
 * @typedef {{time: string, room: string, from: string, to: string, planned: boolean}} Takeover
 * @typedef {{memberId: number, source: string, paused?: string, requestedHeight: number, forwardedHeight: number}} Tile
 */

/**
 * The outcome of an operation's latest request. `value` is undefined while unknown, and null if the room or member does not exist.
 * @template Value
 * @typedef {{value?: Value | null, error?: string, request?: AbortController}} Reply
 */

const replies = {
  /** @type {Reply<ForwardingNode[]>} */ nodes: {},
  /** @type {Reply<Room[]>} */ rooms: {},
  /** @type {Reply<Takeover[]>} */ takeovers: {},
  /** @type {Reply<{members: Member[], roomState?: {locked?: boolean}}>} */ members: {},
  /** @type {Reply<any>} */ quality: {},
  /** @type {Reply<CallList>} */ calls: {},
  /** @type {Reply<{address: string, up: boolean}[]>} */ 'store-members': {},
};
const state = { selectedRoom: '', selectedIdentity: '', searchText: '', searchTimer: 0, tokenError: '' };

const actions = new Actions((operation, parameters) => callApi('POST', operation, parameters), refreshPage);

/** @param {string} method @param {string} operation @param {Record<string, string>} [parameters] @param {AbortSignal} [signal] */
function callApi(method, operation, parameters, signal) {
  return fetch(`../v1/admin/${operation}?${new URLSearchParams(parameters)}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}` },
    signal: AbortSignal.any([signal ?? [], AbortSignal.timeout(REQUEST_TIMEOUT_MS)].flat()),
    // A browser makes a cacheable request wait for a pending one with the same URL.
    cache: 'no-store',
  });
}

/** @param {string} label @param {string} room @param {string} identity Empty to select only the room. */
function createSelector(label, room, identity) {
  return createButton(label, [room, identity], () => setSelection(room, identity));
}

/** Shows a room and one of its members, and makes the address link to them. Either may be empty.
 * @param {string} room @param {string} identity */
async function setSelection(room, identity) {
  if (room !== state.selectedRoom) clearReply(replies.members);
  clearReply(replies.quality);
  Object.assign(state, { selectedRoom: room, selectedIdentity: identity });
  const fragment = new URLSearchParams(identity ? { room, identity } : { room });
  history.replaceState(null, '', room ? `#${fragment}` : location.pathname);
  renderPage();
  if (!room || !sessionStorage.getItem('token')) return;
  await refreshSelection();
  findElement(identity ? '#quality-section' : '#members-section').scrollIntoView({ block: 'start' });
}

/** Discards a reply and cancels its pending request.
 * @param {Reply<unknown>} reply */
function clearReply(reply) {
  reply.request?.abort();
  Object.assign(reply, { value: undefined, error: undefined, request: undefined });
}

/** Replaces the operation's reply, unless a request for it is pending.
 * @param {keyof typeof replies} operation @param {Record<string, string>} [parameters] */
async function refreshReply(operation, parameters) {
  const reply = replies[operation];
  if (reply.request) return;
  const request = (reply.request = new AbortController());
  /** @param {unknown} value @param {string} [error] */
  const setOutcome = (value, error) => {
    if (request.signal.aborted) return;
    Object.assign(reply, { value, error });
    renderPage();
  };
  const silenceMessage = 'the gateway has not answered';
  const staleTimer = setTimeout(() => setOutcome(undefined, reply.error ?? silenceMessage), STALE_TIMEOUT_MS);
  try {
    const response = await callApi('GET', operation, parameters, request.signal);
    const body = await response.json().catch(() => undefined);
    if (request.signal.aborted) return;
    if (response.status === 401)
      setToken(
        '',
        body?.code === 'token-expired' ? 'This admin token has expired. Mint a new one.' : INVALID_TOKEN_MESSAGE,
      );
    else if (response.ok && body) setOutcome(body);
    else if (body?.code === 'not-found') setOutcome(null);
    else setOutcome(undefined, body?.message ?? `the reply has status ${response.status} and no readable body`);
  } catch {
    setOutcome(undefined, silenceMessage);
  } finally {
    clearTimeout(staleTimer);
    if (reply.request === request) reply.request = undefined;
  }
}

/** @param {string} address */
function describeNode(address) {
  if (!address) return createWarning('none');
  if (!replies.nodes.value) return address;
  const node = replies.nodes.value.find((candidate) => candidate.address === address);
  return node?.up ? node.name : createWarning(`${node?.name ?? address} (down)`);
}

/** @param {ForwardingNode} node */
function describeState({ up, full, registered, retired, load }) {
  const problems = up
    ? [
        load.draining && (registered ? 'draining' : 'drained'),
        full && 'full',
        load.stalling && 'stalling',
        load.mediaSilent && 'no media from clients',
        load.mediaFault && 'faulty media path',
        load.storeUnreachable && 'cannot reach the store',
      ]
    : [load.draining ? 'down after a drain' : retired ? 'retired' : 'down'];
  const text = problems.filter(Boolean).join(', ');
  return text ? createWarning(text) : 'up';
}

/** @param {Room} room
 * @returns {Section[]} */
function listSections(room) {
  return [room, ...(room.sections ?? [])];
}

/** Only a room's owner knows whether a standby reaches each member, so the share needs the answer of every owner.
 * @returns {Content} */
function describeCoverage() {
  const nodes = replies.nodes.value;
  if (!nodes) return createUnknown();
  const ownerAddresses =
    replies.rooms.value?.flatMap(listSections).map((section) => section.ownerAddress) ??
    nodes.filter((node) => node.registered).map((node) => node.address);
  const reportedAddresses = new Set(nodes.filter((node) => node.coverage).map((node) => node.address));
  if (!ownerAddresses.every((address) => reportedAddresses.has(address))) return createUnknown();
  /** @param {keyof Coverage} key */
  const sumCounts = (key) => nodes.reduce((total, node) => total + (node.coverage?.[key] ?? 0), 0);
  const [mediaCount, protectedCount] = [sumCounts('mediaCount'), sumCounts('protectedCount')];
  if (mediaCount === 0) return '–';
  const text = `${Math.floor((100 * protectedCount) / mediaCount)}% (${protectedCount.toLocaleString()} of ${mediaCount.toLocaleString()})`;
  return protectedCount < mediaCount ? createWarning(text) : text;
}

/** @returns {Content} */
function describeCapacity() {
  const nodes = replies.nodes.value;
  if (!nodes) return createUnknown();
  const availableCount = nodes.filter(({ up, full, load }) => up && !full && !load.draining).length;
  return availableCount || createWarning('none: new rooms are refused');
}

function renderNodes() {
  const [nodes, rooms] = [replies.nodes.value, replies.rooms.value];
  const drainedCount = nodes?.filter((node) => node.up && node.load.draining).length;
  renderFigures('#summary', {
    'Nodes up': nodes
      ? `${nodes.filter((node) => node.up).length} of ${nodes.length}${drainedCount ? `, ${drainedCount} out of service` : ''}`
      : createUnknown(),
    Rooms: rooms?.length ?? createUnknown(),
    Members: rooms?.reduce((total, room) => total + room.memberCount, 0) ?? createUnknown(),
    'Protected members': describeCoverage(),
    'Nodes with free capacity': describeCapacity(),
  });
  const roomsByRole = [
    Map.groupBy(rooms?.flatMap(listSections) ?? [], (section) => section.ownerAddress),
    Map.groupBy(rooms?.flatMap(listSections) ?? [], (section) => section.standbyAddress),
  ];
  renderTable(
    '#nodes',
    [
      'Node',
      nodes?.some((node) => node.region) ? 'Region / zone' : 'Zone',
      'State',
      'Members',
      'Standby reserve',
      'Capacity',
      'Owned rooms',
      'Rooms as first standby',
      'Action',
    ],
    nodes?.map((node) => [
      node.name,
      [node.region, node.zone].filter(Boolean).join(' / '),
      describeState(node),
      ...[node.load.participantCount, node.load.inheritedCount, node.load.capacity].map((count) =>
        node.up ? count : createUnknown(),
      ),
      ...roomsByRole.map((roomsByAddress) =>
        rooms ? (roomsByAddress.get(node.address)?.length ?? 0) : createUnknown(),
      ),
      node.up && !node.load.draining ? actions.createDrainButton(node) : '',
    ]),
  );
}

function renderStoreMembers() {
  renderTable(
    '#store-members',
    ['Member', 'State'],
    replies['store-members'].value?.map(({ address, up }) => [
      address,
      up ? 'up' : createWarning('down, or without a quorum'),
    ]),
  );
}

/** @param {string[]} addresses One for each section of a room.
 * @returns {Content} */
function describeHolders(addresses) {
  if (addresses.length === 1) return describeNode(addresses[0]);
  const list = document.createElement('span');
  for (const [index, address] of [...new Set(addresses)].entries()) {
    const content = describeNode(address);
    list.append(index > 0 ? ', ' : '', content instanceof Node ? content : String(content));
  }
  return list;
}

function renderRooms() {
  const filter = findElement('#filter').value.trim().toLowerCase();
  const rooms = replies.rooms.value
    ?.filter((room) => room.name.toLowerCase().includes(filter))
    .sort((a, b) => b.memberCount - a.memberCount);
  findElement('#room-count').textContent =
    rooms && rooms.length > MAX_LISTED_ROOMS
      ? `The largest ${MAX_LISTED_ROOMS} of ${rooms.length} are listed. The filter searches all.`
      : '';
  renderTable(
    '#rooms',
    ['Room', 'Members', 'Owner', 'First standby', 'Lost holders'],
    rooms
      ?.slice(0, MAX_LISTED_ROOMS)
      .map((room) => [
        createSelector(room.name, room.name, ''),
        room.memberCount,
        describeHolders(listSections(room).map((section) => section.ownerAddress)),
        describeHolders(listSections(room).map((section) => section.standbyAddress)),
        [...new Set(listSections(room).flatMap((section) => section.droppedAddresses ?? []))].join(', '),
      ]),
  );
}

function renderSelection() {
  const { selectedRoom: room, selectedIdentity: identity } = state;
  const members = replies.members.value === null ? [] : replies.members.value?.members;
  const quality = replies.quality.value;
  findElement('#members-section').hidden = !room;
  findElement('#members-title').textContent = `Members of ${room}`;
  renderContent(
    '#room-actions',
    members?.length ? actions.listRoomButtons(room, Boolean(replies.members.value?.roomState?.locked)) : [],
  );
  renderTable(
    '#members',
    ['Identity', 'Name', 'Role', 'Publishing'],
    members?.map((member) => [
      createSelector(member.identity, room, member.identity),
      member.name ?? '',
      [member.host && '(host)', member.waiting && '(waiting)'].filter(Boolean).join(' '),
      Object.keys(member.publishing)
        .filter((source) => member.publishing[source])
        .join(', '),
    ]),
  );
  findElement('#quality-section').hidden = !identity;
  findElement('#quality-title').textContent = `Quality of ${identity}`;
  const selected = members?.find((member) => member.identity === identity);
  renderContent('#member-actions', selected ? actions.listMemberButtons(room, selected) : []);
  /** @type {Content[]} */
  const findings = quality?.findings ?? [quality === null ? 'The member has left.' : createUnknown()];
  findElement('#findings').replaceChildren(...findings.map((finding) => createElement('li', finding)));
  renderFigures(
    '#figures',
    quality?.mediaConnected
      ? {
          'Downlink throughput': formatBitrate(quality.downlinkThroughput),
          'Downlink estimate': formatBitrate(quality.downlinkEstimate),
          'Downlink loss': formatShare(quality.downlinkLossRate),
          'Uplink throughput': formatBitrate(quality.uplinkThroughput),
          'Uplink estimate': formatBitrate(quality.uplinkBitrate),
          'Uplink loss': formatShare(quality.uplinkLossRate),
          'Round trip': quality.rttMs === null ? 'unknown' : `${quality.rttMs} ms`,
        }
      : {},
  );
  findElement('#tiles').hidden = !quality?.mediaConnected;
  renderTable(
    '#tiles',
    ['Sender', 'Source', 'Requested', 'Forwarded'],
    quality?.tiles.map((/** @type {Tile} */ tile) => [
      members?.find((member) => member.id === tile.memberId)?.identity ?? tile.memberId,
      tile.source,
      `${tile.requestedHeight}p`,
      tile.paused ? createWarning(`paused (${tile.paused})`) : `${tile.forwardedHeight}p`,
    ]),
  );
}

function renderTakeovers() {
  const takeovers = replies.takeovers.value;
  findElement('#takeover-count').textContent =
    `${takeovers?.length === MAX_LISTED_TAKEOVERS ? `The newest ${MAX_LISTED_TAKEOVERS}` : 'Those'} that the nodes which are up remember.`;
  renderTable(
    '#takeovers',
    ['Time', 'Room', 'From', 'To', 'Cause'],
    takeovers?.map((takeover) => [
      new Date(takeover.time).toLocaleString(),
      takeover.room,
      takeover.from,
      takeover.to,
      takeover.planned ? 'planned move' : 'failure',
    ]),
  );
}

function renderPage() {
  const failures = Map.groupBy(
    Object.entries(replies).filter(([, reply]) => reply.error),
    ([, reply]) => reply.error,
  );
  const message =
    state.tokenError ||
    [...failures]
      .map(([error, entries]) => `Cannot read the ${entries.map(([operation]) => operation).join(', ')}: ${error}`)
      .join('\n');
  // A screen reader announces each change of an alert.
  if (findElement('#error').textContent !== message)
    Object.assign(findElement('#error'), { textContent: message, hidden: !message });
  renderNodes();
  renderStoreMembers();
  renderRooms();
  renderCalls(
    state.searchText !== '' && (replies.calls.value !== undefined || replies.calls.error !== undefined),
    replies.calls.value ?? undefined,
    createSelector,
  );
  renderSelection();
  renderTakeovers();
}

function refreshSelection() {
  const { selectedRoom: room, selectedIdentity: identity } = state;
  return Promise.all([
    room && refreshReply('members', { room }),
    identity && refreshReply('quality', { room, identity }),
  ]);
}

/** A hidden page makes no requests, and so keeps no figures. */
function refreshPage() {
  if (document.hidden || !sessionStorage.getItem('token')) {
    Object.values(replies).forEach(clearReply);
    renderPage();
    return;
  }
  void Promise.all([refreshReply('nodes'), refreshReply('rooms'), refreshReply('takeovers'), refreshSelection()]);
  void refreshReply('store-members');
  if (state.searchText) void refreshReply('calls', { text: state.searchText });
}

function startSearch() {
  state.searchText = findElement('#search').value.trim();
  clearReply(replies.calls);
  if (state.searchText) void refreshReply('calls', { text: state.searchText });
  else renderPage();
}

/** Takes a token, a room and an identity from the address, and removes the token from it. */
function readFragment() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  setToken(fragment.get('token') ?? sessionStorage.getItem('token') ?? '');
  const room = fragment.get('room') ?? '';
  void setSelection(room, room && (fragment.get('identity') ?? ''));
}

/** @param {string} text A token, with any quotes around it, or empty to sign out. @param {string} [error] The reason for signing out. */
function setToken(text, error = '') {
  const token = text.replace(/^[\s\p{Quotation_Mark}]+|[\s\p{Quotation_Mark}]+$/gu, '');
  // fetch refuses other characters in a header, which would read as an outage.
  if (text && !/^[\w.-]+$/.test(token)) return setToken('', INVALID_TOKEN_MESSAGE);
  state.tokenError = error;
  sessionStorage.setItem('token', token);
  findElement('#sign-in').hidden = token !== '';
  findElement('main').hidden = token === '';
  Object.values(replies).forEach(clearReply);
  renderPage();
  refreshPage();
}

findElement('#sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  setToken(findElement('#token').value);
});
findElement('#filter').addEventListener('input', renderRooms);
document.addEventListener('visibilitychange', refreshPage);
setInterval(refreshPage, REFRESH_INTERVAL_MS);
findElement('#search').addEventListener('input', () => {
  clearTimeout(state.searchTimer);
  state.searchTimer = setTimeout(startSearch, SEARCH_DELAY_MS);
});
addEventListener('hashchange', readFragment);
readFragment();
