// An application's page: it gets a token from its own server, and the SDK from the gateway.
/** @import * as Steadycall from '../../../web/sdk/index.js' */

const form = document.forms[0];
const [status, recording, leaveButton, guests, tiles] = ['#status', '#recording', '#leave', '#guests', '#tiles'].map(
  (selector) => /** @type {HTMLElement} */ (document.querySelector(selector)),
);

/** @param {unknown} error */
const showError = (error) => (status.textContent = error instanceof Error ? error.message : String(error));

/** @param {Steadycall.Room} room */
function showGuests(room) {
  const buttons = Array.from(room.waitingParticipants.values(), (guest) => {
    const button = document.createElement('button');
    button.textContent = `Admit ${guest.name}`;
    // The second click of a double click would hit the next guest's button.
    button.onclick = ({ detail }) => detail <= 1 && room.admitParticipant(guest).catch(showError);
    return button;
  });
  guests.replaceChildren(...(room.localParticipant.rights.host ? buttons : []));
}

async function joinRoom() {
  const response = await fetch('token', {
    method: 'POST',
    headers: { 'Content-Type': 'application/json' },
    body: JSON.stringify(Object.fromEntries(new FormData(form))),
  });
  if (!response.ok) throw new Error(await response.text());
  const { gatewayUrl, token } = await response.json();
  /** @type {typeof Steadycall} */
  const { Room } = await import(`${gatewayUrl}/sdk/index.js`);

  const room = new Room();
  const local = room.localParticipant;
  room.on('trackPublished', (track) => tiles.append(track.attach()));
  room.on('trackUnpublished', (track) => track.attachedElements.forEach((video) => video.remove()));
  room.on('waitingParticipantsChanged', () => showGuests(room));
  const showRecording = () => {
    recording.hidden = !room.isRecording && !room.isRecordingInterrupted;
    recording.textContent = room.isRecordingInterrupted
      ? 'The recording is interrupted, and can continue at any time.'
      : 'This meeting is being recorded.';
  };
  room.on('recordingChanged', showRecording).on('roomStateChanged', showRecording);
  room.on('disconnected', (reason) => {
    status.textContent = `The call has ended: ${reason}.`;
    guests.replaceChildren();
    [form.hidden, leaveButton.hidden, recording.hidden] = [false, true, true];
  });
  // Otherwise a closed tab stays in the call until its timeout.
  addEventListener('pagehide', () => room.disconnect());
  await room.connect(gatewayUrl, token);
  leaveButton.hidden = false;
  leaveButton.onclick = () => room.disconnect();

  if (local.isWaiting) {
    status.textContent = 'Waiting for a host.';
    await new Promise((resolve) => room.on('localParticipantUpdated', () => local.isWaiting || resolve(undefined)));
  }
  status.textContent = 'In the call.';
  await Promise.all([local.setMicrophoneEnabled(true), local.setCameraEnabled(true)]).catch(showError);
}

form.addEventListener('submit', (event) => {
  event.preventDefault();
  form.hidden = true;
  joinRoom().catch((error) => {
    showError(error);
    form.hidden = false;
  });
});
