import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { existsSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { REPOSITORY_DIRECTORY } from '../browser/harness/process.js';

const CONSUMER = `
import { Room, type PauseReason } from '@curvato/steadycall';
export async function join(room: Room, reasons: PauseReason[]) {
  room.on('trackPublished', (track) => document.body.append(track.attach()));
  room.on('trackPaused', (_, reason) => reasons.push(reason));
  // @ts-expect-error: the event does not exist.
  room.on('trackPublishd', () => {});
  // @ts-expect-error: the method is internal.
  room.localParticipant.disableSources([]);
  await room.connect(['https://a.test'], 'token');
  await room.localParticipant.setCameraEnabled(true);
}`;

test('the packed SDK installs, imports and type-checks in another project', (context) => {
  const directory = mkdtempSync(join(tmpdir(), 'steadycall-package-'));
  context.after(() => rmSync(directory, { recursive: true }));
  /** @type {(executable: string, ...parameters: string[]) => string} */
  const runCommand = (executable, ...parameters) =>
    execFileSync(executable, parameters, { cwd: directory, encoding: 'utf8' }).trim();
  writeFileSync(join(directory, 'package.json'), '{"type": "module"}');
  writeFileSync(join(directory, 'consumer.ts'), CONSUMER);

  const archive = runCommand('npm', 'pack', '--silent', join(REPOSITORY_DIRECTORY, 'web/sdk'));
  runCommand('npm', 'install', '--offline', '--no-audit', `./${archive}`);
  for (const name of ['README.md', 'LICENSE'])
    assert.ok(existsSync(join(directory, 'node_modules/@curvato/steadycall', name)), name);
  runCommand(
    join(REPOSITORY_DIRECTORY, 'node_modules/.bin/tsc'),
    '--strict',
    '--noEmit',
    '--module',
    'nodenext',
    'consumer.ts',
  );
  assert.equal(
    runCommand('node', '--input-type=module', '-e', "console.log((await import('@curvato/steadycall')).Room.name)"),
    'Room',
  );
});
