import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { parseBeacon } from '../../web/sdk/beacon.js';
import { Watchdog } from '../../web/sdk/watchdog.js';

const { cases } = JSON.parse(readFileSync(new URL('../../protocol/testdata/watchdog.json', import.meta.url), 'utf8'));

for (const { name, end, events, expected } of cases) {
  test(name, () => {
    let now = -200;
    let isAttached = true;
    /** @type {string[]} */
    const actual = [];
    const watchdog = new Watchdog({
      sendRejoin: (_, keepSession) => actual.push(`${now} ${keepSession ? 'keep' : 'new-session'}`),
      handleRejoinStart: (cause) => actual.push(`${now} start ${cause}`),
      handleRejoinEnd: () => actual.push(`${now} end`),
    });
    /** @type {Record<string, (event: any) => void>} */
    const handlers = {
      session: () => watchdog.handleSessionStart(now),
      subscribe: () => watchdog.handleSubscription(now),
      message: () => watchdog.handleGatewayMessage(now),
      restart: () => watchdog.handleRestart(now),
      connectivity: () => watchdog.handleConnectivity(now),
      failure: () => watchdog.handleFailure(now, 'server'),
      detach: () => (isAttached = false),
      joined: () => {
        isAttached = true;
        watchdog.handleJoined(now);
      },
      beacon: ({ at, beacon: text, ssrc = 1, audio = -Infinity, pictures = {} }) => {
        const beacon = parseBeacon(Uint8Array.from(Buffer.from(text.replaceAll(' ', ''), 'hex')).buffer);
        assert.ok(beacon);
        beacon.sendMs = (beacon.sendMs + now - at) >>> 0;
        watchdog.handleBeacon(now, ssrc, beacon, {
          getAudioTime: () => audio,
          getPictureTime: (slot) => pictures[slot] ?? -Infinity,
        });
      },
    };
    const allEvents = [{ at: -200, event: 'session' }, { at: 0, event: 'connectivity' }, ...events];
    for (; now <= end; now++) {
      for (const event of allEvents) {
        const isRepeated = now > event.at && now <= event.until && (now - event.at) % event.every === 0;
        if (now === event.at || isRepeated) handlers[event.event ?? 'beacon'](event);
      }
      watchdog.poll(now, isAttached);
    }
    assert.deepEqual(actual, expected);
  });
}

test('a beacon of the wrong size is ignored', () => {
  for (const size of [0, 8, 10]) assert.equal(parseBeacon(new ArrayBuffer(size)), undefined);
});
