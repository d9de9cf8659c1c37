// An application's server: it signs tokens, serves the page, and keeps an attendance list from the webhooks.
import { createHash, randomUUID, timingSafeEqual } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join, parse } from 'node:path';
import express from 'express';
import { SignJWT } from 'jose';
import { Webhook } from 'standardwebhooks';

const MAX_NAME_BYTES = 128;

/** @param {string} name */
function getSetting(name) {
  const value = process.env[name];
  if (!value) throw new Error(`the environment variable ${name} is not set; see README.md`);
  return value;
}

/** @param {string} path */
const readSecret = (path) => readFileSync(path, 'utf8').trim();

const gatewayUrl = getSetting('STEADYCALL_URL');
const tokenKeyPath = getSetting('STEADYCALL_SECRETS_TOKEN_KEY_FILES').split(',')[0];
const tokenKey = Buffer.from(readSecret(tokenKeyPath));
const webhook = new Webhook(readSecret(getSetting('WEBHOOK_SECRET_FILE')), { format: 'raw' });
const hostPassword = getSetting('HOST_PASSWORD');

/** @param {unknown} password */
function isHostPassword(password) {
  const [actual, expected] = [String(password), hostPassword].map((text) => createHash('sha256').update(text).digest());
  return timingSafeEqual(actual, expected);
}

/** @param {unknown} value */
const isValidName = (value) => typeof value === 'string' && value !== '' && Buffer.byteLength(value) <= MAX_NAME_BYTES;

/**
 * @typedef {object} MemberEvent
 * @property {string} room
 * @property {string} generation
 * @property {number} rosterVersion
 * @property {string} [reason] Only in `member-left`.
 * @property {{identity: string, name?: string, waiting?: boolean}} [member]
 * @property {{findings?: string[]}} [call] Only in `member-left`.
 */

/**
 * The latest event of each identity. A real application keeps this in its database.
 * @type {Map<string, MemberEvent>}
 */
const eventsByIdentity = new Map();

const application = express();
application.use(express.static(join(import.meta.dirname, 'public')));

// A real application takes the identity, the name and the rights from its own sign-in.
application.post('/token', express.json(), async (request, response) => {
  const { room, name, password } = request.body ?? {};
  if (!isValidName(room) || !isValidName(name))
    return response.status(400).send(`The room and the name need 1 to ${MAX_NAME_BYTES} bytes each.`);
  if (password && !isHostPassword(password)) return response.status(403).send("The host's password is wrong.");
  const isHost = Boolean(password);
  const rights = { publish: true, subscribe: true, data: true, host: isHost };
  const token = await new SignJWT({ room, name, rights, mustWait: !isHost })
    .setProtectedHeader({ alg: 'HS256', kid: parse(tokenKeyPath).name })
    .setAudience('steadycall:access')
    .setSubject(randomUUID())
    .setIssuedAt()
    .setExpirationTime('10m')
    .sign(tokenKey);
  response.json({ gatewayUrl, token });
});

application.post('/webhook', express.raw({ type: '*/*' }), (request, response) => {
  /** @type {MemberEvent} */
  let event;
  try {
    event = /** @type {MemberEvent} */ (webhook.verify(request.body, /** @type {{}} */ (request.headers)));
  } catch (error) {
    return response.status(401).send(String(error));
  }
  if (event.member && event.member.identity !== 'steadycall:recorder') {
    // An event can arrive twice or late. Versions are comparable within one generation.
    const latest = eventsByIdentity.get(event.member.identity);
    if (latest?.generation !== event.generation || latest.rosterVersion < event.rosterVersion)
      eventsByIdentity.set(event.member.identity, event);
  }
  response.sendStatus(204);
});

application.get('/attendance', (request, response) => {
  if (!isHostPassword(request.get('Authorization')?.replace(/^Bearer /, ''))) return response.sendStatus(401);
  response.json(
    Array.from(eventsByIdentity.values(), ({ room, member, reason, call }) => ({
      room,
      name: member?.name,
      state: member?.waiting ? (reason ? 'not admitted' : 'waiting') : reason ? 'left' : 'present',
      findings: member?.waiting ? undefined : call?.findings,
    })),
  );
});

const port = Number(process.env.PORT ?? 8000);
application.listen(port, '127.0.0.1', (error) => {
  if (error) throw error;
  console.log(JSON.stringify({ url: `http://127.0.0.1:${port}` }));
});
