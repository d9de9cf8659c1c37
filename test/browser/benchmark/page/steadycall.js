const { Room } = await import(String('/sdk/index.js'));

/** @type {import('./main.js').JoinRoom} */
export async function joinRoom({ url, token, codec, tileHeight }, isPublisher, getTile) {
  /** @type {import('../../../../web/sdk/index.js').Room} */
  const room = new Room();
  room.on('trackPublished', (track, { identity }) => tileHeight && track.attach(getTile(identity)));
  room.on('reconnecting', (reason) => console.warn(`reconnecting: ${reason}`));
  room.on('error', (error) => console.warn(String(error)));
  await room.localParticipant.setCameraEnabled(isPublisher);
  await room.localParticipant.setMicrophoneEnabled(isPublisher);
  await room.connect(url, token, { videoCodec: /** @type {'vp8'} */ (codec) });
  return room;
}
