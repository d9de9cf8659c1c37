/** @import { Participant, Room } from '../sdk/index.js' */
/** @import { Feed } from './tile.js' */
/** @import { Namesakes } from './names.js' */
import { batchPerFrame, getElement, setText, setVisible } from './dom.js';
import { computeLayout, getPageSize, promoteToFirstPage } from './layout.js';
import { Tile } from './tile.js';

/** The grid and speaker views. Only the current page has elements, so only it is subscribed. */
export class Stage {
  #room;
  #namesakes;
  #element = getElement('#stage', HTMLElement);
  /** @type {Map<string, Tile>} */
  #tiles = new Map();
  /**
   * Every feed, in display order across the pages.
   * @type {Feed[]}
   */
  #feeds = [];
  /** @type {WeakMap<Participant, number>} */
  #lastSpeechTimes = new WeakMap();
  /** @type {Participant | undefined} */
  #remoteSpeaker;
  #isSpeakerView = false;
  #pinnedKey = '';
  #pageIndex = 0;
  #scheduleRender = batchPerFrame(() => this.#render());

  /**
   * @param {Room} room
   * @param {Namesakes} namesakes
   */
  constructor(room, namesakes) {
    this.#room = room;
    this.#namesakes = namesakes;
    for (const event of /** @type {const} */ ([
      'participantConnected',
      'participantUpdated',
      'participantDisconnected',
      'localParticipantUpdated',
      'localTrackChanged',
      'trackPaused',
      'trackResumed',
    ]))
      room.on(event, this.#scheduleRender);
    room.on('activeSpeakersChanged', (_, dominantSpeaker) => this.#handleDominantSpeaker(dominantSpeaker));
    new ResizeObserver(this.#scheduleRender).observe(this.#element);

    const viewButton = getElement('#view-button', HTMLButtonElement);
    viewButton.onclick = () => {
      this.#isSpeakerView = !this.#isSpeakerView;
      viewButton.ariaPressed = String(this.#isSpeakerView);
      this.#pinnedKey = '';
      this.#setPageIndex(0);
    };
    getElement('#previous-page', HTMLButtonElement).onclick = () => this.#setPageIndex(this.#pageIndex - 1);
    getElement('#next-page', HTMLButtonElement).onclick = () => this.#setPageIndex(this.#pageIndex + 1);
    this.#handleDominantSpeaker(room.dominantSpeaker);
  }

  /** @param {Participant | undefined} speaker */
  #handleDominantSpeaker(speaker) {
    if (speaker && speaker !== this.#room.localParticipant) {
      this.#remoteSpeaker = speaker;
      this.#lastSpeechTimes.set(speaker, Date.now());
    }
    this.#scheduleRender();
  }

  /** @param {number} pageIndex Wraps around. */
  #setPageIndex(pageIndex) {
    this.#pageIndex = pageIndex;
    this.#scheduleRender();
  }

  /** Adds and removes feeds to match the roster, and keeps the order of the others. */
  #updateFeeds() {
    /** @type {Map<string, Feed>} */
    const current = new Map();
    for (const participant of [this.#room.localParticipant, ...this.#room.remoteParticipants.values()]) {
      for (const source of /** @type {const} */ (['camera', 'screen'])) {
        const key = `${participant.id}/${source}`;
        const isShown = source === 'camera' ? !participant.isAudience : participant.isScreenShareEnabled;
        if (isShown) current.set(key, { key, participant, source });
      }
    }
    this.#feeds = [...this.#feeds.filter(({ key }) => current.delete(key)), ...current.values()];
    // A later share of the same member has the same key.
    if (!this.#feeds.some(({ key }) => key === this.#pinnedKey)) this.#pinnedKey = '';
  }

  #findFeaturedFeed() {
    const remoteFeeds = this.#feeds.filter(({ participant }) => participant !== this.#room.localParticipant);
    const feed =
      this.#feeds.find(({ key }) => key === this.#pinnedKey) ??
      remoteFeeds.findLast(({ source }) => source === 'screen');
    if (feed || !this.#isSpeakerView) return feed;
    return (
      remoteFeeds.find(({ participant }) => participant === this.#remoteSpeaker) ??
      remoteFeeds.find(({ participant }) => participant.isCameraEnabled) ??
      remoteFeeds.at(0)
    );
  }

  /**
   * The first page shows this client and screens, then the latest speakers, then cameras.
   * @param {Feed} feed
   */
  #getRank({ participant, source }) {
    if (participant === this.#room.localParticipant || source === 'screen') return Number.MAX_SAFE_INTEGER;
    return this.#lastSpeechTimes.get(participant) ?? Number(participant.isCameraEnabled);
  }

  #render() {
    this.#updateFeeds();
    const size = { width: this.#element.clientWidth, height: this.#element.clientHeight };
    const featured = this.#findFeaturedFeed();
    const pageSize = getPageSize(size, Boolean(featured));
    const others = this.#feeds.filter((feed) => feed !== featured);
    promoteToFirstPage(others, pageSize, (feed) => this.#getRank(feed));
    this.#feeds = featured ? others.toSpliced(this.#feeds.indexOf(featured), 0, featured) : others;

    const pageCount = Math.max(1, Math.ceil(others.length / pageSize));
    this.#pageIndex = ((this.#pageIndex % pageCount) + pageCount) % pageCount;
    setVisible('#pager', pageCount > 1);
    setText('#page-number', `${this.#pageIndex + 1} / ${pageCount}`);

    const page = others.slice(this.#pageIndex * pageSize, (this.#pageIndex + 1) * pageSize);
    const { tile, featuredHeight } = computeLayout(page.length, size, Boolean(featured));
    this.#element.style.setProperty('--tile-width', `${tile.width}px`);
    this.#element.style.setProperty('--tile-height', `${tile.height}px`);
    this.#element.style.setProperty('--featured-height', `${featuredHeight}px`);
    this.#renderTiles(featured ? [featured, ...page] : page, featured);
  }

  /**
   * Tiles are ordered by CSS, because moving an element would interrupt its video and drop the keyboard focus.
   * @param {Feed[]} feeds
   * @param {Feed | undefined} featured
   */
  #renderTiles(feeds, featured) {
    for (const [key, tile] of this.#tiles) {
      if (feeds.some((feed) => feed.key === key)) continue;
      tile.setTrack(undefined);
      tile.element.remove();
      this.#tiles.delete(key);
    }
    feeds.forEach((feed, index) => {
      const tile = this.#tiles.get(feed.key) ?? this.#addTile(feed);
      tile.element.style.order = String(index);
      tile.render({
        isFeatured: feed === featured,
        isPinned: feed.key === this.#pinnedKey,
        qualifier: this.#namesakes.getQualifier(feed.participant),
      });
    });
  }

  /** @param {Feed} feed */
  #addTile(feed) {
    const tile = new Tile(feed, () => {
      this.#pinnedKey = this.#pinnedKey === feed.key ? '' : feed.key;
      this.#setPageIndex(0);
    });
    this.#tiles.set(feed.key, tile);
    this.#element.append(tile.element);
    return tile;
  }
}
