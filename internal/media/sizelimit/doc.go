// Package sizelimit detects a path that drops the packets above some size.
package sizelimit
