export const ANSWER_SDP =
  'a=ice-ufrag:client\r\na=ice-pwd:secret\r\na=rtpmap:63 red/48000/2\r\na=rtcp-fb:111 transport-cc\r\n';

/** A peer connection whose statistics and treatment of an edited answer the test chooses. */
export class FakeConnection extends EventTarget {
  static allowsEdits = true;
  /** @type {{address?: string, port: number}} */
  remote = { address: '127.0.0.1', port: 1 };
  local = { port: 5000 };
  /** @type {string[]} */
  remoteSdps = [];
  statsCount = 0;
  statsDelayMs = 0;
  bytesReceived = 0;
  /** @type {Record<number, Record<string, any>>} The `inbound-rtp` statistics by SSRC. */
  streams = {};
  signalingState = 'stable';
  connectionState = 'new';
  iceTransport = Object.assign(new EventTarget(), { getSelectedCandidatePair: () => this });
  /** @type {string[]} */
  addedCandidates = [];
  addIceCandidate = async (/** @type {{candidate: string}} */ { candidate }) => this.addedCandidates.push(candidate);
  getSenders = () => Array(3).fill({ track: null });
  /** @type {{source: number}[]} The audio streams that have played. */
  audioSources = [];
  getSynchronizationSources = () => this.audioSources;
  transport = this;
  getReceivers = () => Array(6).fill(this);
  getTransceivers = () => [];
  createAnswer = async () => ({ sdp: ANSWER_SDP });
  close = () => (this.signalingState = 'closed');

  /** @param {{sdp: string}} description */
  async setRemoteDescription({ sdp }) {
    if (this.remoteSdps.push(sdp) === 1 && sdp.includes('a=msid:beacon beacon'))
      this.dispatchEvent(Object.assign(new Event('track'), { receiver: {}, streams: [{ id: 'beacon' }] }));
  }

  /** @param {{sdp: string}} description */
  async setLocalDescription({ sdp }) {
    if (sdp !== ANSWER_SDP && !FakeConnection.allowsEdits) throw new DOMException('', 'InvalidModificationError');
    this.connectionState = 'connected';
    this.dispatchEvent(new Event('connectionstatechange'));
  }

  async getStats() {
    this.statsCount++;
    const { bytesReceived, remote } = this;
    const pair = { type: 'candidate-pair', selected: true, remoteCandidateId: 'remote', bytesReceived };
    const report = new Map(Object.entries(structuredClone({ pair, remote, ...this.streams })));
    if (this.statsDelayMs) await new Promise((resolve) => setTimeout(resolve, this.statsDelayMs));
    return report;
  }
}
