// The dialog of one room: its members, the quality of one of them, and the actions on both.

import { Query, runAction } from './api.js';
import { createButton, createElement, createWarning, findElement } from './dom.js';
import { renderFigures, renderList, renderTable, setContent } from './dom.js';

/**
 * @typedef {{id: number, identity: string, name?: string, publishing: Record<string, boolean>}} Member
 * @typedef {{memberId: number, source: string, paused?: string, requestedHeight: number, forwardedHeight: number}} Tile
 *
 * @typedef {object} Quality
 * @property {string[]} findings
 * @property {boolean} mediaConnected
 * @property {number} downlinkEstimate
 * @property {number} downlinkLossRate
 * @property {number} uplinkBitrate
 * @property {number} uplinkLossRate
 * @property {number} rttMs
 * @property {Tile[]} tiles
 */

/** @type {Record<string, string>} */
const MUTE_LABELS = { microphone: 'Mute', camera: 'Stop camera', screen: 'Stop screen' };

const dialog = /** @type {HTMLDialogElement} */ (document.querySelector('#room-dialog'));
const selection = { room: '', identity: '' };
/** @type {Query<{members: Member[]}>} */
const roster = new Query('members', undefined, () => {
  renderMembers();
  renderQuality();
});
/** @type {Query<Quality>} */
const quality = new Query('quality', undefined, renderQuality);

export function bindRoomDialog() {
  dialog.onclose = () => {
    if (dialog.open) return; // The event is asynchronous.
    roster.setParameters(undefined);
    quality.setParameters(undefined);
  };
  findElement('#end-room').onclick = () =>
    runAction('end', { room: selection.room }, `End ${selection.room} and disconnect all its members?`);
}

/**
 * @param {string} room
 * @param {string} [identity] The member whose quality is shown.
 */
export function openRoom(room, identity = '') {
  selection.room = room;
  setContent('#members-title', `Room ${room}`);
  roster.setParameters({ room });
  dialog.showModal();
  selectMember(identity);
}

/** @param {string} identity */
function selectMember(identity) {
  selection.identity = identity;
  findElement('#quality-section').hidden = !identity;
  setContent('#quality-title', `Quality of ${identity}`);
  quality.setParameters(identity ? { ...selection } : undefined);
  renderMembers();
  dialog.scrollTop = 0;
}

/**
 * @param {string} identity
 * @param {string[]} sources Those that the member publishes.
 */
function createMemberActions(identity, sources) {
  const { room } = selection;
  const muteButtons = sources.map((source) =>
    createButton(MUTE_LABELS[source], `Turn off the ${source} of ${identity}`, () =>
      runAction('mute', { room, identity, sources: source }),
    ),
  );
  const description = `Remove ${identity} from ${room}`;
  const removeButton = createButton('Remove', description, () =>
    runAction('remove', { room, identity }, `${description}?`),
  );
  return createElement('span', ...muteButtons, removeButton);
}

/** The selected member comes first, so that its actions are in view in a large room. */
function renderMembers() {
  if (!roster.result) return setContent('#members');
  const isSelected = (/** @type {Member} */ member) => member.identity === selection.identity;
  const members = roster.reply?.members.toSorted((left, right) => Number(isSelected(right)) - Number(isSelected(left)));
  const rows = members?.map(({ identity, name = '', publishing }) => {
    const sources = Object.keys(MUTE_LABELS).filter((source) => publishing[source]);
    const selectButton = createButton(identity, `Show the quality of ${identity}`, () => selectMember(identity));
    return [selectButton, name, sources.join(', '), createMemberActions(identity, sources)];
  });
  renderTable('#members', ['Identity', 'Name', 'Publishing', 'Actions'], rows ?? roster.error);
}

function renderQuality() {
  const { reply, error } = quality;
  renderList('#findings', error ? [createWarning(`unknown: ${error.message}`)] : (reply?.findings ?? []));
  if (!reply?.mediaConnected) {
    setContent('#figures');
    setContent('#tiles');
    return;
  }
  const formatBitrate = (/** @type {number} */ bitrate) => (bitrate ? `${Math.round(bitrate / 1000)} kbps` : 'unknown');
  const formatLoss = (/** @type {number} */ lossRate) => `${(100 * lossRate).toFixed(1)}%`;
  renderFigures('#figures', {
    'Downlink estimate': formatBitrate(reply.downlinkEstimate),
    'Downlink loss': formatLoss(reply.downlinkLossRate),
    'Uplink estimate': formatBitrate(reply.uplinkBitrate),
    'Uplink loss': formatLoss(reply.uplinkLossRate),
    'Round trip': `${reply.rttMs} ms`,
  });
  const rows = reply.tiles.map((tile) => [
    roster.reply?.members.find(({ id }) => id === tile.memberId)?.identity ?? tile.memberId,
    tile.source,
    `${tile.requestedHeight}p`,
    tile.paused ? createWarning(`paused (${tile.paused})`) : `${tile.forwardedHeight}p`,
  ]);
  renderTable('#tiles', ['Video from', 'Source', 'Requested', 'Forwarded'], rows);
}
