// The server API, and the admin token that it needs.

import { findElement } from './dom.js';

/** A read that takes longer counts as failed, so that a hung gateway leaves no old figures on the page. */
const READ_TIMEOUT_MS = 5000;
/** Exceeds the time after which a gateway gives up on a node. */
const ACTION_TIMEOUT_MS = 15_000;
const JWT_PATTERN = /^[\w-]+\.[\w-]+\.[\w-]+$/;

/** @type {Query<any>[]} */
const queries = [];

const getToken = () => sessionStorage.getItem('token') ?? '';

/** @param {string} [reason] */
export function signOut(reason = '') {
  sessionStorage.removeItem('token');
  document.querySelector('dialog')?.close();
  findElement('#sign-in-error').textContent = reason;
  findElement('#sign-in').hidden = false;
  findElement('main').hidden = true;
}

/** @param {string} [text] The token, possibly pasted with quotes around it. By default, that of the last sign-in. */
export function signIn(text = getToken()) {
  const token = text.replace(/^[^\w-]+|[^\w-]+$/g, '');
  if (!JWT_PATTERN.test(token)) return signOut(text && 'This is not a token. Check that all of it was copied.');
  sessionStorage.setItem('token', token);
  findElement('#sign-in').hidden = true;
  findElement('main').hidden = false;
  refreshQueries();
}

/**
 * @param {'GET' | 'POST'} method
 * @param {string} operation
 * @param {Record<string, string>} parameters
 */
async function callApi(method, operation, parameters) {
  const token = getToken();
  const timeoutMs = method === 'GET' ? READ_TIMEOUT_MS : ACTION_TIMEOUT_MS;
  const signal = AbortSignal.timeout(timeoutMs);
  const url = `../v1/admin/${operation}?${new URLSearchParams(parameters)}`;
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(url, { method, headers, signal, cache: 'no-store' }).catch(() => undefined);
  const body = await response?.json().catch(() => undefined);
  if (response?.ok && body) return body;
  if (response?.status === 401 && token === getToken()) {
    const isExpired = body?.code === 'token-expired';
    signOut(isExpired ? 'The token has expired.' : 'This is not a complete admin token of this cluster.');
  }
  if (signal.aborted) throw new Error(`the gateway did not answer within ${timeoutMs / 1000} s`);
  if (!response) throw new Error('the gateway cannot be reached');
  throw new Error(body?.message ?? `the gateway or its proxy answered with status ${response.status}`);
}

/**
 * Performs an action, after the user has confirmed it if there is a question.
 * @param {string} operation
 * @param {Record<string, string>} parameters
 * @param {string} [question]
 */
export async function runAction(operation, parameters, question) {
  if (question && !confirm(question)) return;
  await callApi('POST', operation, parameters).catch(({ message }) => alert(`Not confirmed: ${message}.`));
  refreshQueries();
}

export function refreshQueries() {
  for (const query of queries) void query.refreshResult();
}

/**
 * A GET operation that the page repeats. A failure replaces the previous reply, so that no stale one is shown.
 * @template Reply
 */
export class Query {
  /**
   * Undefined until the first outcome for the current parameters.
   * @type {Reply | Error | undefined}
   */
  result;
  #operation;
  #render;
  /** @type {Record<string, string> | undefined} */
  #parameters;
  #requestCount = 0;
  /** The number of the request that `result` is from. The outcome of an earlier one is dropped. */
  #resultNumber = 0;

  /**
   * @param {string} operation
   * @param {Record<string, string> | undefined} parameters Undefined suspends the query.
   * @param {() => void} render
   */
  constructor(operation, parameters, render) {
    this.#operation = operation;
    this.#parameters = parameters;
    this.#render = render;
    queries.push(this);
  }

  /** The result, unless it is an error. */
  get reply() {
    return this.result instanceof Error ? undefined : this.result;
  }

  get error() {
    return this.result instanceof Error ? this.result : undefined;
  }

  /** @param {Record<string, string> | undefined} parameters */
  setParameters(parameters) {
    this.#parameters = parameters;
    this.#resultNumber = this.#requestCount;
    this.result = undefined;
    this.#render();
    void this.refreshResult();
  }

  async refreshResult() {
    if (!this.#parameters || !getToken()) return;
    const requestNumber = ++this.#requestCount;
    const result = await callApi('GET', this.#operation, this.#parameters).catch((error) => error);
    if (requestNumber <= this.#resultNumber) return;
    this.#resultNumber = requestNumber;
    this.result = result;
    this.#render();
  }
}
