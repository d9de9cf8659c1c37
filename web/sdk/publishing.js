/** @import { Publishing, SendMessage, Source } from './protocol.js' */
import { SOURCES } from './protocol.js';

/** An Update costs 10 rate units, so these take 12.5 of the gateway's 50 units a second, and 60 of its burst of 200. */
const UPDATE_INTERVAL_MS = 800;
const BURST_UPDATE_COUNT = 6;

/** Announces which sources are on, and finds those that an administrator has turned off. */
export class PublishingAnnouncer {
  #send;
  #publishing;
  /**
   * The roster version at which the application last asked for each source. A later mute overrides the request.
   * @type {Partial<Record<Source, number>>}
   */
  #requestVersions = {};
  /**
   * The sources turned on by an Update that the client's roster may not include yet.
   * @type {Set<Source>}
   */
  #uncommittedSources = new Set();
  /**
   * The sources that have changed since an Update was last sent.
   * @type {Set<Source>}
   */
  #unsentSources = new Set();
  #sequence = 0;
  #acknowledgedSequence = 0;
  /** Whether the latest Update is to be sent although it is acknowledged. */
  #isRepetitionDue = false;
  /** The roster version that includes every acknowledged Update. */
  #acknowledgedVersion = 0;
  /** When the rate limit's token bucket will be full again. */
  #refillTime = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pacingTimer;

  /**
   * @param {SendMessage} send
   * @param {Publishing} publishing The sources that are on before the join.
   */
  constructor(send, publishing) {
    this.#send = send;
    this.#publishing = publishing;
  }

  /**
   * Records that the application has asked for a source, whose device may take a while to open.
   * @param {Source} source
   * @param {number} rosterVersion
   */
  recordRequest(source, rosterVersion) {
    this.#requestVersions[source] = rosterVersion;
  }

  /** @param {Publishing} publishing */
  setPublishing(publishing) {
    const changedSources = SOURCES.filter((source) => publishing[source] !== this.#publishing[source]);
    if (changedSources.length === 0) return;
    for (const source of changedSources) {
      this.#uncommittedSources.add(source);
      this.#unsentSources.add(source);
    }
    this.#publishing = publishing;
    this.#sequence++;
    this.sendPending();
  }

  /**
   * Prepares to repeat the state to a room that has lost some Updates.
   * Only the sources that are on in its roster count as requested after its mutes.
   * @param {Publishing} committed This member's roster entry.
   * @param {number} rosterVersion
   */
  restorePublishing(committed, rosterVersion) {
    this.#acknowledgedVersion = 0;
    this.#uncommittedSources = new Set(SOURCES);
    for (const source of SOURCES) this.#requestVersions[source] = committed[source] ? rosterVersion : 0;
    if (SOURCES.some((source) => !committed[source] !== !this.#publishing[source])) this.#sequence++;
  }

  /**
   * Makes `sendPending` send the latest sequence with the present state. A new owner's replica may
   * lack an acknowledged Update until the store answers. An owner that has it changes nothing.
   */
  scheduleRepetition() {
    this.#isRepetitionDue = this.#sequence > 0;
  }

  /** Sends the unacknowledged state when the rate limit allows. An Update that waits is superseded by the next. */
  sendPending() {
    clearTimeout(this.#pacingTimer);
    if (this.#acknowledgedSequence >= this.#sequence && !this.#isRepetitionDue) return;
    const now = performance.now();
    const refillTime = Math.max(this.#refillTime, now) + UPDATE_INTERVAL_MS;
    // The node discards a source until it is announced as on. Any other Update leaves a token for that announcement.
    const isUrgent = this.#isRepetitionDue || [...this.#unsentSources].some((source) => this.#publishing[source]);
    const delayMs = refillTime - now - (BURST_UPDATE_COUNT - (isUrgent ? 0 : 1)) * UPDATE_INTERVAL_MS;
    if (delayMs > 0) {
      this.#pacingTimer = setTimeout(() => this.sendPending(), delayMs);
      return;
    }
    this.#refillTime = refillTime;
    this.#isRepetitionDue = false;
    this.#unsentSources.clear();
    this.#send({
      update: { sequence: this.#sequence, publishing: this.#publishing, requestVersions: this.#requestVersions },
    });
  }

  /**
   * @param {number} sequence
   * @param {number} rosterVersion
   */
  handleAck(sequence, rosterVersion) {
    if (sequence <= this.#acknowledgedSequence) return;
    this.#acknowledgedSequence = sequence;
    this.#acknowledgedVersion = rosterVersion;
  }

  /**
   * Removes and returns each source that the roster shows as off although it includes the request that turned it on.
   * Announces the state again if the roster includes every Update, and shows a source as on that is off.
   * @param {Publishing} committed This member's roster entry.
   * @param {number} rosterVersion
   */
  takeMutedSources(committed, rosterVersion) {
    const hasEveryUpdate = this.#acknowledgedSequence >= this.#sequence && rosterVersion >= this.#acknowledgedVersion;
    if (hasEveryUpdate) this.#uncommittedSources.clear();
    const mutedSources = SOURCES.filter(
      (source) => this.#publishing[source] && !committed[source] && !this.#uncommittedSources.has(source),
    );
    for (const source of mutedSources) this.#publishing = { ...this.#publishing, [source]: false };
    // A node that ignores `requestVersions` commits an Update that has crossed a mute as it was sent.
    if (hasEveryUpdate && SOURCES.some((source) => committed[source] && !this.#publishing[source])) {
      this.#sequence++;
      this.sendPending();
    }
    return mutedSources;
  }

  /**
   * Returns the version up to which every mute is applied. A source that
   * is on although `committed` shows it as off overrides only the mutes before its request.
   * @param {Publishing} committed This member's roster entry.
   * @param {number} rosterVersion
   */
  getAppliedVersion(committed, rosterVersion) {
    const unlistedSources = SOURCES.filter((source) => this.#publishing[source] && !committed[source]);
    return Math.min(rosterVersion, ...unlistedSources.map((source) => this.#requestVersions[source] ?? 0));
  }

  close() {
    clearTimeout(this.#pacingTimer);
  }
}
