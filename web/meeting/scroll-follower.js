/** A list that is scrolled to within this distance of its end counts as being at its end. */
const END_TOLERANCE_PX = 20;

/** Keeps a list's end in view, also when the list shrinks, unless the user has scrolled up. */
export class ScrollFollower {
  #list;
  #handleEndVisible;
  #isFollowing = true;
  #scrollTop = 0;

  /**
   * @param {HTMLElement} list
   * @param {() => void} handleEndVisible
   */
  constructor(list, handleEndVisible) {
    this.#list = list;
    this.#handleEndVisible = handleEndVisible;
    list.addEventListener('scroll', () => this.#readPosition());
    new ResizeObserver(() => this.applyChange(() => {})).observe(list);
  }

  /**
   * Runs change, and returns whether the list's end is then in view.
   * @param {() => void} change
   */
  applyChange(change) {
    // The event of the user's latest scroll may still be pending.
    this.#readPosition();
    change();
    if (this.#isFollowing) this.scrollToEnd();
    return this.#isFollowing;
  }

  scrollToEnd() {
    this.#list.scrollTop = this.#list.scrollHeight;
    this.#readPosition();
  }

  #readPosition() {
    const { scrollHeight, scrollTop, clientHeight } = this.#list;
    const isAtEnd = scrollHeight - scrollTop - clientHeight < END_TOLERANCE_PX;
    // A list that shrinks leaves its end too, but keeps its scrollTop.
    this.#isFollowing = isAtEnd || (this.#isFollowing && scrollTop >= this.#scrollTop);
    this.#scrollTop = scrollTop;
    if (isAtEnd && clientHeight > 0) this.#handleEndVisible();
  }
}
