// The result of the search for a person's calls.
/** @import { Content } from './dom.js' */
import { createElement, createWarning, findElement, formatShare, renderContent, renderTable } from './dom.js';

/**
 * @typedef {{room: string, identity: string, name: string, ongoing: boolean, reason?: string, call: any}} Call
 * @typedef {{calls: Call[], more: boolean, silentNodes: string[]}} CallList
 */

/** @param {Call} entry */
function describeTime({ ongoing, reason, call }) {
  const seconds = Math.round(call.durationMs / 1000);
  const duration = seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
  const end = ongoing ? 'ongoing' : `ended${reason ? ` (${reason})` : ''}`;
  return createLines(new Date(call.startTime).toLocaleString(), `${call.partial ? 'over ' : ''}${duration}, ${end}`);
}

/** @param {...Content} lines */
function createLines(...lines) {
  return createElement('div', ...lines.map((line) => createElement('div', line)));
}

/** @param {Call} entry */
function describeFindings({ call }) {
  const [first, ...others] = call.findings;
  const place = (/** @type {string} */ name, /** @type {string | undefined} */ region) =>
    region ? `${name} in ${region}` : name;
  const details = [
    `Stall ${formatShare(call.videoStall)} (client: ${formatShare(call.client?.videoStall)})`,
    `paused ${formatShare(call.videoPaused)}`,
    `audio loss ${formatShare(call.client?.audioLoss)}`,
    `packet loss ${formatShare(call.downlink.lossRate)} down, ${formatShare(call.uplink.lossRate)} up`,
    `round trip ${call.rttMs === null ? 'unknown' : `${call.rttMs} ms`}`,
    `rejoins ${call.rejoins}`,
    `takeovers ${call.takeovers}`,
    `transport ${call.transport ?? 'unknown'}`,
    `node ${place(call.node, call.nodeRegion)}`,
    call.region && `member in ${call.region}`,
  ];
  return createLines(
    ['none', 'unknown'].includes(call.cause) ? first : createWarning(first),
    ...others,
    Object.assign(createElement('small', details.filter(Boolean).join(' · ')), { className: 'note' }),
  );
}

/**
 * @param {boolean} isSearching
 * @param {CallList | undefined} list
 * @param {(label: string, room: string, identity: string) => Content} createSelector
 */
export function renderCalls(isSearching, list, createSelector) {
  findElement('#calls').hidden = !isSearching;
  renderContent('#calls-note', [
    list?.more ? `The first ${list.calls.length} are listed. Add a word, such as the room. ` : '',
    list?.calls.length === 0
      ? 'Nodes keep records in memory for up to 24 hours, and lose them when they restart. '
      : '',
    list?.silentNodes.length ? createWarning(`Calls on ${list.silentNodes.join(', ')} may be missing.`) : '',
  ]);
  renderTable(
    '#calls',
    ['Person', 'Room', 'Call', 'What limited it'],
    list?.calls.map((entry) => [
      createLines(
        entry.name === entry.identity ? '' : entry.name,
        entry.ongoing ? createSelector(entry.identity, entry.room, entry.identity) : entry.identity,
      ),
      entry.room,
      describeTime(entry),
      describeFindings(entry),
    ]),
    'No record found',
  );
}
