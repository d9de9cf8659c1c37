// The meeting page: pre-join screen, call, end screen.

import { Room, SteadycallError } from '../sdk/index.js';
import { fetchValidToken, getResumeToken, saveResumeToken } from './admission.js';
import { showCall } from './call.js';
import { Devices } from './devices.js';
import { getElement, setText, setVisible, showScreen } from './dom.js';
import { parseMeetingLink } from './link.js';
import { END_MESSAGES, PERMANENT_END_ADVICE } from './messages.js';
import { runPrejoin } from './prejoin.js';

/** The page's current room. `(await import('/meeting/main.js')).room` reaches it from the console. */
export let room = new Room();
/** Aborted when `room` is no longer in use. */
let lifetime = new AbortController();
const initialBody = document.body.cloneNode(true);

/**
 * @param {string} reason A disconnect reason or an error code, or empty for a defect of the link.
 * @param {string} detail
 */
function showEnd(reason, detail) {
  lifetime.abort();
  void room.disconnect();
  setText('#ended-title', END_MESSAGES[reason] ?? 'You cannot take part in this meeting');
  setText('#ended-detail', PERMANENT_END_ADVICE[reason] ?? detail);
  setVisible('#rejoin-button', reason !== '' && !PERMANENT_END_ADVICE[reason]);
  showScreen('ended');
  getElement('#ended-title', HTMLElement).focus();
}

/** @param {AbortSignal} signal */
async function joinMeeting(signal) {
  const link = parseMeetingLink(location.href);
  document.title = `${link.room} · Steadycall`;
  // An unusable link is refused before the browser asks for the camera.
  await fetchValidToken(link);
  signal.throwIfAborted();
  room.localParticipant.rights.publish = link.canPublish;
  const devices = new Devices(room, signal);
  getElement('#prejoin-devices', HTMLElement).append(devices.element);
  if (link.canPublish) void devices.restoreChoices();

  const name = await runPrejoin(room, link);
  const token = getResumeToken(link) ? await fetchValidToken(link) : link.token;
  signal.throwIfAborted();
  room.on('connectionStateChanged', (state) => state === 'connected' && saveResumeToken(link, room));
  await room.connect(link.gatewayUrls, token, { name, videoCodec: link.videoCodec });
  getElement('#call-devices', HTMLElement).append(devices.element);
  showCall(room, signal);
}

function startMeeting() {
  const { signal } = lifetime;
  getElement('#rejoin-button', HTMLButtonElement).onclick = restartMeeting;
  room.on('disconnected', (reason) => {
    if (!signal.aborted) showEnd(reason, END_MESSAGES[reason] ? '' : `The server reported "${reason}".`);
  });
  joinMeeting(signal).catch((error) => {
    const code = error instanceof SteadycallError ? error.code : '';
    // A join is forbidden only after a removal.
    if (!signal.aborted) showEnd(code === 'forbidden' ? 'removed' : code, error.message);
  });
}

/** Starts over without a reload, which would fail if the gateway that served the page is gone. */
function restartMeeting() {
  lifetime.abort();
  void room.disconnect();
  room = new Room();
  lifetime = new AbortController();
  document.body.replaceWith(initialBody.cloneNode(true));
  startMeeting();
}

addEventListener('hashchange', restartMeeting);
addEventListener('pagehide', () => room.disconnect());
startMeeting();
