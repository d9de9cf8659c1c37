import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as yieldToTasks } from 'node:timers/promises';
import { PlaybackReporter } from '../../web/sdk/playback-reporter.js';

test('a report marks the CPU as unmeasured unless the browser states a limitation', async (context) => {
  context.mock.timers.enable({ apis: ['setInterval'] });
  for (const qualityLimitationReason of [undefined, 'none']) {
    /** @type {any} */
    const statsReport = new Map([['video', { type: 'outbound-rtp', qualityLimitationReason }]]);
    /** @type {any} */
    const stallMeter = { handleJoin() {}, getTotals: () => ({ videoMs: 1000, stalledMs: 0 }) };
    /** @type {any[]} */
    const messages = [];
    const reporter = new PlaybackReporter(
      (message) => void messages.push(message),
      async () => statsReport,
      stallMeter,
    );
    reporter.start();
    context.mock.timers.tick(10_000);
    await yieldToTasks();
    reporter.close();
    assert.equal(Boolean(messages[0].ping.playback.cpuUnmeasured), qualityLimitationReason === undefined);
  }
});
