/** The difference between the grey levels of consecutive senders. */
export const GREY_STEP = 40;

/**
 * Runs in the page: joins members whose cameras show one grey level each.
 * @param {string[]} tokens
 * @param {number} greyStep
 */
export async function joinGreySenders(tokens, greyStep) {
  const { Room } = await import(String('/sdk/index.js'));
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  const rooms = [];
  for (const [index, token] of tokens.entries()) {
    const canvas = Object.assign(document.createElement('canvas'), { width: 160, height: 90 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
    context.fillStyle = `rgb(${Array(3).fill(greyStep * (index + 1))})`;
    setInterval(() => context.fillRect(0, 0, canvas.width, canvas.height), 66);
    navigator.mediaDevices.getUserMedia = async (constraints) =>
      constraints?.video ? canvas.captureStream() : getUserMedia(constraints);
    const room = new Room();
    await room.localParticipant.setCameraEnabled(true);
    await room.connect(location.origin, token, { videoSlots: 1 });
    rooms.push(room);
  }
  return rooms;
}
