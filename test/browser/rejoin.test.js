import { test } from 'node:test';
import { launchChromium, launchFirefox, SMALL_CAMERA } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';
import { assertRejoinRequests } from './harness/rejoin-timer.js';

/** Runs in the page. */
function forbidWorkers() {
  const policy = { httpEquiv: 'Content-Security-Policy', content: "worker-src 'none'" };
  document.head.append(Object.assign(document.createElement('meta'), policy));
}

/** Runs in the page. */
function removeTransforms() {
  Reflect.deleteProperty(globalThis, 'RTCRtpScriptTransform');
}

/** Runs in the page, and returns how long two short timers take. */
async function measureTimers() {
  const startTime = performance.now();
  for (let index = 0; index < 2; index++) await new Promise((resolve) => setTimeout(resolve, 10));
  return performance.now() - startTime;
}

/** Runs in the page, and fails the checks of the next ICE restart, as an outage or an occupied TCP port does. */
function failNextRestart() {
  const [connection] = probe.connections;
  const setRemoteDescription = connection.setRemoteDescription.bind(connection);
  connection.setRemoteDescription = ({ type, sdp = '' }) => {
    Reflect.deleteProperty(connection, 'setRemoteDescription');
    return setRemoteDescription({ type, sdp: sdp.replaceAll('a=ice-pwd:', '$&invalid') });
  };
}

test('silent tabs ask to rejoin within 1 s of a hang, and keep their peer connections', async (context) => {
  const firefox = await launchFirefox(context);
  const chromium = await launchChromium(context, SMALL_CAMERA, [], { isThrottled: true });
  const cluster = await Cluster.start(context);
  const call = new Call(cluster);
  // A hidden tab has no accurate timer without a worker.
  for (const { identity, browser, preparePage = () => {}, isHidden = true } of [
    { identity: 'firefox', browser: firefox },
    { identity: 'chromium', browser: chromium },
    { identity: 'no-transforms', browser: chromium, preparePage: removeTransforms },
    { identity: 'no-workers', browser: chromium, preparePage: forbidWorkers, isHidden: false },
  ]) {
    const link = await cluster.fetchMeetingLink(call.room, identity);
    const client = await Client.open(browser, identity, link, { sources: [] });
    await client.page.evaluate(preparePage);
    call.clients.push(await client.join());
    if (!isHidden) continue;
    await client.page.evaluate(() => void window.open('about:blank'));
    await waitUntil(`the tab of ${identity} is hidden`, () => client.page.evaluate(() => document.hidden));
  }
  await cluster.waitUntilProtected(call.room, call.clients.length);
  await waitUntil('the timers are throttled', async () => (await call.clients[1].page.evaluate(measureTimers)) > 900);
  await call.assertUninterrupted();

  const nodes = cluster.processes.filter(({ role }) => role === 'sfu');
  try {
    await assertRejoinRequests(context, call.clients, () => {
      for (const { pid } of nodes) process.kill(pid, 'SIGSTOP');
    });
  } finally {
    for (const { pid } of nodes) process.kill(pid, 'SIGCONT');
  }
  await call.assertUninterrupted();
});

test('listeners ask to rejoin within 1 s if a takeover does not restore the speaker', async (context) => {
  const firefox = await launchFirefox(context);
  const chromium = await launchChromium(context);
  const cluster = await Cluster.start(context);
  const call = new Call(cluster);
  const listeners = [
    await call.addClient(firefox, 'firefox', { sources: [] }),
    await call.addClient(chromium, 'chromium', { sources: [] }),
  ];
  const link = await Link.start(context, cluster.mediaAddresses, {});
  const speaker = await call.addClient(chromium, 'speaker', { link, sources: ['microphone'] });
  for (const listener of listeners) await listener.waitForAudio(1);
  await call.waitUntilProtected();
  await call.assertUninterrupted();

  const owner = await call.waitUntilProtected();
  await assertRejoinRequests(context, listeners, async () => {
    await link.setConditions({ loss: 1 });
    cluster.failProcess(owner, 'SIGKILL');
  });
  await link.setConditions({});
  for (const listener of listeners) await listener.waitForAudio(1);
  call.clients = call.clients.filter((client) => client !== speaker);
  await call.assertUninterrupted();
});

test('Firefox is audible again after an ICE restart has failed', async (context) => {
  const [firefox, chromium] = [await launchFirefox(context), await launchChromium(context)];
  // The fourth node replaces the killed standby, which takes an ICE restart.
  const cluster = await Cluster.start(context, '--sfus', '4');
  const call = new Call(cluster);
  const listener = await call.addClient(chromium, 'listener', { sources: [] });
  const speaker = await call.addClient(firefox, 'speaker', { sources: ['microphone'] });
  await listener.waitForAudio(1);
  const [, secondStandby] = await cluster.waitForStandbys(call.room, call.clients.length);

  await speaker.page.evaluate(failNextRestart);
  cluster.failProcess(secondStandby, 'SIGKILL');
  await waitUntil('the speaker has rejoined', async () => (await speaker.getEvents('reconnected')).length > 0);
  await listener.waitForAudio(1);
});
