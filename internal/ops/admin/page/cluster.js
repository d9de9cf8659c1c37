// The summary, and the tables of rooms, stores, gateways, nodes and takeovers.

import { Query, runAction } from './api.js';
import { createButton, createWarning, findElement, renderFigures, renderList, renderTable, setContent } from './dom.js';
import { openRoom } from './room.js';

const ROOMS_PER_PAGE = 20;

/**
 * @typedef {{participantCount: number, inheritedCount: number, capacity: number, draining: boolean,
 *   quarantine?: string}} Load
 * @typedef {{name: string, address: string, zone: string, state: string, up: boolean, load: Load}} ForwardingNode
 * @typedef {{address: string, up: boolean, memberCount: number}} Gateway
 * @typedef {{address: string, serving: boolean, error?: string}} StoreMember
 * @typedef {{time: string, room: string, from: string, to: string, planned: boolean}} Takeover
 *
 * @typedef {object} Room
 * @property {string} name
 * @property {number} memberCount
 * @property {string} ownerAddress
 * @property {string} standbyAddress
 * @property {{mediaCount: number, protectedCount: number} | null} protection
 *
 * @typedef {object} Overview
 * @property {ForwardingNode[]} nodes
 * @property {Gateway[]} gateways
 * @property {Room[]} rooms
 * @property {boolean} complete
 * @property {string} [storeError]
 * @property {string[]} silentNodes
 */

/** @type {Query<Overview>} */
const overview = new Query('overview', {}, () => {
  setContent('#update-time', `Checked at ${new Date().toLocaleTimeString()}`);
  for (const render of [renderProblems, renderSummary, renderRooms, renderGateways, renderNodes]) render();
});
/** @type {Query<StoreMember[]>} */
const stores = new Query('stores', {}, () => {
  renderSummary();
  renderStores();
});
/** @type {Query<Takeover[]>} */
const takeovers = new Query('takeovers', {}, renderTakeovers);
let roomPageIndex = 0;

export function bindRoomList() {
  /** @param {number} pageIndex */
  const showPage = (pageIndex) => {
    roomPageIndex = pageIndex;
    renderRooms();
  };
  findElement('#filter').oninput = () => showPage(0);
  findElement('#previous-rooms').onclick = () => showPage(roomPageIndex - 1);
  findElement('#next-rooms').onclick = () => showPage(roomPageIndex + 1);
}

function renderProblems() {
  const { storeError, silentNodes = [] } = overview.reply ?? {};
  const problems = [];
  if (overview.error) problems.push(`The cluster's state is unknown: ${overview.error.message}. Try another gateway.`);
  if (storeError) problems.push(`The store cannot be read, so joins and leaves wait (${storeError}).`);
  if (silentNodes.length > 0) problems.push(`No report from ${silentNodes.join(', ')}.`);
  renderList('#problems', problems);
}

/**
 * Returns a text such as "2 up, 1 down", or undefined if there are no states.
 * @param {string[]} [states]
 */
function countStates(states = []) {
  const groups = [...Map.groupBy(states.toSorted().reverse(), (state) => state)];
  const text = groups.map(([state, { length }]) => `${length} ${state}`).join(', ');
  const hasProblem = states.some((state) => !['up', 'serving', 'drained'].includes(state));
  return text ? createWarning(text, hasProblem) : undefined;
}

/**
 * @param {Room[]} rooms
 * @param {(room: Room) => number} getCount
 */
const sumRooms = (rooms, getCount) => rooms.reduce((total, room) => total + getCount(room), 0);

/** @param {(room: Room) => number} getCount */
function describeTotal(getCount) {
  const total = sumRooms(overview.reply?.rooms ?? [], getCount);
  if (overview.reply?.complete) return total;
  return total > 0 ? createWarning(`at least ${total.toLocaleString()}`) : undefined;
}

/** @param {Room[]} rooms */
function describeProtection(rooms) {
  const mediaCount = sumRooms(rooms, ({ protection }) => protection?.mediaCount ?? 0);
  const protectedCount = sumRooms(rooms, ({ protection }) => protection?.protectedCount ?? 0);
  const unknownCount = sumRooms(rooms, ({ protection, memberCount }) => (protection ? 0 : memberCount));
  const text = `${protectedCount.toLocaleString()} of ${mediaCount.toLocaleString()}`;
  if (unknownCount === 0) return createWarning(text, protectedCount < mediaCount);
  return createWarning(mediaCount > 0 ? `${text}, ${unknownCount.toLocaleString()} more unknown` : 'unknown');
}

/** @param {StoreMember} member */
const getStoreState = ({ serving }) => (serving ? 'serving' : 'not serving');
/** @param {Gateway} gateway */
const getGatewayState = ({ up }) => (up ? 'up' : 'down');

function renderSummary() {
  const { reply } = overview;
  if (!overview.result) return;
  renderFigures('#summary', {
    Nodes: countStates(reply?.nodes.map(({ state }) => state)),
    Gateways: countStates(reply?.gateways.map(getGatewayState)),
    'Store members': stores.result ? countStates(stores.reply?.map(getStoreState)) : '…',
    Rooms: describeTotal(() => 1),
    Members: describeTotal(({ memberCount }) => memberCount),
    'Reached by a standby': reply?.complete ? describeProtection(reply.rooms) : undefined,
  });
}

/** @param {string} address */
function describeNode(address) {
  if (!address) return createWarning('none');
  const { name = address, state = 'down' } = overview.reply?.nodes.find((node) => node.address === address) ?? {};
  return state === 'up' ? name : createWarning(`${name} (${state})`);
}

function renderRooms() {
  const { rooms: allRooms = [], complete } = overview.reply ?? {};
  const filter = findElement('#filter').value.trim().toLowerCase();
  const rooms = allRooms.filter(({ name }) => name.toLowerCase().includes(filter));
  rooms.sort((left, right) => right.memberCount - left.memberCount);
  const lastPageIndex = Math.max(0, Math.ceil(rooms.length / ROOMS_PER_PAGE) - 1);
  roomPageIndex = Math.min(roomPageIndex, lastPageIndex);
  findElement('#previous-rooms').disabled = roomPageIndex === 0;
  findElement('#next-rooms').disabled = roomPageIndex === lastPageIndex;
  setContent('#room-count', `Page ${roomPageIndex + 1} of ${lastPageIndex + 1}, largest first`);
  const rows = rooms
    .slice(roomPageIndex * ROOMS_PER_PAGE, (roomPageIndex + 1) * ROOMS_PER_PAGE)
    .map((room) => [
      createButton(room.name, `Open ${room.name}`, () => openRoom(room.name)),
      room.memberCount,
      describeProtection([room]),
      describeNode(room.ownerAddress),
      describeNode(room.standbyAddress),
    ]);
  const headings = ['Room', 'Members', 'Reached by a standby', 'Owner', 'Standby'];
  renderTable('#rooms', headings, complete || rows.length > 0 ? rows : undefined);
}

function renderStores() {
  const rows = stores.reply?.map((member) => [
    member.address,
    createWarning(getStoreState(member), !member.serving),
    member.error ?? '',
  ]);
  renderTable('#stores', ['Address', 'State', 'Cause'], rows ?? stores.error);
}

function renderGateways() {
  const { gateways = [], silentNodes = [] } = overview.reply ?? {};
  const rows = gateways.map((gateway) => [
    gateway.address,
    createWarning(getGatewayState(gateway), !gateway.up),
    silentNodes.length > 0 ? `at least ${gateway.memberCount.toLocaleString()}` : gateway.memberCount,
  ]);
  renderTable('#gateways', ['Cluster address', 'State', 'Members'], rows.length > 0 ? rows : undefined);
}

/** @param {ForwardingNode} node */
function createDrainButton({ name, address }) {
  const question = `Drain ${name}? Its calls move to other nodes, and it takes no new ones until it restarts.`;
  return createButton('Drain', `Drain ${name} at ${address}`, () => runAction('drain', { node: address }, question));
}

function renderNodes() {
  const nodes = overview.reply?.nodes.toSorted(
    (left, right) => Number(left.state === 'up') - Number(right.state === 'up'),
  );
  const rows = nodes?.map((node) => {
    const { participantCount, inheritedCount, capacity, draining, quarantine } = node.load;
    const state = node.state === 'quarantined' ? `quarantined: ${quarantine}` : node.state;
    const figures = [participantCount, inheritedCount, capacity].map((figure) => (node.up ? figure : '–'));
    const action = node.up && !draining ? createDrainButton(node) : '';
    return [node.name, node.zone, createWarning(state, node.state !== 'up'), ...figures, action];
  });
  const headings = ['Node', 'Zone', 'State', 'Members', 'Standby reserve', 'Capacity', 'Action'];
  renderTable('#nodes', headings, rows?.length || overview.reply?.complete ? rows : undefined);
}

function renderTakeovers() {
  const rows = takeovers.reply?.map(({ time, room, from, to, planned }) => [
    new Date(time).toLocaleString(),
    room,
    from,
    to,
    planned ? 'planned move' : 'failure',
  ]);
  renderTable('#takeovers', ['Time', 'Room', 'From', 'To', 'Cause'], rows ?? takeovers.error);
}
