// The meeting page: pre-join screen, call, end screen.

import { Room, SteadycallError } from '../sdk/index.js';
import { showCall, showCallError } from './call.js';
import { Devices } from './devices.js';
import { getElement, setText, setVisible, showScreen } from './dom.js';
import {
  checkExpiry,
  findReachableAddress,
  getReturnToken,
  importDisabledSources,
  parseMeetingLink,
  setReturnToken,
} from './link.js';
import { DENIED_MESSAGE, describeJoinError, END_MESSAGES, REVOCATION_HINT, TOKEN_ADVICE } from './messages.js';
import { runPrejoin } from './prejoin.js';
import { waitForAdmission } from './waiting.js';

/** The page's room. In the console it is `room`, or `(await import('/meeting/main.js')).room`. */
const room = new Room();
Object.assign(globalThis, { room });

/**
 * @param {string} title
 * @param {string} detail
 * @param {boolean} canRejoin
 */
function showEnd(title, detail, canRejoin) {
  setText('#ended-title', title);
  setText('#ended-detail', detail);
  setVisible('#rejoin-button', canRejoin);
  showScreen('ended');
  getElement('#ended-title', HTMLElement).focus();
}

async function runMeeting() {
  const link = parseMeetingLink(location.href);
  importDisabledSources();
  document.title = `${link.room} · Steadycall`;
  room.localParticipant.rights.publish = link.canPublish;
  const devices = new Devices(room, (message) => {
    if (getElement('#call', HTMLElement).hidden) setText('#prejoin-error', message);
    else showCallError(message, 'devices');
  });
  getElement('#prejoin-devices', HTMLElement).append(devices.element);
  const returnToken = getReturnToken(link);
  void checkExpiry(link).then((hasExpired) => {
    if (hasExpired && !returnToken)
      setText('#prejoin-error', `${END_MESSAGES['token-expired']}. ${TOKEN_ADVICE['token-expired']}`);
    else if (link.canPublish) void devices.restoreChoices();
  });

  const name = await runPrejoin(room, link);
  let isWaiting = false;
  room.on('disconnected', (reason) => {
    const title = isWaiting && reason === 'removed' ? DENIED_MESSAGE : END_MESSAGES[reason];
    // A removal also revokes this page's token.
    const canRejoin = reason !== 'removed' && reason !== 'unsupported' && !room.hasEndedWithRevocation;
    showEnd(title ?? 'You were disconnected', room.hasEndedWithRevocation ? REVOCATION_HINT : '', canRejoin);
  });
  await room.connect(link.gatewayUrls, link.token, { name, videoCodec: link.videoCodec, returnToken });
  setReturnToken(link, room.returnToken);
  const leaveCall = () => {
    showEnd('Leaving the meeting…', '', false);
    void room.disconnect();
  };
  if (room.localParticipant.isWaiting) {
    isWaiting = true;
    await waitForAdmission(room, leaveCall);
    isWaiting = false;
    void devices.reopenChoices();
  }
  getElement('#call-devices', HTMLElement).append(devices.element);
  showCall(room, leaveCall);
  devices.reportBlocks();
}

/** Loads the page again, from another gateway if its own is down. */
async function rejoinMeeting() {
  setText('#ended-detail', 'Connecting…');
  const address = await findReachableAddress();
  if (address === location.href) location.reload();
  else if (address) location.replace(address);
  else setText('#ended-detail', `${END_MESSAGES.unreachable}. Try again in a moment.`);
}

getElement('#rejoin-button', HTMLButtonElement).onclick = rejoinMeeting;
addEventListener('hashchange', () => location.reload());
addEventListener('pagehide', () => room.disconnect());
// The back/forward cache restores the page with a room that `pagehide` has ended.
addEventListener('pageshow', ({ persisted }) => persisted && rejoinMeeting());
runMeeting().catch((error) => {
  void room.disconnect(); // Releases the preview's devices.
  const code = error instanceof SteadycallError ? error.code : undefined;
  if (code === 'disconnected') return showEnd('You did not join the meeting', '', true);
  showEnd(
    END_MESSAGES[code ?? ''] ?? 'You cannot join this meeting',
    describeJoinError(error),
    code !== undefined && code !== 'unsupported' && !TOKEN_ADVICE[code],
  );
});
