import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchFirefox, openPage } from './harness/browsers.js';
import { Cluster } from './harness/cluster.js';

/**
 * Runs in the page: reports whether the keyframe gate accepts a receiver, for which Firefox needs a worker.
 * @param {string} content The page's Content Security Policy.
 */
async function addGatedReceiver(content) {
  document.head.append(
    Object.assign(document.createElement('meta'), { content, httpEquiv: 'Content-Security-Policy' }),
  );
  const { KeyframeGate } = await import(String('/sdk/keyframe-gate.js'));
  const gate = new KeyframeGate();
  await gate.started;
  return gate.addReceiver(new RTCPeerConnection().addTransceiver('video').receiver, async () => {});
}

test("the keyframe gate's worker starts in a Firefox page that restricts Trusted Types", async (context) => {
  const [cluster, firefox] = await Promise.all([Cluster.start(context), launchFirefox(context)]);
  for (const policy of [
    "require-trusted-types-for 'script'; worker-src blob:",
    "require-trusted-types-for 'script'; trusted-types steadycall; worker-src 'self'",
    "trusted-types 'none'; worker-src blob:",
  ]) {
    const page = await openPage(firefox);
    await page.goto(cluster.gatewayUrls[0]);
    assert.equal(await page.evaluate(addGatedReceiver, policy), true, policy);
  }
});
