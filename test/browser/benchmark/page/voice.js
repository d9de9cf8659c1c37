// A voice that carries its capture time: a vowel, and a tone that rises by 1 Hz each millisecond.

const TONE_START_HZ = 1200;
const TONE_PERIOD_MS = 2000;
/** A browser's audio clock slips when its CPU is busy, so the tone is set from the wall clock at this interval. */
const UPDATE_INTERVAL_MS = 50;
const MIN_TONE_DECIBELS = -45;

/**
 * Returns a microphone track.
 * @param {AudioContext} context
 * @param {(time: number) => boolean} isSpeaking
 */
export function createVoice(context, isSpeaking) {
  const destination = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
  const volume = new GainNode(context, { gain: 0 });
  const [tone] = [TONE_START_HZ, 150, 450, 750].map((frequency) => {
    const oscillator = new OscillatorNode(context, { frequency });
    oscillator.connect(volume).connect(destination);
    oscillator.start();
    return oscillator.frequency;
  });
  setInterval(() => {
    const now = Date.now();
    const { currentTime } = context;
    const frequency = TONE_START_HZ + (now % TONE_PERIOD_MS);
    tone.cancelScheduledValues(0).setValueAtTime(frequency, currentTime);
    tone.linearRampToValueAtTime(frequency + 1000, currentTime + 1);
    volume.gain.value = isSpeaking(now) ? 0.1 : 0;
  }, UPDATE_INTERVAL_MS);
  return destination.stream.getTracks()[0];
}

/**
 * Returns a function that reads the mouth-to-ear delay of the voice that a track plays, or undefined in silence.
 * @param {AudioContext} context
 * @param {MediaStreamTrack} track
 */
export function createDelayReader(context, track) {
  const analyser = new AnalyserNode(context, { fftSize: 2048, smoothingTimeConstant: 0 });
  context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
  const spectrum = new Float32Array(analyser.frequencyBinCount);
  const binHz = context.sampleRate / analyser.fftSize;
  const windowCentreMs = 500 / binHz;
  return () => {
    analyser.getFloatFrequencyData(spectrum);
    let peak = Math.floor(TONE_START_HZ / binHz);
    for (let bin = peak; bin * binHz < TONE_START_HZ + 1.5 * TONE_PERIOD_MS; bin++) {
      if (spectrum[bin] > spectrum[peak]) peak = bin;
    }
    const [left, centre, right] = spectrum.subarray(peak - 1);
    if (centre < MIN_TONE_DECIBELS) return undefined;
    const frequency = (peak + (left - right) / (2 * (left - 2 * centre + right))) * binHz;
    return Math.round((Date.now() - windowCentreMs - (frequency - TONE_START_HZ)) % TONE_PERIOD_MS);
  };
}
