import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, statfsSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';

export const REPOSITORY_DIRECTORY = join(import.meta.dirname, '../../..');
/** Ends a wait that would never end. It checks no speed: Firefox can take 30 s to start on a starved host. */
export const TIMEOUT_MS = 120_000;

const MEMORY_DIRECTORY = '/dev/shm';
const MIN_FREE_BYTES = 4 * 2 ** 30;

// The stores' fsync calls, the browsers' profiles and Chromium's shared memory would otherwise wait for a busy disk.
// The benchmarks, which `node --test` does not run, keep the disk.
if (process.env.NODE_TEST_CONTEXT && !process.env.TMPDIR && existsSync(MEMORY_DIRECTORY)) {
  const { bavail, bsize } = statfsSync(MEMORY_DIRECTORY);
  if (bavail * bsize >= MIN_FREE_BYTES) process.env.TMPDIR = MEMORY_DIRECTORY;
}

/**
 * Owns processes and files, and releases them at its end. A test's context is one.
 * @typedef {{after: (release: () => unknown) => void}} Scope
 */

/** @type {Map<string, string>} */
const executablesByPackage = new Map();

/**
 * Builds a Go command of this repository into bin/, once, and returns its path.
 * @param {string} packagePath
 */
export function buildCommand(packagePath) {
  const executable = join(REPOSITORY_DIRECTORY, 'bin', packagePath.replaceAll('/', '-'));
  if (!executablesByPackage.has(packagePath)) {
    execFileSync('go', ['build', '-o', executable, `./${packagePath}`], {
      cwd: REPOSITORY_DIRECTORY,
      stdio: 'inherit',
    });
    executablesByPackage.set(packagePath, executable);
  }
  return executable;
}

/**
 * Starts a process that writes JSON lines, and interrupts it when the scope ends.
 * @param {Scope} scope
 * @param {string} executable
 * @param {string[]} parameters
 */
export function startProcess(scope, executable, parameters) {
  const child = spawn(executable, parameters, { stdio: ['pipe', 'pipe', 'inherit'] });
  const exit = once(child, 'exit');
  scope.after(() => child.kill('SIGINT') && exit);
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  return {
    /** @param {unknown} value */
    writeJson: (value) => child.stdin.write(`${JSON.stringify(value)}\n`),
    async readJson() {
      const { value, done } = await lines.next();
      if (done) throw new Error(`${executable} exited with status ${await exit}`);
      return JSON.parse(value);
    },
  };
}

/**
 * Polls until `getValue` returns a truthy value, and returns it.
 * @template T
 * @param {string} description Completes "timed out waiting until".
 * @param {() => T | Promise<T>} getValue
 * @returns {Promise<NonNullable<T>>}
 */
export async function waitUntil(description, getValue, timeoutMs = TIMEOUT_MS) {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    if (Date.now() > deadline) throw new Error(`timed out after ${timeoutMs} ms waiting until ${description}`);
    await sleep(100);
  }
}
