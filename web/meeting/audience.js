// The audience's counts for everyone, and one page of its members for a host.

/** @import { RemoteParticipant, Room } from '../sdk/index.js' */
/** @import { ReportResult } from './host.js' */
/** @import { Namesakes } from './names.js' */
import { cloneTemplate, getElement, setText, setVisible } from './dom.js';
import { readLabel } from './names.js';

/** Spaces the requests for the list, of which each costs the room a write. */
const REFRESH_DELAY_MS = 500;

/**
 * Gives `viewer` all that speaking needs, and lowers the hand that has asked for it.
 * @param {Room} room
 * @param {RemoteParticipant} viewer As it was listed, so the room has the current block and hand.
 */
async function promoteViewer(room, viewer) {
  const result = await room.promoteParticipant(viewer, ['publish']);
  const current = room.remoteParticipants.get(viewer.id) ?? viewer;
  const isBlocked = [...current.blockedSources, ...room.roomState.blockedSources].includes('microphone');
  await Promise.all([
    isBlocked && room.setSourcesBlocked(viewer, false),
    current.isHandRaised && room.setHandRaised(false, viewer),
  ]);
  return result;
}

/**
 * @param {Room} room
 * @param {Namesakes} namesakes
 * @param {ReportResult} reportResult
 */
export function bindAudienceList(room, namesakes, reportResult) {
  const panel = getElement('#people-panel', HTMLElement);
  const list = getElement('#audience-list', HTMLElement);
  const filterInput = getElement('#people-filter', HTMLInputElement);
  const handsButton = getElement('#audience-hands-button', HTMLButtonElement);
  const nextButton = getElement('#audience-next-button', HTMLButtonElement);
  /** The `after` of the shown page, and that of the next one. */
  let [after, next] = [0, 0];
  let [isOutdated, isRefreshing] = [false, false];
  /** @type {Map<number, HTMLElement>} */
  let rows = new Map();

  /** @param {RemoteParticipant} viewer */
  const createRow = (viewer) => {
    const row = cloneTemplate('#viewer-template');
    getElement('.promote', HTMLButtonElement, row).onclick = () =>
      reportResult(promoteViewer(room, viewer), `${readLabel(row)} may speak.`);
    getElement('.remove', HTMLButtonElement, row).onclick = () => {
      if (confirm(`Remove ${readLabel(row)}? Their link will no longer work.`))
        reportResult(room.removeParticipant(viewer), `${readLabel(row)} was removed.`);
    };
    return row;
  };

  const loadPage = async () => {
    const query = { search: filterInput.value.trim(), raisedHand: handsButton.ariaPressed === 'true', after };
    const page = await room.listAudience(query);
    // A row that stays keeps its element, and so the focus.
    const listed = new Map(page.participants.map((viewer) => [viewer.id, rows.get(viewer.id) ?? createRow(viewer)]));
    for (const [id, row] of rows) if (!listed.has(id)) row.remove();
    for (const [index, row] of [...listed.values()].entries()) {
      setVisible('.hand', page.participants[index]?.isHandRaised ?? false, row);
      if (list.children[index] !== row) list.insertBefore(row, list.children[index] ?? null);
    }
    namesakes.setList(
      'viewers',
      [...listed.values()].map((row, index) => [page.participants[index], row]),
    );
    [rows, next] = [listed, page.next];
    nextButton.textContent = next > 0 ? 'Next page' : 'First page';
    nextButton.hidden = next === 0 && after === 0;
  };

  const refreshList = async () => {
    isOutdated = true;
    if (isRefreshing) return;
    isRefreshing = true;
    while (isOutdated && room.localParticipant.rights.host && room.audience.count > 0 && !panel.hidden) {
      isOutdated = false;
      await loadPage().catch((error) => reportResult(Promise.reject(error), ''));
      await new Promise((resolve) => setTimeout(resolve, REFRESH_DELAY_MS));
    }
    isRefreshing = false;
  };

  /** @param {number} position */
  const showPage = (position) => {
    after = position;
    void refreshList();
  };

  const render = () => {
    const { count, raisedHandCount } = room.audience;
    setVisible('#audience', count > 0);
    if (count === 0) namesakes.setList('viewers', []);
    setText('#audience-title', `Audience (${count})`);
    handsButton.textContent = `Raised hands (${raisedHandCount})`;
    setText('#audience-hands span', String(raisedHandCount));
    setVisible('#audience-hands', raisedHandCount > 0 && Boolean(room.localParticipant.rights.host));
    for (const element of [list, handsButton]) element.hidden = !room.localParticipant.rights.host;
    nextButton.hidden ||= list.hidden;
    void refreshList();
  };

  handsButton.onclick = () => {
    handsButton.ariaPressed = String(handsButton.ariaPressed !== 'true');
    showPage(0);
  };
  nextButton.onclick = () => showPage(next);
  filterInput.addEventListener('input', () => showPage(0));
  new MutationObserver(render).observe(panel, { attributeFilter: ['hidden'] });
  room.on('audienceChanged', render).on('localParticipantUpdated', render);
  render();
}
