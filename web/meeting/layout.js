// The stage's geometry and choice of tiles, free of the DOM.

const TILE_GAP = 8;
const ASPECT_RATIO = 16 / 9;
const MAX_GRID_TILE_COUNT = 16;
const MAX_THUMBNAIL_COUNT = 7;
/** A page holds fewer tiles rather than tiles narrower than these. */
const MIN_GRID_TILE_WIDTH = 170;
const MIN_THUMBNAIL_WIDTH = 108;
/** Two columns whose tiles have this share of the width replace a single one, which would leave a phone's sides empty. */
const MIN_SECOND_COLUMN_SHARE = 0.85;
const THUMBNAIL_HEIGHT_SHARE = 0.18;

/** @typedef {{width: number, height: number}} Size */

/**
 * Returns the largest 16:9 tile of which `tileCount` fit in the area.
 * @param {number} tileCount
 * @param {Size} area
 * @returns {Size}
 */
export function fitTiles(tileCount, area) {
  let width = 0;
  for (let columnCount = 1; columnCount <= tileCount; columnCount++) {
    const rowCount = Math.ceil(tileCount / columnCount);
    const columnWidth = (area.width + TILE_GAP) / columnCount - TILE_GAP;
    const rowHeight = (area.height + TILE_GAP) / rowCount - TILE_GAP;
    const candidate = Math.floor(Math.min(columnWidth, rowHeight * ASPECT_RATIO));
    const leavesNarrowColumn = columnCount === 2 && tileCount > 2 && candidate >= width * MIN_SECOND_COLUMN_SHARE;
    if (candidate > width || leavesNarrowColumn) width = candidate;
  }
  return { width, height: Math.floor(width / ASPECT_RATIO) };
}

/**
 * Returns how many small tiles a page holds.
 * @param {Size} stage
 * @param {boolean} hasFeaturedTile
 */
export function getPageSize(stage, hasFeaturedTile) {
  if (hasFeaturedTile) {
    return Math.max(
      1,
      Math.min(MAX_THUMBNAIL_COUNT, Math.floor((stage.width + TILE_GAP) / (MIN_THUMBNAIL_WIDTH + TILE_GAP))),
    );
  }
  let tileCount = MAX_GRID_TILE_COUNT;
  while (tileCount > 1 && fitTiles(tileCount, stage).width < MIN_GRID_TILE_WIDTH) tileCount--;
  return tileCount;
}

/**
 * Returns the size of the small tiles, and the height of the featured tile above them.
 * @param {number} tileCount The number of small tiles.
 * @param {Size} stage
 * @param {boolean} hasFeaturedTile
 */
export function computeLayout(tileCount, stage, hasFeaturedTile) {
  if (!hasFeaturedTile) return { tile: fitTiles(tileCount, stage), featuredHeight: 0 };
  const maxWidth = Math.max(MIN_THUMBNAIL_WIDTH, stage.height * THUMBNAIL_HEIGHT_SHARE * ASPECT_RATIO);
  const width = Math.floor(Math.min(maxWidth, (stage.width + TILE_GAP) / tileCount - TILE_GAP));
  const tile = { width, height: Math.floor(width / ASPECT_RATIO) };
  return { tile, featuredHeight: stage.height - (tileCount > 0 ? tile.height + TILE_GAP : 0) };
}

/**
 * Moves the highest-ranked items to the first page by swapping, so that all other items keep their index.
 * @template T
 * @param {T[]} items Modified in place.
 * @param {number} pageSize
 * @param {(item: T) => number} getRank
 */
export function promoteToFirstPage(items, pageSize, getRank) {
  const entries = items.map((item, index) => ({ index, rank: getRank(item) }));
  const lowestVisible = entries.slice(0, pageSize).sort((a, b) => a.rank - b.rank || b.index - a.index);
  const highestHidden = entries.slice(pageSize).sort((a, b) => b.rank - a.rank || a.index - b.index);
  lowestVisible.forEach((visible, index) => {
    const hidden = highestHidden[index];
    if (hidden?.rank > visible.rank)
      [items[visible.index], items[hidden.index]] = [items[hidden.index], items[visible.index]];
  });
}
