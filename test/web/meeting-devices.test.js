import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { Devices } from '../../web/meeting/devices.js';
import { findReachableAddress, importDisabledSources, listEnabledSources } from '../../web/meeting/link.js';
import { Room, SteadycallError } from '../../web/sdk/index.js';
import { FakeAudioOutputs } from './fake-audio-outputs.js';
import './fake-browser.js';

class FakeElement {
  content = this;
  firstElementChild = this;
  importNode = () => this;
  querySelector = () => this;
  querySelectorAll = () => [];
}

class OpeningSocket {
  onopen = () => {};
  constructor() {
    queueMicrotask(() => this.onopen());
  }
  close() {}
}

/**
 * Installs the globals of a page at href, with an empty localStorage and a gateway that has failed.
 * @param {string} href
 */
function installPage(href) {
  const location = new URL(href);
  const items = new Map();
  const globals = {
    location,
    history: { replaceState: (/** @type {string[]} */ ...values) => (location.hash = values[2]) },
    localStorage: { getItem: items.get.bind(items), setItem: items.set.bind(items) },
    fetch: () => Promise.reject(new TypeError('connection refused')),
    WebSocket: OpeningSocket,
    navigator: {},
    Audio: EventTarget,
    document: new FakeElement(),
    Element: FakeElement,
    HTMLElement: FakeElement,
    HTMLTemplateElement: FakeElement,
  };
  for (const [name, value] of Object.entries(globals))
    Object.defineProperty(globalThis, name, { value, configurable: true });
}

const LINK = `https://a.test/#token=a.${btoa('{ }')}.c&gateways=https://b.test`;

test('a muted microphone stays off when Join again loads another origin', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  installPage(LINK);
  localStorage.setItem('microphone', 'off');
  installPage(String(await findReachableAddress()));
  assert.equal(location.host, 'b.test');
  importDisabledSources();
  assert.deepEqual(listEnabledSources(), ['camera']);

  localStorage.setItem('microphone', 'on');
  importDisabledSources();
  assert.deepEqual(listEnabledSources(), ['microphone', 'camera']);
});

test('restoreChoices opens no device once the join has started', async (context) => {
  for (const hasStartedJoin of [false, true]) {
    installPage(LINK);
    const room = new Room();
    const { mock } = context.mock.method(room.localParticipant, 'setSourceEnabled', async () => {});
    const devices = new Devices(room, assert.fail);
    if (hasStartedJoin) room.emit('connectionStateChanged', 'connecting');
    await devices.restoreChoices();
    assert.equal(mock.callCount(), hasStartedJoin ? 0 : 2);
  }
});

test("reopenChoices opens this tab's devices, whatever another tab has saved", async (context) => {
  installPage(LINK);
  localStorage.setItem('microphone', 'off');
  const room = new Room();
  const { mock } = context.mock.method(room.localParticipant, 'setSourceEnabled', async () => {});
  const devices = new Devices(room, assert.fail);
  await devices.restoreChoices();
  mock.resetCalls();
  localStorage.setItem('microphone', 'on');
  localStorage.setItem('camera', 'off');
  room.localParticipant.rights.publish = true;
  await devices.reopenChoices();
  assert.deepEqual(
    mock.calls.map((call) => call.arguments[0]),
    ['camera'],
  );
});

test('reopenChoices omits a device that has failed or was unplugged, unless another has replaced it', async (context) => {
  for (const fault of ['failure', 'disconnection', 'replacement', 'waiting room']) {
    installPage(LINK);
    localStorage.setItem('camera', 'off');
    const room = new Room();
    const { mock } = context.mock.method(room.localParticipant, 'setSourceEnabled', async () => {
      if (fault === 'failure') throw new DOMException('The device is in use.', 'NotReadableError');
      if (fault === 'waiting room') throw new SteadycallError('forbidden', 'the token lacks the right to publish');
    });
    const devices = new Devices(room, () => {});
    await devices.restoreChoices();
    const track = /** @type {any} */ ({ mediaStreamTrack: new EventTarget() });
    if (fault === 'disconnection' || fault === 'replacement') {
      room.emit('localTrackChanged', 'microphone', track);
      track.mediaStreamTrack.dispatchEvent(new Event('ended'));
      room.emit('localTrackChanged', 'microphone', fault === 'replacement' ? track : undefined);
    }
    mock.resetCalls();
    await devices.reopenChoices();
    assert.equal(mock.callCount(), fault === 'replacement' || fault === 'waiting room' ? 1 : 0, fault);
  }
});

test('a choice lasts for the page if the browser blocks site data', () => {
  installPage(`${LINK}&microphone=off`);
  Object.defineProperty(globalThis, 'localStorage', {
    get() {
      throw new DOMException('The operation is insecure.', 'SecurityError');
    },
  });
  importDisabledSources();
  assert.deepEqual(listEnabledSources(), ['camera']);
});

class FakeOption {
  /** @param {[text: string, value: string, defaultSelected: boolean, selected: boolean]} parameters */
  constructor(...parameters) {
    this.text = parameters[0];
    this.selected = parameters[3];
  }
}

class FakeSpeakerMenu {
  dataset = { kind: 'audiooutput' };
  /** @type {FakeOption[]} */
  options = [];
  replaceChildren = (/** @type {FakeOption[]} */ ...options) => (this.options = options);
  append = (/** @type {FakeOption} */ option) => this.options.push(option);
  getSelectedText = () => (this.options.find(({ selected }) => selected) ?? this.options[0]).text;
}

/** @param {string[]} deviceIds The output devices at page load. The saved choice is `headset`. */
async function openSpeakerMenu(deviceIds) {
  installPage(`${LINK}&microphone=off&camera=off`);
  importDisabledSources();
  localStorage.setItem('audiooutput', 'headset');
  const outputs = Object.assign(new FakeAudioOutputs(), { deviceIds });
  const menu = new FakeSpeakerMenu();
  Object.assign(globalThis, { Option: FakeOption });
  Object.assign(document, {
    querySelectorAll: (/** @type {string} */ selector) => (selector === 'select' ? [menu] : []),
  });
  /** @type {string[]} */
  const notices = [];
  const room = new Room();
  await new Devices(room, (notice) => notices.push(notice)).restoreChoices();
  await runPendingTasks();
  return { outputs, menu, notices, room };
}

test('the default speaker replaces an unplugged one, and the page says so', async () => {
  const { outputs, menu, notices, room } = await openSpeakerMenu(['built-in', 'headset']);
  assert.equal(menu.getSelectedText(), 'headset');
  await outputs.changeDevices(['built-in']);
  await runPendingTasks();
  assert.equal(menu.getSelectedText(), 'built-in');
  assert.deepEqual(notices, ['Your speaker was disconnected, so the default one is in use.']);
  assert.deepEqual([room.canPlayAudio, room.audioOutputDeviceId], [true, '']);
});

test('the menu does not select a saved speaker that is connected later and is not in use', async () => {
  const { outputs, menu } = await openSpeakerMenu(['built-in']);
  await outputs.changeDevices(['built-in', 'headset']);
  assert.equal(menu.getSelectedText(), 'built-in');
});
