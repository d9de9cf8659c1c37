// Package audio forwards the loudest microphones to one receiver, with redundancy and repair. Audio is not paced.
package audio
