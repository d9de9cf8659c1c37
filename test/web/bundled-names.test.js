import assert from 'node:assert/strict';
import { test } from 'node:test';
import { runInNewContext } from 'node:vm';
import { buildSync } from 'esbuild';

/**
 * Starts the keyframe gate of a bundle, and returns the source of its first worker.
 * @param {import('esbuild').BuildOptions} options
 */
async function getWorkerSource(options) {
  const entryPoints = [new URL('../../web/sdk/keyframe-gate.js', import.meta.url).pathname];
  const { outputFiles = [] } = buildSync({ entryPoints, bundle: true, format: 'esm', write: false, ...options });
  const { KeyframeGate } = await import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);
  /** @type {Promise<Blob>} */
  const blob = new Promise(
    (resolve) => (URL.createObjectURL = (source) => String(resolve(/** @type {Blob} */ (source)))),
  );
  Object.assign(globalThis, { Worker: class {} });
  void new KeyframeGate();
  return (await blob).text();
}

for (const minify of [false, true]) {
  test(`the gate's worker passes frames in a bundle that keeps names, with minify ${minify}`, async () => {
    const scope = {
      ReadableStream,
      WritableStream,
      TransformStream,
      postMessage() {},
      onrtctransform(/** @type {object} */ _) {},
    };
    runInNewContext(await getWorkerSource({ keepNames: true, minify }), scope);
    const expected = { type: 'delta' };
    const readable = new ReadableStream({ start: (controller) => controller.enqueue(expected) });
    const actual = await new Promise((write) =>
      scope.onrtctransform({ transformer: { readable, writable: new WritableStream({ write }), options: {} } }),
    );
    assert.equal(actual, expected);
  });
}
